#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <span>

#include "lab/sim/harness.h"
#include "memory/host.h"
#include "memory/ram_store.h"

namespace tenure::sim {

class Pod;

enum class Death : uint8_t {
  kKilled,    // The machine lives on, and with it the witness and all that was written.
  kPowerCut,  // The witness is lost, and some of what was not synced.
  kShutDown,  // The witness is lost after a clean stop.
};

size_t bytes_in(const memory::Request& request);

// One server's memory: the real Host, and a stand-in for its disk and its witness.
class Memory {
 public:
  // Formats it and starts it; or, with no incarnations, leaves it blank and stopped.
  Memory(Pod& pod, ServerId id, std::span<const Incarnation> incarnations);

  ServerId id() const { return id_; }
  bool running() const { return host_ != nullptr; }
  bool live() const { return running() && pauses_ == 0; }
  // At some moment since then it was down, or had been paused or hung for long enough to show.
  bool seemed_dead_since(Instant time) const { return seems_dead() || seemed_dead_at_ > time; }
  bool is_disk_full_or_hung() const { return disk_.store.failing() || sync_time_ >= 10s; }
  bool was_full_since(Instant time) const { return disk_.store.failing() || full_until_ >= time; }
  const memory::RamStore& store() const { return disk_.store; }
  Incarnation incarnation() const { return disk_.identity.incarnation; }
  // Whether one of its incarnations may stand in for an earlier one, as far as anyone could tell.
  bool inherited(Incarnation forebear, Incarnation heir) const;
  // Rises whenever a fault destroys some of what it stores.
  uint64_t losses() const { return losses_; }
  // Whether it has ever suffered damage that only a scrub can find.
  uint64_t bytes_read() const { return host_->counters().bytes_read; }  // While it runs.
  bool rotten() const { return rotten_; }
  bool has_witness() const { return witness_.has_value(); }

  void start(Back back);
  void die(Death death);
  void pause();
  void resume();
  // Until it is told otherwise, or restarted.
  void set_hung(bool hung);
  // Only the host's wall clock, and not that of its server's process.
  void skew(Duration by);
  // The most that it has ever been ahead.
  Duration greatest_lead() const { return greatest_lead_; }
  void tear_next_write();
  // What the store answers from now on.
  void set_disk(memory::Access health);
  // Each sync takes this long from now on, the present one too. With 0 it is as fast as usual.
  void slow_disk(Duration sync_time);
  // The disk turns busy once some of the next write has landed.
  void stall_next_write() { pieces_until_stall_ = harness_.rng.between(1, 6); }
  // Flips a bit behind the host's back: that one, or any in a log.
  void rot(memory::Address at);
  void set_unreadable(bool unreadable) { disk_.store.set_unreadable(unreadable); }
  void set_short_of_room(bool is_short) { disk_.store.set_short_of_room(is_short); }
  // Its log now ends with a hole, which reaches that far.
  void lengthen_log(memory::Address to) { disk_.store.write(to, Bytes(1, '\0')); }
  void rot() { damage(memory::Region::kLog); }
  // A byte of a log rots, and reads of it fail until it is written, or the next is called.
  void spoil_sector();
  void end_failed_reads();
  // Takes the copy that Back::kOld puts back.
  void copy_disk() { old_disk_ = disk_; }
  // That copy then differs from the disk only in its buffers, as if just the journal were old.
  void update_logs_of_copy();
  // Puts that copy back now, with a witness that matches it, as a copy of `ram_dir` would.
  void put_back_copy_with_witness();

  // Adds what the host has counted to the tally, once, when the host or the run ends.
  void hand_in_counters();

  // It is served once the host has had a core. The reply goes to that life of the process only.
  void arrive(ServerId from, uint64_t life, memory::Request request);

 private:
  struct Disk {
    memory::RamStore store;
    memory::Identity identity;
    memory::Condition condition = memory::Condition::kSound;
    bool complete = false;
  };
  struct Arrival {
    memory::Sender from;
    memory::Request request;
  };

  bool is_stalled() const { return pauses_ > 0 || is_hung_; }
  bool seems_dead() const;
  // Before it starts, or a stall begins or ends.
  void note_silence();
  Disk blank_disk() const;
  void tamper(Back back);
  std::optional<memory::Address> damage(memory::Region region);
  void run_host();
  void receive(ServerId from, uint64_t life, memory::Request request);
  void admit(Arrival arrival);
  void advance();
  void begin_sync();
  Instant give_turns();
  void answer(memory::Sender to, memory::Reply reply);

  Pod& pod_;
  Harness& harness_;
  ServerId id_;
  Disk disk_;
  std::optional<Disk> old_disk_;
  std::optional<memory::Evidence::Witness> witness_;
  std::map<Incarnation, Incarnation> parents_;  // Kept apart from the host's own idea of them.
  memory::Access health_ = memory::Access::kDone;
  Instant full_until_ = kLongAgo;
  uint32_t pieces_until_stall_ = 0;
  Duration skew_{};
  Duration greatest_lead_{};
  bool rotten_ = false;
  uint64_t losses_ = 0;

  std::unique_ptr<memory::Host> host_;
  uint32_t pauses_ = 0;
  bool is_hung_ = false;
  Instant stalled_at_{};
  Instant seemed_dead_at_ = kLongAgo;
  std::vector<Arrival> unread_;
  Instant busy_until_{};
  Instant next_advance_ = kNever;
  bool syncing_ = false;
  uint64_t syncs_begun_ = 0;
  Duration sync_time_{};
  // Copies of the requests in the host that deal with a space, by route, to pair with the replies.
  absl::flat_hash_map<uint64_t, memory::Request> in_service_;
  uint32_t tickets_ = 0;
};

}  // namespace tenure::sim
