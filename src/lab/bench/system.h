// The system under test. The load, the faults, the checker and the measures know nothing else of
// it, so the same job can be run on something other than Tenure. See run.h.
#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>

#include "base/result.h"
#include "lab/bench/geometry.h"
#include "lab/bench/tenure_log.h"
#include "lab/scenario/scenario.h"
#include "ownership/value.h"
#include "pod/calls.h"
#include "pod/change_calls.h"

namespace tenure::bench {

// As in proto/tenure.proto, where it has the same columns.
struct Failover : pod::Settled {};

struct Watcher {
  std::function<void(pod::Settled)> settled;
  std::function<void(Failover)> failover;
};

// What look-ups in a client's table give for one group, where that differs from the last time.
struct TableChange {
  struct Entry {
    uint32_t index = 0;
    ownership::Value value;
    Epoch failover;  // The epoch for which it has that value, if that is not the settled one. Or 0.
  };
  GroupId group;
  Epoch settled;
  Instant usable_from;
  std::vector<Entry> entries;
};

// One client. It is told of no fault: it finds a live server and retries by itself. Any thread may
// call it, and no call waits. Callbacks may run on any thread, but one at a time.
class Client {
 public:
  // Empty: no answer came by the call's deadline. It runs exactly once, at the latest in ~Client.
  using Done = std::function<void(std::optional<pod::Answers>)>;

  virtual ~Client() = default;

  virtual void propose(const pod::ProposeCall& call, Done done) = 0;
  virtual void read(const pod::ReadCall& call, Done done) = 0;
  // False while it would refuse such a call without sending it.
  virtual bool takes_proposals() const { return true; }
  virtual bool takes_reads() const { return true; }
  // Watches these groups as proto/tenure.proto says, with `early`, until the client is destroyed.
  // The watcher may block, and then the client must stop reading.
  virtual void watch(Epoch from, std::span<const GroupId> groups, Watcher watcher) = 0;
};

// Hears the watches with which servers follow their own shards. Callbacks may run on any thread,
// but for each server one at a time.
class OwnWatchSink {
 public:
  virtual ~OwnWatchSink() = default;

  // What follows is from a new stream, which begins at each group's newest epoch.
  virtual void on_stream(ServerId server) = 0;
  virtual void on_settled(ServerId server, std::span<const pod::Settled> epochs) = 0;
  virtual void on_failovers(ServerId server, std::vector<Failover> failovers) = 0;
};

// One of a server's two programs, or the stand-in for its storage daemon.
struct Target {
  static constexpr size_t kOfEachServer = 3;

  ServerId server;
  Half half = Half::kProcess;
  bool is_daemon = false;

  static Target daemon_of(ServerId server) { return {.server = server, .is_daemon = true}; }
  bool is_memory() const { return half == Half::kMemory; }
  size_t index() const { return server.value * kOfEachServer + (is_daemon ? 2 : is_memory()); }
  std::string_view name() const {
    if (is_daemon) return "daemon";
    return is_memory() ? "memory host" : "process";
  }
  bool is_hit_by(const scenario::Fault& fault) const {
    if (is_daemon) return fault.hits_daemon();
    return is_memory() ? fault.hits_memory() : fault.hits_process();
  }
  friend auto operator<=>(const Target&, const Target&) = default;
};

// A cut, a slowdown or a skew that is in force.
struct Disturbance {
  scenario::Fault fault;
  std::vector<ServerId> servers;
  size_t id = 0;  // The same for as long as it lasts.
};

// The means by which faults are done and undone. Several threads call it at once. Unless it says
// otherwise, a function must return within microseconds.
class Machines {
 public:
  virtual ~Machines() = default;

  // SIGKILL, SIGSTOP or SIGCONT, to a program that may have ended.
  virtual void signal(Target target, int number) = 0;
  // Kills a program and waits until it is gone. Then, after a power cut, takes what that takes, and
  // leaves its disk as `back` says. May be slow.
  virtual Result<> prepare_restart(Target target, bool lost_power, scenario::Back back,
                                   Instant struck) = 0;
  // Starts a program that has ended. May take a millisecond.
  virtual Result<> start(Target target) = 0;

  // How a program really is. Without it, a crash goes unnoticed and no outage is ever certain.
  enum class State { kRunning, kStopped, kEnded };
  virtual State state(Target) { return State::kRunning; }

  // What follows is needed only by the faults that use it.

