// How a memory host comes to know for certain that its server's process has exited.
//
// The process holds a robust mutex in a file in RAM, beside the number of its run. However it ends,
// the kernel marks the mutex, and does so before it frees the process's memory or closes its
// sockets. A process that is only stopped or slow leaves no mark.
#pragma once

#include <filesystem>

#include "base/mapping.h"

namespace tenure::fabric {

// Marks the file when it is destroyed, or when the thread that made it ends, whichever is first.
class ExitWord {
 public:
  static Result<std::unique_ptr<ExitWord>> hold(const std::filesystem::path& file,
                                                uint32_t incarnation);
  ExitWord(const ExitWord&) = delete;
  ~ExitWord();

  // The incarnation that last held the file, if it has ended. Otherwise 0.
  static uint32_t read(const std::filesystem::path& file);
  // Waits until whoever holds the file has ended. False at once if nobody holds it.
  static bool await(const std::filesystem::path& file);

 private:
  explicit ExitWord(Mapping mapping) : mapping_(std::move(mapping)) {}

  Mapping mapping_;
};

}  // namespace tenure::fabric
