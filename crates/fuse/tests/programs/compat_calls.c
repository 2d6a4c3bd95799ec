/* A 32-bit x86 program without a C library. It uses descriptor 0, and exits with the line of a failure. */

enum { EXIT = 1, READ = 3, WRITE = 4, FCNTL = 55, WRITEV = 146, PREAD64 = 180, PWRITE64 = 181 };
enum { FTRUNCATE64 = 194, FCNTL64 = 221, SET_LOCK = 6, SET_LOCK64 = 13, WRITE_LOCK = 1, FROM_END = 2 };
enum { LARGE_BYTES = 3 << 20, ROW_COUNT = 600 };

static int call_kernel(int number, int first, const void *second, const void *third, int low, int high) {
    int result;
    __asm__ volatile("int $0x80"
                     : "=a"(result)
                     : "a"(number), "b"(first), "c"(second), "d"(third), "S"(low), "D"(high)
                     : "memory");
    return result;
}

#define CHECK(expected, number, second, third, low, high)                                    \
    if (call_kernel(number, 0, (void *)(second), (void *)(third), low, high) != (expected)) \
    call_kernel(EXIT, __LINE__, 0, 0, 0, 0)

static char buffer[LARGE_BYTES] = "large";
static struct {
    const char *data;
    int length;
} rows[ROW_COUNT];
static const struct {
    short type, whence;
    int start, length, process_id;
} lock = {WRITE_LOCK, FROM_END, -1, 1, 0};
static const struct {
    short type, whence;
    long long start, length;
    int process_id;
} large_lock = {WRITE_LOCK, FROM_END, -3, 1, 0};

void _start(void) {
    for (int index = 0; index < ROW_COUNT; index++) {
        rows[index].data = "ab";
        rows[index].length = 2;
    }
    CHECK(6, WRITE, "hello\n", 6, 0, 0);
    CHECK(2 * ROW_COUNT, WRITEV, rows, ROW_COUNT, 0, 0);
    CHECK(0, FCNTL, SET_LOCK, &lock, 0, 0);
    CHECK(0, FCNTL64, SET_LOCK64, &large_lock, 0, 0);
    CHECK(LARGE_BYTES, PWRITE64, buffer, LARGE_BYTES, 7, 1);
    CHECK(LARGE_BYTES, PREAD64, buffer, LARGE_BYTES, 7, 1);
    CHECK(0, FTRUNCATE64, 12, 1, 0, 0);
    CHECK(LARGE_BYTES, READ, buffer, LARGE_BYTES, 0, 0);
    /* The test inspects the locks until it closes this pipe. */
    call_kernel(WRITE, 1, "\n", (void *)1, 0, 0);
    call_kernel(READ, 2, buffer, (void *)1, 0, 0);
    call_kernel(EXIT, 0, 0, 0, 0, 0);
}
