#pragma once

#include <atomic>
#include <chrono>
#include <mutex>
#include <optional>
#include <string>

#include "route.h"

namespace block {

// What a gateway's clients of one volume have in common.
struct Export {
  const Volume& volume;
  std::atomic<bool> has_gone_back = false;
  std::mutex mutex;  // It guards `newest`.
  Version newest;    // The newest that a primary has told of.
};

// One NBD connection to a volume, whose requests come one at a time.
//
// A request may have been held up for any length of time, and its client may be dead. So a write is
// done only if no other connection has written since this one opened, and a try only if none has
// opened since it was sent. writing.md has the reasons.
//
// Each call waits for as long as the volume does. If it returns false or nothing, nbdkit has been
// told what is wrong.
class Attachment {
 public:
  Attachment(const Config& config, Export& shared, Directory& directory);

  uint64_t bytes() const { return export_.volume.bytes; }

  // Notes the volume's writer. `key` is that of the export's name.
  bool open(uint64_t key);
  std::optional<Message> read(uint64_t offset, uint32_t length);
  bool write(uint64_t offset, const std::string& data);
  // A write is on the disk of every copy in sync before it returns, so this has nothing to sync. It
  // fails if writes are known to have been lost since.
  bool flush() const;

 private:
  using Clock = std::chrono::steady_clock;

  bool takes_ticket(const Header& reply, Clock::time_point write_began_at);
  std::optional<Message> call(const Message& request);
  bool waits_to_try_again(Clock::duration pause, bool is_write);
  std::nullopt_t fail(const std::string& why) const;

  Export& export_;
  Route route_;
  const uint64_t id_ = draw_id();
  // What its next write is to follow. Empty once a write has failed: it then writes no more.
  std::optional<Writer> follows_;
  Ticket ticket_{};
  std::optional<Clock::time_point> left_at_;  // When the client was found to have hung up.
};

}  // namespace block
