// Lets callgrind count the bytes that memcpy and memmove copy. Load it with LD_PRELOAD.
//
// Callgrind counts each round of a `rep` prefix as an instruction. So the instructions of `count_bytes` are the bytes
// copied, plus a constant for each call, and they come with the caller's stack.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stddef.h>

static void *(*real)(void *, const void *, size_t);

__attribute__((noinline, noclone)) static void count_bytes(const void *from, size_t size) {
    const void *same = from;
    __asm__ volatile("repe cmpsb" : "+S"(from), "+D"(same), "+c"(size) : : "cc", "memory");
}

void *memmove(void *to, const void *from, size_t size) {
    if (!real) real = dlsym(RTLD_NEXT, "memmove");
    count_bytes(from, size);
    return real(to, from, size);
}

void *memcpy(void *to, const void *from, size_t size) __attribute__((alias("memmove")));
