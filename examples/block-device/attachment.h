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
  std::mutex mutex;
  Version newest;  // That a primary has told of. The mutex guards it.
  std::atomic<bool> has_gone_back = false;
  // The latest time at which a client that then went on to write is known to have lived.
  std::atomic<std::chrono::steady_clock::time_point> writer_alive_at{};
};

// One NBD client of a volume, whose requests come one at a time. copies.md, step 9, has the
// reasons.
//
// An open socket does not show that a client lives, and a request may have lain in it for any time
// behind earlier ones. Only a request that ends a pause is new. So a write is done only if nobody
// else has written since the client's last pause. Otherwise it fails, as do those behind it.
class Attachment {
 public:
  // Waits for up to a second, if the volume does not answer.
  Attachment(const Config& config, Export& shared, const tenure::client::Primaries& table);

  uint64_t bytes() const { return export_.volume.bytes; }

  // These two wait for as long as the volume does. Empty or false: nbdkit has been told what is
  // wrong.
  std::optional<Message> read(uint64_t offset, uint32_t length);
  bool write(uint64_t offset, const std::string& data);

 private:
  using Clock = std::chrono::steady_clock;

  bool begin_request();
  std::optional<Message> look(const Header& request);
  void learn(const Header& reply);
  bool write_in_turn(uint64_t offset, const std::string& data);
  std::optional<Message> call(const Message& request, Clock::time_point deadline);
  bool stays_for(Clock::duration time);
  bool is_replaced() const;
  std::nullopt_t fail(const char* why) const;

  Export& export_;
  Route route_;
  Clock::time_point idle_since_;
  Clock::time_point alive_at_;
  std::optional<uint64_t> writes_;  // The count that its next write is to follow.
  uint32_t ticket_ = 0;
  bool is_current_ =
      true;  // Since its last pause it has only read, and nobody wrote while it waited.
  bool is_successor_ = false;  // The last of those writes was another client's.
  bool is_overtaken_ = false;
  bool has_left_ = false;
};

}  // namespace block
