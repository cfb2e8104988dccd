/* Gives a server a slow core of its own, without taking a real one. Load it with LD_PRELOAD.
 *
 * The process sleeps for what each packet and each byte on its interface would have cost, and for its real CPU time.
 * The kernel's packets count too, as they do on a real machine. VIRTUAL_CORE names a file that holds `struct core`,
 * through which the rig changes the speed and reads how busy the core has been.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define LOOK_PERIOD_S 400e-6
#define MIN_SLEEP_S 300e-6
#define MAX_CREDIT_S 0.03
#define MAX_DEBT_S 2.0
#define UNCAPPED_SPEED 100.0
/* A flood of arrivals still leaves the process one part in so many of the core. */
#define MAX_STARVATION 6

/* The columns of /proc/net/dev. Packets follow their bytes. */
enum { RECEIVED_BYTES = 0, SENT_BYTES = 8, COLUMNS = 10 };

static volatile struct core { double speed, packet_s, byte_s, busy_s; } *core;
static __thread int is_main_thread;
static int interfaces;
/* When the virtual core will have paid for everything so far. */
static double paid_at;
static double looked_at, last_cpu_s, last_received_s, last_sent_s, unslept_s;

#define FIND_REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)

static double seconds(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static double least(double a, double b) { return a < b ? a : b; }

static int read_counters(double *counters) {
    char text[2048];
    ssize_t length = pread(interfaces, text, sizeof text - 1, 0);
    text[length < 0 ? 0 : length] = 0;
    char *at = strstr(text, "eth0:");
    if (!at) return 0;
    at += strlen("eth0:");
    for (int column = 0; column < COLUMNS; column++) counters[column] = strtoull(at, &at, 10);
    return 1;
}

static double cost_s(const double *counters, int bytes_column) {
    return counters[bytes_column] * core->byte_s + counters[bytes_column + 1] * core->packet_s;
}

__attribute__((constructor)) static void begin(void) {
    core = mmap(0, sizeof *core, PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("VIRTUAL_CORE"), O_RDWR), 0);
    interfaces = open("/proc/self/net/dev", O_RDONLY);
    is_main_thread = 1;
    /* A server that is started again finds the counts of its earlier life. */
    double counters[COLUMNS];
    if (read_counters(counters)) last_received_s = cost_s(counters, RECEIVED_BYTES), last_sent_s = cost_s(counters, SENT_BYTES);
    prctl(PR_SET_TIMERSLACK, 1000);
}

static void pay(void) {
    double now = seconds(CLOCK_MONOTONIC), counters[COLUMNS];
    if (!is_main_thread || now - looked_at < LOOK_PERIOD_S) return;
    int saved_errno = errno;
    double cpu_s = seconds(CLOCK_PROCESS_CPUTIME_ID) - last_cpu_s;
    if (read_counters(counters)) {
        double received_s = cost_s(counters, RECEIVED_BYTES), sent_s = cost_s(counters, SENT_BYTES);
        double own_s = (cpu_s + sent_s - last_sent_s) / core->speed;
        double all_s = own_s + (received_s - last_received_s) / core->speed;
        last_received_s = received_s, last_sent_s = sent_s;
        core->busy_s += all_s, unslept_s += own_s;

        if (paid_at < looked_at - MAX_CREDIT_S) paid_at = looked_at - MAX_CREDIT_S;
        paid_at = core->speed > UNCAPPED_SPEED ? now : least(paid_at + all_s, now + MAX_DEBT_S);
        double sleep_s = least(paid_at - now, MAX_STARVATION * unslept_s);
        if (sleep_s > MIN_SLEEP_S) {
            nanosleep(&(struct timespec){(long)sleep_s, (sleep_s - (long)sleep_s) * 1e9}, 0);
            unslept_s = 0;
        } else if (paid_at < now) {
            unslept_s = 0;
        }
    }
    last_cpu_s = seconds(CLOCK_PROCESS_CPUTIME_ID), looked_at = seconds(CLOCK_MONOTONIC);
    errno = saved_errno;
}

ssize_t recv(int socket, void *buffer, size_t length, int flags) {
    FIND_REAL(recv);
    pay();
    return real(socket, buffer, length, flags);
}

ssize_t writev(int file, const struct iovec *chunks, int count) {
    FIND_REAL(writev);
    pay();
    return real(file, chunks, count);
}

int epoll_wait(int poller, struct epoll_event *events, int most, int timeout_ms) {
    FIND_REAL(epoll_wait);
    pay();
    double before = seconds(CLOCK_MONOTONIC);
    int count = real(poller, events, most, timeout_ms);
    double now = seconds(CLOCK_MONOTONIC);
    /* Idle time earns no credit. */
    if (is_main_thread && timeout_ms && paid_at < now) paid_at = least(paid_at + now - before, now);
    return count;
}

/* The load of the real cores says nothing about the virtual one, so the server must not see it. */
int open64(const char *path, int flags, ...) {
    FIND_REAL(open64);
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    return real(strcmp(path, "/proc/stat") ? path : "/dev/null", flags, mode);
}
