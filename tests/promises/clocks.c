// Loaded into a process, this sets its wall clock wrong, and may slow its CLOCK_BOOTTIME by 2%.
// $CLOCKS_CONTROL is a file that the scenario and the processes all map. $CLOCKS_SLOW slows the clock.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static struct {
    _Atomic long slowed;       // not 0 once a slow clock has been read
    _Atomic long seconds[511]; // added to the wall clock, by the process's ID
} *control;
static int slow;

int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (failed || !control) return failed;
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)
        time->tv_sec += control->seconds[getpid() % 511];
    if (clock == CLOCK_BOOTTIME && slow) {
        long nanoseconds = time->tv_sec * 1000000000 + time->tv_nsec;
        nanoseconds -= nanoseconds / 50;
        *time = (struct timespec){nanoseconds / 1000000000, nanoseconds % 1000000000};
        if (!control->slowed) control->slowed = 1;
    }
    return 0;
}

// A program may call the kernel's vDSO without libc. So this process's copy gets a jump to the function above.
static void divert_the_vdso(void) {
#ifdef __x86_64__
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0}; // mov rax, target; jmp rax
    void *target = clock_gettime;
    memcpy(jump + 2, &target, sizeof target);
    int memory = open("/proc/self/mem", O_RDWR);
    pwrite(memory, jump, sizeof jump, (off_t)entry);
    close(memory);
#endif
}

__attribute__((constructor)) static void begin(void) {
    int file = open(getenv("CLOCKS_CONTROL"), O_RDWR);
    control = mmap(NULL, sizeof *control, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    slow = getenv("CLOCKS_SLOW") != NULL;
    close(file);
    divert_the_vdso();
}
