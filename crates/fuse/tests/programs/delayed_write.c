// Writes one page of zeros to standard output through io_uring, while the thread reads from a timer.
// With an argument, the thread instead appends as many bytes to a full socket.
// The exit status is the error number of the write, or 255 if io_uring is unavailable.
#define _GNU_SOURCE
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/uio.h>
#include <unistd.h>

static char zeros[4096], unrelated_buffer[65536];

static void *map_ring(int ring, off_t offset) {
    return mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, offset);
}

int main(int argument_count, char **arguments) {
    struct io_uring_params parameters = {0};
    int ring = syscall(SYS_io_uring_setup, 2, &parameters);
    if (ring < 0) return 255;
    char *queues = map_ring(ring, IORING_OFF_SQ_RING);
    struct io_uring_sqe *entries = map_ring(ring, IORING_OFF_SQES);
    struct __kernel_timespec delay = {.tv_nsec = 20000000};
    entries[0] = (struct io_uring_sqe){
        .opcode = IORING_OP_TIMEOUT, .flags = IOSQE_IO_HARDLINK, .addr = (long)&delay, .len = 1};
    entries[1] = (struct io_uring_sqe){
        .opcode = IORING_OP_WRITE, .fd = STDOUT_FILENO, .addr = (long)zeros, .len = sizeof zeros};
    ((unsigned *)(queues + parameters.sq_off.array))[1] = 1;
    *(unsigned *)(queues + parameters.sq_off.tail) = 2;

    int timer = timerfd_create(CLOCK_MONOTONIC, 0);
    timerfd_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 100000000}, NULL);
    int sockets[2];
    socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
    struct timeval timeout = {.tv_usec = 100000};
    setsockopt(sockets[0], SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout);
    while (send(sockets[0], zeros, sizeof zeros, MSG_DONTWAIT) > 0) continue;
    syscall(SYS_io_uring_enter, ring, 2, 0, 0, NULL, 0L);
    if (argument_count > 1)
        pwritev2(sockets[0], &(struct iovec){zeros, sizeof zeros}, 1, -1, RWF_APPEND);
    else
        read(timer, unrelated_buffer, sizeof unrelated_buffer);
    while (*(volatile unsigned *)(queues + parameters.cq_off.tail) < 2)
        syscall(SYS_io_uring_enter, ring, 0, 2, IORING_ENTER_GETEVENTS, NULL, 0L);
    int result = ((struct io_uring_cqe *)(queues + parameters.cq_off.cqes))[1].res;
    return result < 0 ? -result : 0;
}
