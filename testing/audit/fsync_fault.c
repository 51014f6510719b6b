/* LD_PRELOAD library for one node. It appends each write and fsync of the Raft log to
   $FSYNC_FAULT_DIRECTORY/trace. While the file "fail" exists there, a segment's fsync returns EIO. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int directory_descriptor, trace_descriptor;

__attribute__((constructor)) static void open_trace(void) {
  directory_descriptor = open(getenv("FSYNC_FAULT_DIRECTORY"), O_RDONLY | O_CLOEXEC);
  trace_descriptor =
      openat(directory_descriptor, "trace", O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
}

/* Returns the file's inode if its path contains path_part, and otherwise 0. */
static ino_t find_inode(int descriptor, const char *path_part) {
  struct stat status;
  char link[32], path[PATH_MAX] = "";
  if (fstat(descriptor, &status) || !S_ISREG(status.st_mode)) return 0;
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, path_part) ? status.st_ino : 0;
}

/* A negative offset stands for a write that ended at the file position. */
static ssize_t trace_write(int descriptor, off64_t offset, ssize_t size) {
  ino_t inode = size > 0 ? find_inode(descriptor, "/log/") : 0;
  if (inode) {
    if (offset < 0) offset = lseek64(descriptor, 0, SEEK_CUR) - size;
    dprintf(trace_descriptor, "write %lu %ld %ld\n", inode, offset, size);
  }
  return size;
}

static int trace_sync(int descriptor, int (*sync_file)(int)) {
  ino_t inode = find_inode(descriptor, "/log/");
  int is_failing = find_inode(descriptor, "/log/raft-log-") &&
                   faccessat(directory_descriptor, "fail", F_OK, 0) == 0;
  if (inode) dprintf(trace_descriptor, "%s %lu 0 0\n", is_failing ? "fail" : "sync", inode);
  if (!is_failing) return sync_file(descriptor);
  errno = EIO;
  return -1;
}

#define FIND_NEXT(name) \
  ({ static __typeof__(name) *next; next ? next : (next = dlsym(RTLD_NEXT, #name)); })

ssize_t write(int descriptor, const void *data, size_t size) {
  return trace_write(descriptor, -1, FIND_NEXT(write)(descriptor, data, size));
}

ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) {
  return trace_write(descriptor, offset, FIND_NEXT(pwrite64)(descriptor, data, size, offset));
}

int fsync(int descriptor) { return trace_sync(descriptor, FIND_NEXT(fsync)); }

int fdatasync(int descriptor) { return trace_sync(descriptor, FIND_NEXT(fdatasync)); }
