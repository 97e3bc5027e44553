// What the consensus of one group needs from the process that runs it.
//
// Callbacks only note what has arrived. Decisions are taken in advance() methods, which look at the
// state as it is, and which the owner calls after any callback and once in a while besides.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "base/event.h"
#include "base/lifetime.h"
#include "consensus/placement.h"
#include "consensus/watermark.h"
#include "memory/verbs.h"

namespace tenure::consensus {

struct Waits;

struct Settings {
  PodId pod;
  GroupId group;
  ServerId self;
  uint64_t generation = 0;  // For the keys of its grants.
  uint32_t replicas = 0;
  std::vector<Site> cell;         // Every memory that the group may use.
  std::vector<ServerId> removed;  // From the pod, and so silent for good.
  // Of other cells, which may hold its log from before a move. They are only ever read.
  std::vector<ServerId> former;
  // By the map. Those of them outside `cell` are given up. 0: none is, as the map may be old.
  uint32_t servers = 0;
  Duration retry_after{};
  Duration takeover_limit{};
  Duration replace_after{};
  Duration scrub_pause{};
  Duration scrub_round{};
  // How many disks may have been rolled back unseen, once heirs have waited this long for a member.
  uint32_t rollbacks = 1;
  Duration heirs_wait{};
  uint32_t checkpoint_bytes = 0;
  // A takeover can afford to replay changes of several times this size.
  uint64_t small_state_bytes = 0;
  // Otherwise nothing before the last checkpoint is ever read, so none of it is checked or filled.
  bool needs_history = true;
  // The machine's mark once that record is decided.
  uint64_t (*mark_after)(const Record&) = nullptr;

  // Wherever its entries may lie: the cell, and then the former memories.
  std::vector<ServerId> readable() const {
    std::vector<ServerId> memories;
    for (const Site& site : cell) memories.push_back(site.memory);
    memories.insert(memories.end(), former.begin(), former.end());
    return memories;
  }
  memory::Address address(memory::Region region, uint64_t offset = 0) const {
    return {memory::Space(group.value), region, offset};
  }
};

// How an operation ended. Without a status it timed out, and may yet take effect.
struct Answer {
  std::optional<memory::Status> status;
  Incarnation incarnation;
  memory::Key highest_key;
  Bytes data;

  bool ok() const { return status == memory::Status::kOk; }
};
using OnAnswer = std::function<void(Answer&)>;

// From best to worst. One that is stuck answers heartbeats, and perhaps more, but gives no grant:
// its host or its disk hangs.
enum class Contact { kPrompt, kLate, kStuck, kSilent };

// Every ballot of these rounds and of so many proposers.
struct Ballots {
  uint64_t first_round = 0;
  uint64_t last_round = 0;
  uint32_t proposers = 0;
};

class Environment {
 public:
  virtual ~Environment() = default;

  virtual const Settings& settings() const = 0;
  virtual Instant now() const = 0;
  // now() may run slow in a process that is short of CPU, which heirs' waits must not.
  virtual Instant unslowed() const { return now(); }
  // Unlike those two it goes on during a step. It only decides where a slice of work ends.
  virtual Instant stopwatch() const { return now(); }
  // Calls back exactly once, in a later step, unless the caller is gone by then.
  virtual void post(ServerId memory, memory::Verb verb, Lifetime::Watch caller, OnAnswer done) = 0;
  // Likewise for a read of no log, by a way that is open even if the memory is stuck.
  virtual void peek(ServerId memory, memory::Read read, Lifetime::Watch caller, OnAnswer done) {
    post(memory, read, std::move(caller), std::move(done));
  }
  // Does the work in a step that has time for it, unless the caller is gone by then. The work may
  // run on another thread, beside that of other logs, so of this environment it may use only the
  // stopwatch. `then` follows in the same step, on the usual thread.
  virtual void defer(Lifetime::Watch /*caller*/, std::function<void()> work,
                     std::function<void()> then) {
    work();
    then();
  }
  // Hints, which safety never rests on.
  virtual Contact contact(ServerId memory) const = 0;
  virtual const memory::HostInfo& last_info(ServerId memory) const = 0;
  // Since when it has been absent, for this leader or before.
  virtual Instant ailing_since(ServerId /*memory*/) const { return now(); }
  // Whether an operator expects it back, so that it keeps its place however long it has been away.
  virtual bool is_kept(ServerId /*memory*/) const { return false; }
  virtual Waits& waits() = 0;
  // How far this process knows the log to be decided.
  virtual Watermark watermark() const = 0;
  virtual void raise_watermark(const Watermark& to) = 0;
  // Raises it by what the other processes know. Calls back as post() does.
  virtual void ask_peers(Lifetime::Watch caller, std::function<void()> done) = 0;
  // Those that a recovery may have had, if it left a state that begins with these bytes.
  virtual Ballots ballots_of_fork(ByteView /*state*/) const { return {}; }
  virtual void note(Event event, std::string_view detail) = 0;
};

// Why a memory could give no grant now, whatever it answers to a read. Empty if it could.
inline std::string_view why_absent(const Environment& environment, ServerId memory) {
  const Contact contact = environment.contact(memory);
  if (contact == Contact::kSilent) return "does not answer";
  if (environment.last_info(memory).disk_failing) return "has a full or failing disk";
  return contact == Contact::kStuck ? "answers only heartbeats: its host or its disk hangs" : "";
}
inline bool is_absent(const Environment& environment, ServerId memory) {
  return !why_absent(environment, memory).empty();
}

// The former memories that are worth waiting for, as a member is, if they may have an only copy.
inline std::vector<ServerId> awaited_former(const Environment& environment) {
  std::vector<ServerId> memories = environment.settings().former;
  std::erase_if(memories, [&](ServerId memory) {
    return environment.now() - environment.ailing_since(memory) >
           environment.settings().replace_after;
  });
  return memories;
}

// Whether that host is that incarnation, or its heir.
inline bool is_or_succeeds(const memory::HostInfo& info, Incarnation incarnation) {
  return info.incarnation == incarnation || std::ranges::count(info.forebears, incarnation) > 0;
}

// What the log means. A mark is any measure of its progress that never falls.
class Machine {
 public:
  virtual ~Machine() = default;

  // A hint, before a takeover replays the log: the changes to come go at least this far.
  virtual void expect(uint64_t /*mark*/) {}
  // Both return false for bytes that make no sense.
  virtual bool restore(ByteView state) = 0;
  virtual bool apply(ByteView change) = 0;
  // The log has decided a checkpoint of this state, which snapshot() has just given. The machine
  // must from now on do what one that restored it would, but may get there with less work.
  virtual bool go_on_from(ByteView state) { return restore(state); }
  // Changes before this one are lost, so it takes only what this says outright. write_off()
  // follows.
  virtual void apply_after_hole(ByteView change) { apply(change); }
  virtual uint64_t mark() const = 0;
  // Whether records are to say that write_off() put the mark where it is.
  virtual bool mark_is_written_off() const { return false; }
  virtual Bytes snapshot() const = 0;
  // A short change can be much work. So many bytes of ordinary changes would take as long to apply
  // as all those since the last restore() did.
  virtual uint64_t work_in_bytes() const { return 0; }
  // Later records have been lost: whatever they may have decided must never be decided again.
  virtual void write_off() = 0;
};

}  // namespace tenure::consensus
