// Slows a process's clocks and timeouts by the factor SLOWDOWN, from the time in the file SWITCH on. Load it with LD_PRELOAD.
//
// Callgrind slows a node about as much. With true clocks, its timers would outweigh its work, and its turns would run out
// of time after a message or two.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/futex.h>
#include <poll.h>
#include <stdarg.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000LL
#define REAL(name) ({ static __typeof__(name) *real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })

typedef struct timespec Time;

// The true monotonic time, in nanoseconds, at which the slowing began. Zero until then.
static volatile const long long not_yet, *since = &not_yet;

__attribute__((constructor)) static void map_switch(void) {
    int file = open(SWITCH, O_RDONLY | O_CLOEXEC);
    since = mmap(0, sizeof *since, PROT_READ, MAP_SHARED, file, 0);
    close(file);
}

static __int128 nanos(const Time *time) { return (__int128)time->tv_sec * SECOND + time->tv_nsec; }
static Time time_of(__int128 nanos) { return (Time){nanos / SECOND > LONG_MAX ? LONG_MAX : nanos / SECOND, nanos % SECOND}; }
static int factor(void) { return *since ? SLOWDOWN : 1; }

// Stretches the part of the time that lies beyond `from`: zero for a span, and `since` for a deadline.
static Time stretched(const Time *time, long long from) {
    return nanos(time) < from ? *time : time_of(from + (nanos(time) - from) * factor());
}

static int stretched_ms(long long ms) { return ms < 0 || ms > INT_MAX / SLOWDOWN ? -1 : ms * factor(); }

int clock_gettime(clockid_t clock, Time *now) {
    int failed = REAL(clock_gettime)(clock, now);
    if (failed || !*since || clock < 0 || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID) return failed;
    Time monotonic = *now;
    if (clock != CLOCK_MONOTONIC) REAL(clock_gettime)(CLOCK_MONOTONIC, &monotonic);
    long long passed = (long long)nanos(&monotonic) - *since;
    long long slowed = (long long)nanos(now) - (passed > 0 ? passed - passed / SLOWDOWN : 0);
    *now = (Time){slowed / SECOND, slowed % SECOND};
    return 0;
}

int clock_nanosleep(clockid_t clock, int flags, const Time *time, Time *left) {
    Time longer = stretched(time, flags & TIMER_ABSTIME ? *since : 0);
    int error = REAL(clock_nanosleep)(clock, flags, &longer, &longer);
    if (error && left) *left = time_of(nanos(&longer) / factor());
    return error;
}

int poll(struct pollfd *files, nfds_t count, int ms) { return REAL(poll)(files, count, stretched_ms(ms)); }

int epoll_wait(int poller, struct epoll_event *events, int room, int ms) {
    return REAL(epoll_wait)(poller, events, room, stretched_ms(ms));
}

long syscall(long number, ...) {
    long words[6];
    va_list given;
    va_start(given, number);
    for (int at = 0; at < 6; at++) words[at] = va_arg(given, long);
    va_end(given);

    // Both calls have their timeout in the same place.
    int command = words[1] & FUTEX_CMD_MASK;
    int is_wait = number == SYS_epoll_pwait2 || (number == SYS_futex && (command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET));
    Time longer = {-1, 0};
    if (is_wait && words[3]) {
        longer = stretched((Time *)words[3], number == SYS_futex && command == FUTEX_WAIT_BITSET ? *since : 0);
        words[3] = (long)&longer;
    }
    // Valgrind lacks this call, and a millisecond is now precise enough.
    if (number == SYS_epoll_pwait2) {
        __int128 ms = (nanos(&longer) + 999999) / 1000000;
        return REAL(epoll_wait)(words[0], (void *)words[1], words[2], ms < 0 || ms > INT_MAX ? -1 : ms);
    }
    return REAL(syscall)(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}
