#pragma once

#include <atomic>
#include <chrono>
#include <mutex>
#include <optional>
#include <string>

#include "presence.h"
#include "route.h"
#include "stalls.h"

namespace block {

// What a gateway's clients of one volume have in common.
struct Export {
  const Volume& volume;
  Stalls& stalls;
  std::atomic<bool> has_gone_back = false;
  std::mutex mutex;  // It guards the rest.
  Version newest;    // That a primary has told of.
  // Of the clients that have asked to write, the last to show life, and the one that it replaced.
  uint32_t writer = 0;
  std::chrono::steady_clock::time_point writer_attached_at;
  std::chrono::steady_clock::time_point writer_alive_at;
  std::optional<uint32_t> former_writer;
};

// One NBD client of a volume, whose requests come one at a time. copies.md, step 9, has the
// reasons.
//
// An open socket does not show that a client lives, and a request may have lain in it behind
// earlier ones. So a write is done only if the volume's last write is this client's own, or is from
// before the client last showed life. The network too may have held a request, for any length of
// time. So a client that has had a successor writes no more.
class Attachment {
 public:
  // Waits for up to a second, if the volume does not answer.
  Attachment(const Config& config, Export& shared, const tenure::client::Primaries& table);
  Attachment(const Attachment&) = delete;
  ~Attachment() { export_.stalls.detach(); }

  uint64_t bytes() const { return export_.volume.bytes; }

  // These two wait for as long as the volume does. Empty or false: nbdkit has been told what is
  // wrong.
  std::optional<Message> read(uint64_t offset, uint32_t length);
  bool write(uint64_t offset, const std::string& data);

 private:
  using Clock = std::chrono::steady_clock;

  bool begin_request();
  void end_request(bool is_current);
  void follow(const Header& reply);
  bool has_lived_since(Clock::time_point then) const;
  bool write_in_turn(uint64_t offset, const std::string& data);
  std::optional<Message> call(const Message& request, Clock::time_point deadline);
  bool has_no_successor();
  bool sits_out_outage();
  bool stays_for(Clock::duration time);
  void ask_for_turn(bool may_take_back);
  bool is_replaced() const;
  bool has_replaced(uint32_t writer) const;
  std::nullopt_t fail(const char* why) const;

  Export& export_;
  Route route_;
  const uint32_t id_;
  const bool is_remote_;
  Presence presence_;
  std::optional<uint32_t> predecessor_;  // The volume's last writer when this client attached.
  Clock::time_point attached_at_;
  Clock::time_point idle_since_;
  Clock::time_point alive_at_;    // The request in hand is taken to have been sent then.
  Clock::time_point tried_at_;    // When the last try left.
  uint64_t writes_ = 0;           // The count that its next write is to follow.
  uint64_t writes_at_start_ = 0;  // So many came before it attached, or from its predecessor.
  uint32_t ticket_ = 2;           // No primary has this one.
  bool is_successor_ = false;     // The last of those writes was another client's.
  bool is_current_ = true;        // Its last request found that count.
  bool has_left_ = false;
  bool is_shut_out_ = false;  // For good, or its queue would land if a gateway died.
  Clock::time_point give_up_at_ = Clock::time_point::max();  // On a client that has left.
};

}  // namespace block
