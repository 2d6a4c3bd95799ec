// Calls every function of piecelog.h against the cluster that PIECELOG_CONFIG names.

#include <assert.h>
#include <piecelog.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define EXPECT(name, call) check_status((call), PIECELOG_STATUS_##name, __LINE__)

static void check_status(piecelog_status actual, piecelog_status expected, int line) {
    if (actual != expected) {
        fprintf(stderr, "line %d: status %d: %s\n", line, actual, piecelog_get_error_message());
        exit(1);
    }
}

static void check_content(piecelog_file *file, const char *selector, const char *expected) {
    char buffer[64];
    size_t byte_count;
    EXPECT(OK, piecelog_read(file, 0, buffer, sizeof buffer, selector, false, &byte_count, NULL));
    assert(byte_count == strlen(expected) && memcmp(buffer, expected, byte_count) == 0);
}

static void test_writes(piecelog_file *file) {
    uint64_t version, offset;
    EXPECT(OK, piecelog_write(file, 0, "abcdefghijkl", 12, &version));
    assert(version == 1);
    EXPECT(OK, piecelog_write_strided(file, 2, 2, 4, "ABCD", 4, NULL));
    piecelog_range ranges[] = {{2, "12", 2, 0, 0}, {4, "1234", 4, 2, 4}};
    EXPECT(CONFLICT, piecelog_write_if_unchanged(file, ranges, 2, 1, NULL));
    EXPECT(OK, piecelog_writev(file, ranges, 2, NULL));
    EXPECT(OK, piecelog_truncate(file, 10, NULL));
    EXPECT(OK, piecelog_append(file, "E", 1, &version, &offset));
    assert(version == 5 && offset == 10);
    check_content(file, "2", "abABefCDijkl");

    piecelog_file_status status;
    EXPECT(OK, piecelog_stat(file, &status));
    assert(status.version == 5 && status.size == 11);
}

static void test_requests_and_transactions(piecelog_file *file) {
    piecelog_request *requests[8];
    for (int index = 0; index < 8; index++) {
        char digit = '0' + index;
        piecelog_range range = {.offset = index, .data = &digit, .size = 1};
        EXPECT(OK, piecelog_start_write(file, &range, 1, &requests[index]));
    }
    while (!piecelog_test_request(requests[0])) {
    }
    for (int index = 0; index < 8; index++) {
        EXPECT(OK, piecelog_wait_request(requests[index], NULL));
    }

    piecelog_transaction *aborted, *committed;
    piecelog_range range = {.data = "new", .size = 3};
    EXPECT(OK, piecelog_begin_transaction(file, PIECELOG_MODE_WRITE, &aborted));
    EXPECT(OK, piecelog_begin_transaction(file, PIECELOG_MODE_REPLACE, &committed));
    EXPECT(OK, piecelog_transaction_writev(aborted, &range, 1));
    EXPECT(OK, piecelog_transaction_writev(committed, &range, 1));
    piecelog_abort(aborted);
    check_content(file, NULL, "01234567");
    EXPECT(OK, piecelog_commit(committed, NULL));
    check_content(file, "9", "new");
}

static void test_snapshots(piecelog_file *file) {
    piecelog_snapshot *snapshot;
    uint64_t version, size, fragment_count;
    EXPECT(OK, piecelog_write(file, 0, "0123456789", 10, NULL));
    EXPECT(OK, piecelog_pin(file, NULL, &snapshot, &version, &size));
    EXPECT(OK, piecelog_truncate(file, 0, NULL));
    assert(version == 1 && size == 10);

    char buffer[4];
    size_t byte_count;
    EXPECT(OK, piecelog_read_into(snapshot, 8, buffer, 4, &byte_count));
    assert(byte_count == 2 && memcmp(buffer, "89", 2) == 0);
    EXPECT(OK, piecelog_read_strided(snapshot, 1, 2, 5, buffer, 4, &byte_count));
    assert(byte_count == 4 && memcmp(buffer, "1267", 4) == 0);
    piecelog_read_range ranges[] = {{9, buffer + 2, 2, 0}, {3, buffer, 2, 0}};
    EXPECT(OK, piecelog_readv(snapshot, ranges, 2));
    assert(ranges[0].byte_count == 1 && memcmp(buffer, "349", 3) == 0);
    EXPECT(OK, piecelog_count_fragments(snapshot, 0, size, &fragment_count));
    assert(fragment_count == 1);
    piecelog_unpin(snapshot);
}

