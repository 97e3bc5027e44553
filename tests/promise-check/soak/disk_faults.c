// Preloaded into a pod's programs. A file named FAULT in a server's folder harms its memory host:
// fail-read, fail-write and fail-sync give EIO under memory/, hang-sync and hang-read hold each sync
// or read there, and fail-archive gives EIO for everything under archive/.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

#define REAL(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))

static int is_marked(int fd, const char* folder, const char* fault) {
  char link[64], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 64) <= 0) return 0;
  char* server = strstr(path, "/servers/");
  char* end = server ? strstr(server, folder) : NULL;
  if (end == NULL) return 0;
  strcpy(end + 1, fault);
  return access(path, F_OK) == 0;
}

static int fails(int fd, const char* fault) {
  if (!is_marked(fd, "/memory/", fault) && !is_marked(fd, "/archive/", "fail-archive")) return 0;
  errno = EIO;
  return 1;
}

ssize_t pread(int fd, void* to, size_t size, off_t at) {
  while (is_marked(fd, "/memory/", "hang-read")) usleep(20000);
  return fails(fd, "fail-read") ? -1 : REAL(pread)(fd, to, size, at);
}

ssize_t preadv2(int fd, const struct iovec* to, int count, off_t at, int flags) {
  while (is_marked(fd, "/memory/", "hang-read")) {
    if (flags & RWF_NOWAIT) return errno = EAGAIN, -1;
    usleep(20000);
  }
  return fails(fd, "fail-read") ? -1 : REAL(preadv2)(fd, to, count, at, flags);
}

ssize_t pwrite(int fd, const void* from, size_t size, off_t at) {
  return fails(fd, "fail-write") ? -1 : REAL(pwrite)(fd, from, size, at);
}

int fdatasync(int fd) {
  while (is_marked(fd, "/memory/", "hang-sync")) usleep(20000);
  return fails(fd, "fail-sync") ? -1 : REAL(fdatasync)(fd);
}
