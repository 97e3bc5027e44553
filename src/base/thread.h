#pragma once

#include <system_error>
#include <thread>

#include "base/result.h"

namespace tenure {

// A machine may have no thread to spare at any moment, as when another program leaks them.
template <typename Work>
Result<std::thread> start_thread(Work work) {
  try {
    return std::thread(std::move(work));
  } catch (const std::system_error& error) {
    return fail("cannot start a thread: {}; raise the limit on tasks", error.what());
  }
}

template <typename Work>
[[nodiscard]] Result<> start_detached(Work work) {
  return start_thread(std::move(work)).map([](std::thread thread) { thread.detach(); });
}

}  // namespace tenure