static void format_tag(void *text, const char *name, uint64_t version) {
    sprintf(strchr(text, 0), "%s=%d;", name, (int)version);
}

static void format_range(void *text, uint64_t offset, uint64_t length) {
    sprintf(strchr(text, 0), "%d+%d;", (int)offset, (int)length);
}

static void test_publication(piecelog_file *file) {
    uint64_t version;
    EXPECT(OK, piecelog_write(file, 0, "step 1", 6, NULL));
    EXPECT(WAIT_TIMEOUT, piecelog_wait_for_version(file, "step-1", 0.01, NULL));
    EXPECT(OK, piecelog_add_collective_tag(file, "step-1", 0, 1, -1, -1, false, NULL));
    EXPECT(OK, piecelog_write(file, 5, "2", 1, NULL));
    EXPECT(OK, piecelog_add_tag(file, "step-2", NULL, 3600, false, NULL));
    EXPECT(OK, piecelog_wait_for_version(file, "step-*", -1, &version));
    assert(version == 2);

    char text[64] = "";
    EXPECT(OK, piecelog_list_tags(file, format_tag, text));
    EXPECT(OK, piecelog_diff(file, "step-1", NULL, format_range, text));
    assert(strcmp(text, "step-1=1;step-2=2;5+1;") == 0);

    piecelog_file *clone;
    EXPECT(OK, piecelog_clone(file, "/c/clone", "step-2", &clone));
    EXPECT(OK, piecelog_remove_tag(file, "step-2"));
    EXPECT(OK, piecelog_restore(file, "step-*", true, NULL));
    check_content(file, NULL, "step 1");
    check_content(clone, NULL, "step 2");
    piecelog_close(clone);
}

static void format_summary(void *text, const piecelog_version_summary *summary) {
    assert(summary->kind == PIECELOG_CHANGE_KIND_APPEND && summary->size == summary->version);
    format_tag(text, summary->tag_count ? summary->tags[0] : "", summary->version);
}

static bool append_until_version_3(void *file, uint64_t version) {
    if (version < 3) {
        EXPECT(OK, piecelog_append(file, "x", 1, NULL, NULL));
    }
    return version < 3;
}

static void test_history(piecelog_file *file) {
    EXPECT(OK, piecelog_watch(file, NULL, 0, append_until_version_3, file));
    EXPECT(OK, piecelog_add_tag(file, "second", "2", -1, false, NULL));
    char text[64] = "";
    EXPECT(OK, piecelog_list_versions(file, UINT64_MAX, 2, format_summary, text));
    assert(strcmp(text, "=3;second=2;") == 0);

    double window_seconds;
    uint64_t history_bytes;
    EXPECT(OK, piecelog_set_retention(file, 1.5, -1));
    EXPECT(OK, piecelog_set_retention(file, -1, 4096));
    EXPECT(OK, piecelog_get_retention(file, &window_seconds, &history_bytes));
    assert(window_seconds == 1.5 && history_bytes == 4096);
}

static void test_invalid_arguments(piecelog_file *file) {
    EXPECT(INVALID_ARGUMENT, piecelog_write(NULL, 0, "x", 1, NULL));
    EXPECT(INVALID_ARGUMENT, piecelog_write(file, UINT64_MAX, "x", 1, NULL));
    EXPECT(INVALID_ARGUMENT, piecelog_write(file, 0, "x", SIZE_MAX, NULL));
    EXPECT(INVALID_ARGUMENT, piecelog_begin_transaction(file, 7, NULL));
    EXPECT(INVALID_ARGUMENT, piecelog_remove_tag(file, "\xff"));
    EXPECT(INVALID_ARGUMENT, piecelog_write(file, 0, NULL, 1, NULL));
    assert(strcmp(piecelog_get_error_message(), "data is NULL") == 0);
}

static void format_entry(void *text, const char *name, bool is_directory) {
    sprintf(strchr(text, 0), "%s%s;", name, is_directory ? "/" : "");
}

