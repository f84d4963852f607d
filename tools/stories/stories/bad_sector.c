// Preloaded into a node, this makes every read of the first sector of $BAD_FILE fail, as a worn disk does.

#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_bad(int file, size_t count, off_t at) {
    struct stat opened, bad;
    return at >= 0 && at < 512 && count && !fstat(file, &opened) && !stat(getenv("BAD_FILE"), &bad)
        && opened.st_ino == bad.st_ino && opened.st_dev == bad.st_dev;
}

ssize_t pread64(int file, void *to, size_t count, off_t at) {
    return is_bad(file, count, at) ? (errno = EIO, -1) : syscall(SYS_pread64, file, to, count, at);
}

ssize_t read(int file, void *to, size_t count) {
    return is_bad(file, count, lseek(file, 0, SEEK_CUR)) ? (errno = EIO, -1) : syscall(SYS_read, file, to, count);
}
