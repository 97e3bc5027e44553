// Preloaded into a pod's programs. A server's monotonic clock is behind by the nanoseconds in the
// file lost-time of its folder, as after its machine was suspended. The file is read at the start.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static const int64_t none = 0;
static const volatile int64_t* lost = &none;

__attribute__((constructor)) static void find_file(int count, char** words) {
  for (int i = 1; i < count; ++i) {
    char path[4096] = "";
    char* name = strstr(strncpy(path, words[i], sizeof path - 1), "/server.toml");
    const int fd = name ? open((strcpy(name, "/lost-time"), path), O_RDONLY) : -1;
    if (fd < 0) continue;
    lost = mmap(NULL, sizeof *lost, PROT_READ, MAP_SHARED, fd, 0);
    close(fd);
  }
}

static struct timespec shifted(struct timespec time, int64_t by) {
  const int64_t ns = time.tv_sec * 1000000000LL + time.tv_nsec + by;
  return (struct timespec){ns / 1000000000, ns % 1000000000};
}

int clock_gettime(clockid_t id, struct timespec* time) {
  static typeof(&clock_gettime) real;
  if (real == NULL) real = dlsym(RTLD_NEXT, "clock_gettime");
  const int64_t by = *lost;  // Read first, so that a stop in between cannot turn the clock back.
  const int result = real(id, time);
  if (by != *lost) return clock_gettime(id, time);
  if (result == 0 && id == CLOCK_MONOTONIC) *time = shifted(*time, -by);
  return result;
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t id,
                           const struct timespec* until) {
  static typeof(&pthread_cond_clockwait) real;
  if (real == NULL) real = dlsym(RTLD_NEXT, "pthread_cond_clockwait");
  const int is_shifted = id == CLOCK_MONOTONIC && until->tv_sec < 4000000000LL;
  const struct timespec then = is_shifted ? shifted(*until, *lost) : *until;
  return real(condition, mutex, id, &then);
}
