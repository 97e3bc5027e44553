#pragma once

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

namespace block {

// Lets the program open as many files as it may, and returns how many that is. The usual limit is
// 1,024.
//
// Call it before the first thread starts. In a program with threads, whoever makes the kernel
// double the table of descriptors waits 25 ms or more, and a failover opens many connections.
inline size_t make_room_for_descriptors() {
  constexpr rlim_t kMostExpected = 1 << 16;
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  const int highest = static_cast<int>(std::min(files.rlim_cur, kMostExpected)) - 1;
  if (const int beyond = fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, highest); beyond >= 0) close(beyond);
  return files.rlim_cur;
}

}  // namespace block
