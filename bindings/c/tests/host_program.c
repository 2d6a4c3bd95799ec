/* Uses the library beside large thread-local data, with a blocked signal, or in an exit handler. */

#define _POSIX_C_SOURCE 200809L

#include <piecelog.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define CHECK(condition)                                                          \
    if (!(condition)) {                                                           \
        fprintf(stderr, "line %d: %s\n", __LINE__, piecelog_get_error_message()); \
        _exit(1);                                                                 \
    }

#ifdef THREAD_LOCAL_DATA
_Thread_local volatile char workspace[4 << 20];
#endif

static piecelog_client *client;
static piecelog_file *file;
static char data[8 << 20];

/* Only the library's own threads work on a request that nobody waits for. */
static void write_in_background(void) {
    piecelog_range range = {.data = data, .size = sizeof data};
    piecelog_request *request;
    CHECK(!piecelog_start_write(file, &range, 1, &request));
    while (!piecelog_test_request(request)) nanosleep(&(struct timespec){.tv_nsec = 1000000}, NULL);
    CHECK(!piecelog_wait_request(request, NULL));
}

static void finish_program(void) {
    write_in_background();
    CHECK(!piecelog_write(file, 0, "last", 4, NULL));
    piecelog_close(file);
    piecelog_disconnect(client);
    CHECK(!piecelog_connect(NULL, -1, &client));
    CHECK(piecelog_open(client, "/absent-2", false, &file) == PIECELOG_STATUS_NOT_FOUND);
    CHECK(strstr(piecelog_get_error_message(), "/absent-2"));
    piecelog_disconnect(client);
}

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 2 && !piecelog_connect(NULL, -1, &client));
    CHECK(piecelog_open(client, "/absent-1", false, &file) == PIECELOG_STATUS_NOT_FOUND);
    CHECK(!piecelog_create(client, arguments[1], false, &file));
#ifdef BLOCKED_SIGNAL
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGTERM);
    sigprocmask(SIG_BLOCK, &signals, NULL);
    kill(getpid(), SIGTERM);
#endif
#ifdef EXIT_HANDLER
    atexit(finish_program);
#else
    finish_program();
#endif
}
