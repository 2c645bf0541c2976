/* Shifts one process's wall clock, and leaves its monotonic clock and the machine's clocks alone.
 * The shift is a count of seconds in the file that CLOCK_SHIFT_FILE names. It may change at any time. */

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*true_clock)(clockid_t, struct timespec *);
static const volatile int64_t *shift_seconds;

__attribute__((constructor)) static void attach(void) {
    const char *path = getenv("CLOCK_SHIFT_FILE");
    int file = path ? open(path, O_RDONLY) : -1;
    shift_seconds = mmap(NULL, sizeof *shift_seconds, PROT_READ, MAP_SHARED, file, 0);
    true_clock = dlsym(RTLD_NEXT, "clock_gettime");
    if (shift_seconds == MAP_FAILED || !true_clock) abort();
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!true_clock) attach();
    int outcome = true_clock(clock, time);
    if (outcome == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        time->tv_sec += *shift_seconds;
    }
    return outcome;
}
