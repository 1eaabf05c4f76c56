// Preloaded into the nodes. While the file OUTPUT_FAULT_FILE exists, about one in 60 renames, syncs, writes and deletions under a directory
// "output" or "archive" fails with EIO: half of them before the operation, and half after it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <unistd.h>

enum fault { NONE, BEFORE, AFTER };

static enum fault select_fault(const char *path) {
    const char *fault_file = getenv("OUTPUT_FAULT_FILE");
    unsigned number;
    if (!fault_file || !(strstr(path, "/output/") || strstr(path, "/archive/")) || access(fault_file, F_OK) != 0
            || getrandom(&number, sizeof number, 0) != sizeof number) {
        return NONE;
    }
    return number % 120 == 0 ? BEFORE : number % 120 == 1 ? AFTER : NONE;
}

static enum fault select_descriptor_fault(int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 ? select_fault(path) : NONE;
}

#define RUN_WITH_FAULT(selection, name, ...)                      \
    static __typeof__(name) *original;                            \
    original = original ? original : dlsym(RTLD_NEXT, #name);     \
    enum fault fault = selection;                                 \
    ssize_t result = fault == BEFORE ? -1 : original(__VA_ARGS__); \
    if (fault != NONE) {                                          \
        errno = EIO;                                              \
        return -1;                                                \
    }                                                             \
    return result;

int rename(const char *source, const char *target) { RUN_WITH_FAULT(select_fault(source), rename, source, target) }

int unlink(const char *path) { RUN_WITH_FAULT(select_fault(path), unlink, path) }

int fsync(int descriptor) { RUN_WITH_FAULT(select_descriptor_fault(descriptor), fsync, descriptor) }

ssize_t write(int descriptor, const void *bytes, size_t count) {
    RUN_WITH_FAULT(count > 16 ? select_descriptor_fault(descriptor) : NONE, write, descriptor, bytes, count)
}
