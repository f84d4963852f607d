// Preloaded into a node, this makes its first look at a file named `identity` fail, as on a network disk that has just been mounted.

#define _GNU_SOURCE
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int statx(int folder, const char *path, int flags, unsigned mask, void *found) {
    static int looks;
    return path && strstr(path, "/identity") && !looks++ ? (errno = EIO, -1) : syscall(SYS_statx, folder, path, flags, mask, found);
}