  // Whether a Target may be a daemon.
  virtual bool has_daemons() const { return false; }
  // Copies a running program's disk, for Back::kOld. May be slow.
  virtual Result<> copy_disk(Target) { return fail("this system cannot come back old"); }
  // Makes a memory die within its next write, or a process freeze once its next writes are held.
  virtual Result<> set_trap(Target) { return fail("this system cannot tear or hold a write"); }
  virtual bool trap_sprung(Target) { return false; }
  // Returns whether the trap caught a write, once any held writes have landed. May be slow.
  virtual bool clear_trap(Target) { return false; }
  // Replaces all disturbances.
  virtual Result<> disturb(std::span<const Disturbance>) {
    return fail("this system cannot be cut, slowed or skewed");
  }
};

// Where a group lies at present. Any thread may call it, and it does not wait.
class Placement {
 public:
  virtual ~Placement() = default;

  virtual std::optional<ServerId> leader(GroupId group) = 0;
  virtual std::vector<ServerId> memories(GroupId group) = 0;
  // The processes that reach one of its memories directly.
  virtual std::vector<ServerId> neighbors(GroupId group) = 0;
};

struct Distribution {
  double p50 = 0;
  double p99 = 0;
  double max = 0;
};

// What all programs together have sent, and how many connections they have now. A connection counts
// at each of its ends. Those of clients are left out.
struct Traffic {
  uint64_t messages = 0;  // With signals.
  uint64_t memory_requests = 0;
  uint64_t bytes = 0;
  uint64_t connections = 0;
  uint64_t most_connections = 0;  // Of any one server.
};

// By the servers' own count, over all lives of all programs. What a system lacks stays empty.
struct Counters {
  std::optional<Distribution> commit_us;
  std::optional<Distribution> memory_op_us;
  std::optional<Distribution> message_us;
  std::optional<Distribution> pulse_gap_us;
  std::optional<uint64_t> max_remote_accessors;
  std::optional<uint64_t> ballots;
  std::optional<uint64_t> permission_changes;
  std::optional<uint64_t> stale_writes_refused;
  std::optional<uint64_t> torn_records_seen;
  std::optional<uint64_t> history_bytes;  // Over all copies.
  std::optional<Traffic> traffic;
};

// Takes in what one memory holds of one group, epoch by epoch in rising order, with any gaps.
struct StoredVisitor {
  std::function<void(Epoch, std::span<const ownership::Value> by_index)> settled;
  std::function<void(Epoch, uint32_t index, ownership::Value)> early;  // Decided at once.
};

// The servers from the inside: what is measured there, and what their memories hold at the end.
class Internals {
 public:
  virtual ~Internals() = default;

  // The programs that exist now, for measuring CPU and memory. Any thread may call it.
  virtual std::vector<pid_t> pids() = 0;
  // The same with their daemons, if the system can tell them apart.
  virtual std::vector<std::pair<Target, pid_t>> programs() { return {}; }
  // Counts and distributions run from here.
  virtual void start_counting() {}
  virtual Counters counters() { return {}; }
  // Which memories vote and hold all history, by server. May be slow. Empty: no way to tell now.
  virtual std::optional<std::vector<bool>> whole_memories() { return std::nullopt; }

  // Kills every program at once, so that none can tidy up.
  virtual void halt() {}
  // After halt: what the stand-in daemons have been told, in order of time.
  virtual std::vector<TenureNotes> tenure_notes() { return {}; }
  virtual bool can_read_back() const { return false; }
  // After halt, from several threads. With `accepted`, a last record that may be a loser follows.
  virtual void read_back(GroupId, ServerId /*memory*/, bool /*accepted*/, const StoredVisitor&) {}
};

// It runs, and has settled an epoch. It has machines and internals only if the bench started it.
class System {
 public:
  virtual ~System() = default;

  virtual const Geometry& geometry() const = 0;
  // A client that begins at this server, if it answers.
  virtual Result<std::unique_ptr<Client>> connect(ServerId first_choice) = 0;
  // Only if the geometry says so: such a client keeps a table of every shard, with the library's
  // defaults, until the result is destroyed. `changed` runs for each group one at a time.
  using TableSink = std::function<void(TableChange)>;
  virtual Result<std::shared_ptr<void>> keep_table(ServerId /*first_choice*/,
                                                   const TableSink& /*changed*/) {
    return fail("this system's clients keep no table");
  }
  // Every server watches its own shards through its own process, and again whenever that has
  // restarted, until the result is destroyed.
  virtual Result<std::shared_ptr<void>> watch_own_shards(OwnWatchSink&) {
    return fail("server_watchers needs a Tenure pod that the bench has started");
  }

  // Begins a run of each server's storage, since only such a run can change that server's sets.
  virtual Result<> begin_runs() { return fail("this system keeps no sets"); }
  // Returns an epoch from which every group seals by the change. Keeps trying until it is stopped.
  virtual Result<Epoch> reshard(uint32_t /*total*/, const Reshard&, const std::stop_token&) {
    return fail("this system cannot change its shards");
  }

  virtual Machines* machines() { return nullptr; }
  virtual Placement* placement() { return nullptr; }
  virtual Internals* internals() { return nullptr; }
};

}  // namespace tenure::bench
