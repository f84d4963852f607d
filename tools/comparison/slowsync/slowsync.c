// slowsync MICROSECONDS PROGRAM [ARGUMENT...]
//
// Runs a program so that every sync by it or its descendants first waits for the given time.
// Any number may wait at once. It uses seccomp, so it works on static binaries too.
// The ways to sync that it cannot delay, it refuses: io_uring, O_SYNC, O_DSYNC and their like.

#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define RETURN(verdict) BPF_STMT(BPF_RET | BPF_K, verdict)
#define ON(call, verdict) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1), RETURN(verdict)
#define REFUSE_FLAGS(call, argument, flags)                                                        \
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 4), LOAD(args[argument]),                         \
        BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, flags, 0, 1), RETURN(SECCOMP_RET_ERRNO | EINVAL),     \
        RETURN(SECCOMP_RET_ALLOW)

static const int64_t SECOND = 1000000000;

// One delay for all means that syncs fall due in the order they came, so a ring is enough.
enum { MOST_WAITING = 4096 };
static struct {
    uint64_t id;
    int64_t due;
} waiting[MOST_WAITING];
static size_t released, received;

static int64_t now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * SECOND + time.tv_nsec;
}

// Children inherit the filter. This process has it too, and never syncs.
static int intercept_syncs(void) {
    struct sock_filter rules[] = {
        LOAD(nr),
        ON(SYS_fsync, SECCOMP_RET_USER_NOTIF),
        ON(SYS_fdatasync, SECCOMP_RET_USER_NOTIF),
        ON(SYS_msync, SECCOMP_RET_USER_NOTIF),
        ON(SYS_syncfs, SECCOMP_RET_USER_NOTIF),
        ON(SYS_sync, SECCOMP_RET_USER_NOTIF),
        ON(SYS_io_uring_setup, SECCOMP_RET_ERRNO | ENOSYS),
        ON(SYS_io_setup, SECCOMP_RET_ERRNO | ENOSYS),
        ON(SYS_openat2, SECCOMP_RET_ERRNO | ENOSYS),
        REFUSE_FLAGS(SYS_open, 1, O_DSYNC), // O_SYNC includes this bit.
        REFUSE_FLAGS(SYS_openat, 2, O_DSYNC),
        REFUSE_FLAGS(SYS_pwritev2, 5, RWF_DSYNC | RWF_SYNC),
        RETURN(SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    // A signal must not restart the wait, and the filter must not turn on costly CPU mitigations.
    int flags = SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV |
                SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    int listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &filter);
    if (listener < 0) err(1, "seccomp (Linux 5.19 or later is needed)");
    return listener;
}

static void receive(int listener, int64_t delay) {
    struct seccomp_notif call = {0};
    if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) < 0) return; // The caller died.
    if (received - released == MOST_WAITING) errx(1, "too many syncs at once");
    waiting[received % MOST_WAITING].id = call.id;
    waiting[received++ % MOST_WAITING].due = now() + delay;
}

// Lets the syncs that are due go on to the real disk. Returns the time until the next one.
static int64_t release_due(int listener) {
    for (; released < received; released++) {
        int64_t left = waiting[released % MOST_WAITING].due - now();
        if (left > 0) return left;
        struct seccomp_notif_resp reply = {
            .id = waiting[released % MOST_WAITING].id,
            .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE,
        };
        ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &reply);
    }
    return SECOND;
}

int main(int count, char **arguments) {
    if (count < 3) errx(2, "usage: slowsync MICROSECONDS PROGRAM [ARGUMENT...]");
    int64_t delay = atoll(arguments[1]) * 1000;
    int listener = intercept_syncs();
    pid_t child = fork();
    if (child < 0) err(1, "fork");
    if (child == 0) {
        execvp(arguments[2], arguments + 2);
        err(127, "%s", arguments[2]);
    }

    prctl(PR_SET_TIMERSLACK, 1);
    struct pollfd events[] = {{listener, POLLIN, 0}, {syscall(SYS_pidfd_open, child, 0), POLLIN, 0}};
    while (!events[1].revents) {
        int64_t left = release_due(listener);
        ppoll(events, 2, &(struct timespec){left / SECOND, left % SECOND}, NULL);
        if (events[0].revents & POLLIN) receive(listener, delay);
    }
    int status;
    waitpid(child, &status, 0);
    return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}
