// Preloaded into a pod's programs. A process's main thread renames the file stick-loop of its
// server's folder to loop-is-stuck, and stands still while that exists. Its other threads run on.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <unistd.h>

static char request[4096], receipt[4096];
static __thread int is_main_loop;

__attribute__((constructor)) static void find_folder(int count, char** words) {
  for (int i = 1; i < count && strstr(words[0], "tenure-server"); ++i) {
    const char* name = strstr(words[i], "/server.toml");
    if (name == NULL) continue;
    snprintf(request, sizeof request, "%.*s/stick-loop", (int)(name - words[i]), words[i]);
    snprintf(receipt, sizeof receipt, "%.*s/loop-is-stuck", (int)(name - words[i]), words[i]);
    is_main_loop = 1;
  }
}

int epoll_pwait2(int fd, struct epoll_event* events, int most, const struct timespec* timeout,
                 const sigset_t* mask) {
  static typeof(&epoll_pwait2) real;
  if (real == NULL) real = dlsym(RTLD_NEXT, "epoll_pwait2");
  if (is_main_loop && access(request, F_OK) == 0 && rename(request, receipt) == 0) {
    while (access(receipt, F_OK) == 0) usleep(5000);
  }
  return real(fd, events, most, timeout, mask);
}
