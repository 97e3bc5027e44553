#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>

#include "memory/counters.h"
#include "memory/job.h"
#include "memory/origin.h"
#include "memory/places.h"
#include "memory/regions.h"
#include "memory/store.h"
#include "memory/sync_watch.h"

namespace tenure::memory {

struct HostSettings {
  ServerId owner;
  std::vector<ServerId> residents;  // The servers of the owner's cell.
  Duration timeout = 60ms;          // Silence after which an accessor may be evicted.
  Duration permission_cost{};
  Duration attach_cost{};
  uint32_t piece_bytes = 32 << 10;  // A multiple of 8.
  uint32_t keys_per_window = 256;   // A card's key has 8 bits that change from grant to grant.
  uint64_t seed = 0;                // Fixes the order in which pieces land.
  std::function<WallTime()> wall_clock = [] { return WallTime(); };
  std::function<uint32_t()> exited_process = [] { return 0; };  // For HostInfo.
  std::string program_version;                                  // Likewise.
};

// A memory host as a state machine: requests and the time in, replies out. One thread owns it. To
// crash it, destroy it between any two calls.
//
// Connections take turns, a piece at a time, and each one's requests are applied in order. Replies
// that wait for a sync are passed by any that need not.
class Host {
 public:
  // Runs inside receive() or advance(), and must not call either.
  using OnReply = std::function<void(Sender, Reply)>;

  // One connection's requests are dropped while this much of them waits.
  static constexpr uint64_t kMaxQueuedBytes = 2 * kMaxOpBytes;
  static constexpr size_t kMaxQueuedRequests = 4096;
  // The groups' connections wait while this much is held for a sync.
  static constexpr uint64_t kMaxHeldBytes = 2 * kMaxOpBytes;
  // How soon a busy store is asked again.
  static constexpr Duration kStallPause = 200us;

  // The identity comes from judge(). The store must outlive the host.
  Host(const HostSettings& settings, Identity identity, Store& store, OnReply on_reply);
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;

  // Only queues the request, unless its sender has no place. Call advance() next.
  void receive(Sender from, Request request, Instant now);

  // Gives at most this many turns, each of which moves at most one piece. Returns when to call
  // again: `now` if there is more to do, and kNever if only a request or the store can change that.
  // Call it too whenever the store has synced or has begun to fail.
  Instant advance(Instant now, uint64_t turns);

  // Makes the host die part of the way through the next write of any bytes to a buffer.
  void tear_next_write() { regions_.tear_next_write(); }
  // It has, and will do nothing more. The caller should kill it, and not stop its store cleanly.
  bool dead() const { return regions_.torn(); }

  // A card goes on serving reads and writes when its host's CPU hangs, but only the CPU can change
  // a permission. Meanwhile grants and reconnections wait, and newcomers hear nothing.
  void set_hung(bool hung);

  HostInfo info() const;
  const Counters& counters() const { return counters_; }

 private:
  struct Connection {
    std::deque<Job> jobs;
    uint64_t bytes = 0;
    Instant opens_at = kLongAgo;
    bool broken = false;

    Instant due() const { return std::max(opens_at, jobs.front().not_before); }
  };
  struct Held {
    Mark until;
    Job job;
  };

  void route(Job job, Instant now);
  std::optional<Place> admit(const Job& job, Instant now);
  std::deque<Job> vacate(Place place);
  void evict(Place place);
  void detach(Place place, Instant now);
  Instant wait_in_line(Duration cost, Instant now);

  bool serve(uint32_t index, Instant now);
  Turn take_turn(Job& job, Place place, Connection& connection, Instant now);
  Turn access(Job& job, Place place, Connection& connection);
  void read_info(Job& job, const Read& read) const;
  void read_loss(Job& job, const Read& read) const;
  Turn reconnect(Job& job, Connection& connection, Instant now);
  Turn change_permission(Job& job, const Grant& grant, Instant now);
  std::optional<OpId> oldest_unanswered(ServerId accessor) const;
  std::optional<std::vector<Buffer>> unsynced_buffers() const;
  Instant next_due(Instant now) const;

  void finish(Job job);
  void release_held(Instant now);
  void reply_to(Job& job);

  Duration permission_cost_;
  Duration attach_cost_;
  std::function<WallTime()> wall_clock_;
  std::function<uint32_t()> exited_process_;
  std::string program_version_;
  Identity identity_;
  Store& store_;
  OnReply on_reply_;
  Counters counters_;
  Places places_;
  Regions regions_;

  std::array<Connection, kPlaces * kLanes> connections_;  // By place, and then by lane.
  uint32_t waiting_ = 0;  // A bit for each connection that has jobs.
  uint32_t next_connection_ = 0;
  bool hung_ = false;
  Instant line_free_ = kLongAgo;  // When the last permission change or attach will be over.
  std::deque<Held> held_;
  uint64_t held_bytes_ = 0;
  SyncWatch sync_watch_;
  Mark sync_asked_;
  Mark found_written_ = store_.written();  // An earlier life's writes, to whichever buffers.
  std::map<Buffer, Mark> buffers_written_;
};

}  // namespace tenure::memory
