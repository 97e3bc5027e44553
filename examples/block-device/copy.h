#pragma once

#include <atomic>
#include <chrono>
#include <mutex>
#include <string>

#include "config.h"
#include "wire.h"

namespace block {

// One server's copy of one volume: a file with its version, its writer and its bytes. It knows
// nothing of the pod, and obeys whichever primary has shown it the highest epoch. Any thread may
// call it.
//
// Its file may be an old one, or empty, and it cannot tell. So from its start until a primary has
// given it a version, it says that it has `restarted`. So it does while it is being refilled.
//
// If the disk fails it ends the program, which the pod and the other daemons know how to handle.
class Copy {
 public:
  // Creates the file if it is missing.
  Copy(const Volume& volume, std::string path);
  Copy(const Copy&) = delete;
  ~Copy();

  // `connection` is not 0, and is never used for another connection.
  Message serve(const Message& request, uint64_t connection);
  // When a primary last had it read or write, as one that is in charge does all the time.
  std::chrono::steady_clock::time_point used_at() const { return used_at_; }
  // When a primary last began to take it over.
  std::chrono::steady_clock::time_point fenced_at() const { return fenced_at_; }

 private:
  Message fence(uint64_t epoch, uint64_t connection);
  bool take_word_of_loss() const;
  std::string read(uint64_t offset, uint32_t length) const;
  void write(const Header& asked, const std::string& data);
  void write_label() const;
  std::string mark() const;
  void sync_folder() const;
  void check(bool succeeded) const;

  const std::string path_;
  const int file_;
  std::atomic<std::chrono::steady_clock::time_point> used_at_ = std::chrono::steady_clock::now();
  std::atomic<std::chrono::steady_clock::time_point> fenced_at_;

  std::timed_mutex mutex_;
  Version version_;
  Writer writer_;             // The one that goes with that version.
  uint64_t last_offset_ = 0;  // Of the last write that the version counts.
  uint32_t last_length_ = 0;  // 0: unknown.
  bool restarted_ = true;
  bool is_short_ = false;  // Its file has a version, and lacks a part of the volume.
  bool is_lost_ = false;   // An operator has said so of its former disk, since it started.
  uint64_t highest_epoch_ = 0;
  uint64_t obeyed_ = 0;  // The connection that showed that epoch last.
};

}  // namespace block
