// Prints the median time of one call, in microseconds, for compare.py.
// Usage: call_latency write|read PATH BYTE_COUNT CALL_COUNT

#include <assert.h>
#include <piecelog.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static void check_status(piecelog_status status) {
    if (status != PIECELOG_STATUS_OK) {
        fprintf(stderr, "%s\n", piecelog_get_error_message());
        exit(1);
    }
}

static long get_microseconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

static int compare_durations(const void *left, const void *right) {
    return *(const int *)left - *(const int *)right;
}

int main(int argument_count, char **arguments) {
    assert(argument_count == 5);
    bool is_write = strcmp(arguments[1], "write") == 0;
    size_t byte_count = atol(arguments[3]), call_count = atol(arguments[4]);
    char *buffer = memset(malloc(byte_count), is_write, byte_count);
    int *durations = calloc(call_count, sizeof(int));

    piecelog_client *client;
    piecelog_file *file;
    piecelog_snapshot *snapshot;
    check_status(piecelog_connect(NULL, -1, &client));
    check_status(piecelog_open(client, arguments[2], false, &file));
    check_status(piecelog_pin(file, NULL, &snapshot, NULL, NULL));
    for (size_t index = 0; index < call_count; index++) {
        long start_time = get_microseconds();
        check_status(is_write ? piecelog_write(file, 0, buffer, byte_count, NULL)
                              : piecelog_read_into(snapshot, 0, buffer, byte_count, NULL));
        durations[index] = get_microseconds() - start_time;
    }
    assert(buffer[0] == 1 && memcmp(buffer, buffer + 1, byte_count - 1) == 0);
    qsort(durations, call_count, sizeof(int), compare_durations);
    printf("%d\n", durations[call_count / 2]);
    piecelog_unpin(snapshot);
    piecelog_close(file);
    piecelog_disconnect(client);
}
