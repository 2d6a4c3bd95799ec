// Prints the content or the status of each path after the configuration file, one on each line.

#include <piecelog.h>
#include <stdio.h>

int main(int argument_count, char **arguments) {
    piecelog_client *client;
    if (piecelog_connect(arguments[1], 60, &client) != PIECELOG_STATUS_OK) return 1;
    for (int index = 2; index < argument_count; index++) {
        piecelog_snapshot *snapshot;
        char buffer[64];
        size_t length;
        piecelog_status status = piecelog_pin_path(client, arguments[index], &snapshot, NULL, NULL);
        if (status == PIECELOG_STATUS_OK) {
            status = piecelog_read_into(snapshot, 0, buffer, sizeof buffer, &length);
            piecelog_unpin(snapshot);
        }
        if (status == PIECELOG_STATUS_OK) {
            printf("%.*s\n", (int)length, buffer);
        } else {
            printf("%d\n", status);
        }
    }
    piecelog_disconnect(client);
    return 0;
}
