// Writes over broken connections. SIGPIPE has its default action, which would end the program.

#define _POSIX_C_SOURCE 200809L

#include <assert.h>
#include <piecelog.h>
#include <signal.h>
#include <sys/socket.h>

enum { MAX_DESCRIPTOR = 256, ROUND_COUNT = 10, LAST_STANDARD_SIGNAL = 31 };

// Returns the number of connections on which the next write now fails with EPIPE.
static int break_connections(void) {
    int count = 0;
    for (int descriptor = 3; descriptor <= MAX_DESCRIPTOR; descriptor++) {
        struct sockaddr_storage peer;
        socklen_t length = sizeof peer;
        if (getpeername(descriptor, (struct sockaddr *)&peer, &length) == 0) {
            count += peer.ss_family == AF_INET && shutdown(descriptor, SHUT_WR) == 0;
        }
    }
    return count;
}

int main(void) {
    signal(SIGPIPE, SIG_DFL);
    struct sigaction initial_actions[LAST_STANDARD_SIGNAL + 1], action;
    for (int number = 1; number <= LAST_STANDARD_SIGNAL; number++) {
        sigaction(number, NULL, &initial_actions[number]);
    }

    piecelog_client *client;
    piecelog_file *file;
    assert(piecelog_connect(NULL, -1, &client) == PIECELOG_STATUS_OK);
    assert(piecelog_create(client, "/c-signals", false, &file) == PIECELOG_STATUS_OK);
    for (uint64_t expected_version = 1; expected_version <= ROUND_COUNT; expected_version++) {
        uint64_t version;
        assert(break_connections() > 0);
        assert(piecelog_write(file, 0, "data", 4, &version) == PIECELOG_STATUS_OK);
        assert(version == expected_version);
    }

    for (int number = 1; number <= LAST_STANDARD_SIGNAL; number++) {
        sigaction(number, NULL, &action);
        assert(action.sa_handler == initial_actions[number].sa_handler);
    }
    assert(break_connections() > 0);
    piecelog_close(file);
    piecelog_disconnect(client);
}