static void test_namespace(piecelog_client *client) {
    EXPECT(OK, piecelog_create_directory(client, "/c/run/output", false));
    EXPECT(OK, piecelog_create(client, "/c/run/a", false, NULL));
    EXPECT(ALREADY_EXISTS, piecelog_create(client, "/c/run/a", false, NULL));
    EXPECT(OK, piecelog_rename(client, "/c/run/a", "/c/run/b", false));
    char text[64] = "";
    EXPECT(OK, piecelog_list(client, "/c/run", format_entry, text));
    assert(strcmp(text, "b;output/;") == 0);
    EXPECT(OK, piecelog_remove(client, "/c/run/b"));
    EXPECT(NOT_FOUND, piecelog_open(client, "/c/run/b", false, NULL));
}

static void format_directory_tag(void *text, const char *name, uint64_t version) {
    assert(version > 0);
    sprintf(strchr(text, 0), "%s;", name);
}

static void format_difference(void *text, const char *path, const char *change) {
    sprintf(strchr(text, 0), "%s %s;", change, path);
}

static void test_directory_tags(piecelog_client *client) {
    piecelog_file *file;
    uint64_t version, waited_version, size;
    EXPECT(OK, piecelog_create(client, "/c/cycle/tile", false, &file));
    EXPECT(OK, piecelog_write(file, 0, "first", 5, NULL));
    piecelog_close(file);
    EXPECT(WAIT_TIMEOUT, piecelog_wait_for_directory_tag(client, "/c/cycle", "step-*", 0, NULL));
    EXPECT(OK, piecelog_add_directory_tag(client, "/c/cycle", "step-1", -1, false, &version));
    EXPECT(OK, piecelog_wait_for_directory_tag(client, "/c/cycle", "step-*", -1, &waited_version));
    assert(waited_version == version);
    EXPECT(OK, piecelog_remove(client, "/c/cycle/tile"));
    EXPECT(OK, piecelog_add_collective_directory_tag(client, "/c/cycle", "step-2", 0, 1, -1, 3600,
                                                     false, NULL));
    char path[64], text[64] = "";
    piecelog_snapshot *snapshot;
    sprintf(path, "/c/cycle@%llu/tile", (unsigned long long)version);
    EXPECT(OK, piecelog_pin_path(client, path, &snapshot, NULL, &size));
    EXPECT(OK, piecelog_read_into(snapshot, 0, text, size, NULL));
    piecelog_unpin(snapshot);
    EXPECT(OK, piecelog_list_directory_tags(client, "/c/cycle", format_directory_tag, text));
    EXPECT(OK, piecelog_diff_tree(client, "/c/cycle@step-1", NULL, format_difference, text));
    assert(strcmp(text, "firststep-1;step-2;removed tile;") == 0);
    EXPECT(OK, piecelog_clone_tree(client, "/c/cycle@step-1", "/c/cycle-copy"));
    EXPECT(OK, piecelog_restore_tree(client, "/c/cycle@step-1", true));
    EXPECT(OK, piecelog_remove_directory_tag(client, "/c/cycle", "step-1"));
    EXPECT(VERSION_EXPIRED, piecelog_pin_path(client, path, NULL, NULL, NULL));
    EXPECT(OK, piecelog_open(client, "/c/cycle/tile", false, NULL));
    EXPECT(OK, piecelog_open(client, "/c/cycle-copy/tile", false, NULL));
}

static void run_test(piecelog_client *client, const char *path, void (*test)(piecelog_file *)) {
    piecelog_file *file;
    EXPECT(OK, piecelog_create(client, path, false, &file));
    test(file);
    piecelog_close(file);
}

int main(void) {
    piecelog_client *client;
    EXPECT(OK, piecelog_connect(NULL, -1, &client));
    test_namespace(client);
    test_directory_tags(client);
    run_test(client, "/c/writes", test_writes);
    run_test(client, "/c/requests", test_requests_and_transactions);
    run_test(client, "/c/snapshots", test_snapshots);
    run_test(client, "/c/publication", test_publication);
    run_test(client, "/c/history", test_history);
    run_test(client, "/c/invalid", test_invalid_arguments);
    piecelog_disconnect(client);
}
