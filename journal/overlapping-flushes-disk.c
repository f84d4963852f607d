// One file in memory whose writes each take a fixed time, and overlap unless SERIAL is set. For a loop device.
#define FUSE_USE_VERSION 31
#include <fuse.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>
static const size_t SIZE = 3ul << 30;
static char *bytes; static int micros, serial; static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;
static int attributes(const char *path, struct stat *s, struct fuse_file_info *f) { *s = (struct stat){.st_mode = path[1] ? S_IFREG | 0600 : S_IFDIR | 0700, .st_nlink = 1, .st_size = SIZE}; return 0; }
static int get(const char *p, char *to, size_t n, off_t at, struct fuse_file_info *f) { if (at + n > SIZE) n = SIZE - at; memcpy(to, bytes + at, n); return n; }
static int put(const char *p, const char *from, size_t n, off_t at, struct fuse_file_info *f) {
    if (serial) pthread_mutex_lock(&turn);
    usleep(micros); memcpy(bytes + at, from, n);
    if (serial) pthread_mutex_unlock(&turn);
    return n;
}
static void *start(struct fuse_conn_info *c, struct fuse_config *f) { c->max_background = c->congestion_threshold = 256; f->attr_timeout = 1e6; return 0; }
int main(int n, char **words) {
    micros = atoi(getenv("MICROS")); serial = !!getenv("SERIAL"); prctl(PR_SET_TIMERSLACK, 1000);
    bytes = mmap(0, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    return fuse_main(n, words, (&(struct fuse_operations){.getattr = attributes, .read = get, .write = put, .init = start}), 0);
}
