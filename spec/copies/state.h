// The state of one shard: what its group's log says, its copies, and the daemons that believe that
// they are its primary. journal/copies.md has the rules that the comments cite by number.
#pragma once

#include <array>
#include <bit>
#include <compare>
#include <cstdint>

namespace copies {

constexpr int kMostServers = 4;
constexpr int kMostTenures = 3;
constexpr int kMostRequests = 3;

// One bit for each server. A single server is a value with one bit.
using Servers = uint8_t;
// One bit for each write, in the order in which they were begun.
using Writes = uint8_t;

constexpr bool is_within(Servers some, Servers all) { return (some & ~all) == 0; }
constexpr int index_of(Servers one) { return std::countr_zero(one); }

// Whether `data` has all of `history`, and beyond that only later writes.
constexpr bool continues(Writes data, Writes history) {
  return (data & ((1U << std::bit_width(history)) - 1)) == history;
}

struct WriteId {
  uint8_t token = 0;  // Of the primary that made it.
  uint8_t count = 0;

  auto operator<=>(const WriteId&) const = default;
};

// What the last primary to use a copy has left on it.
struct Stamp {
  uint8_t token = 0;
  uint8_t version = 0;
  WriteId last_write;

  bool is_blank() const { return token == 0; }
  auto operator<=>(const Stamp&) const = default;
};

struct Disk {
  Stamp stamp;
  Writes data = 0;

  bool operator==(const Disk&) const = default;
};

// A set as the log has it, and as events give it (rule 5).
struct Set {
  Servers members = 0;
  uint8_t version = 0;
  bool is_new = false;    // No primary has changed it since it was made or reset.
  bool is_reset = false;  // It is new because of a reset.
  bool is_in_doubt = false;
  uint8_t lost_through = 0;  // The last token before the last recovery.

  bool operator==(const Set&) const = default;
};

// A daemon's belief that it is the primary. It outlasts the tenure, as when the daemon is paused.
struct Tenure {
  uint8_t token = 0;  // 0 marks a free slot.
  Servers server = 0;
  bool is_interim = false;
  bool is_serving = false;  // Otherwise it is taking over.
  Set set;

  // Copies that it has fenced, and that have neither restarted nor seen a higher token since.
  Servers fenced = 0;
  Servers barred = 0;  // Copies that have seen a higher token.

  // The answers to its fences. They stay, whatever happens to those copies later.
  Servers heard = 0;
  Servers heard_trusted = 0;
  Servers heard_vouched = 0;
  // Blank ones that an operator never calls lost. The word about any other comes in time.
  Servers heard_unmounted = 0;
  std::array<Stamp, kMostServers> stamps{};

  Servers adding = 0;   // Copies that it has asked to add to this version of the set.
  Servers stamped = 0;  // Copies that have confirmed its present stamp, and any write in flight.
  WriteId last_write;
  Writes in_flight = 0;
  Servers spoiled =
      0;  // Copies that took that write, and lost their disks. Only the checker knows.
  bool has_written = false;  // Kept only without Guard::kRejoinsByFilling.

  bool operator==(const Tenure&) const = default;
};

// How many more of each fault or client's call a run may have.
struct Budget {
  uint8_t writes = 0;
  uint8_t moves = 0;       // The shard gets another token, or loses its primary.
  uint8_t excuses = 0;     // A view takes servers out, whether or not they are dead.
  uint8_t drops = 0;       // A primary loses patience with copies that would have answered.
  uint8_t restarts = 0;    // A daemon restarts, and its copy forgets its fence.
  uint8_t bad_disks = 0;   // Of those, how many have a blank or an old disk.
  uint8_t unmounts = 0;    // Of the restarts, how many leave a sound disk unmounted.
  uint8_t snapshots = 0;   // Otherwise an old disk is one from before the first write.
  uint8_t deaths = 0;      // A server stops for good.
  uint8_t failures = 0;    // A disk stops answering, so its daemon resigns. It may heal.
  uint8_t late_reads = 0;  // A deposed primary reads the set, and adopts it.
  uint8_t claims = 0;
  uint8_t erasures = 0;  // A server that is no longer a home deletes its copy.
  uint8_t shrinks = 0;
  uint8_t resets = 0;
  uint8_t rehomings = 0;
  uint8_t replacements = 0;
  uint8_t recoveries = 0;
  uint8_t backups = 0;     // Otherwise a recovery goes back to the first set.
  uint8_t downgrades = 0;  // A restart brings an old daemon, and the pod still has the bit.

  bool operator==(const Budget&) const = default;
};

struct State {
  // The log.
  Set set;
  Servers homes = 0;
  Servers primary = 0;
  uint8_t token = 0;
  Servers in_service = 0;
  Servers removed = 0;
  Servers resigned = 0;
  Servers has_bit = 0;
  // Requests that name this token and this version, and so may be decided at any time.
  std::array<Servers, kMostRequests> requests{};

  // The servers.
  std::array<Disk, kMostServers> disks{};
  Servers trusted = 0;  // Copies that have run all along since a primary last stamped them.
  Servers vouched = 0;  // See Bounds::vouches.
  Servers dead = 0;
  Servers failed = 0;
  Servers is_old = 0;  // Daemons that were written to the guide of release 0.5.0.
  std::array<Tenure, kMostTenures> tenures{};  // The newest first.

  // The past, to which a fault may go back.
  Servers unmounted = 0;  // It looks blank, and its disk has `unmounted_data`.
  Writes unmounted_data = 0;
  Servers snapshot_of = 0;
  Disk snapshot;
  Set backup;
  Servers backup_homes = 0;

  // What only the checker knows.
  Writes begun = 0;
  Writes answered = 0;  // Every write that has been acknowledged or read.
  Servers keepers = 0;  // The set in which the last of those was first answered.
  // The set was made or reset with blank members, and no disk has been lost since.
  bool may_begin_blank = false;
  bool has_lost_write = false;
  Budget left;

  Disk& disk(Servers one) { return disks[index_of(one)]; }
  const Disk& disk(Servers one) const { return disks[index_of(one)]; }
  Servers silent() const { return dead | failed; }
  bool is_current(const Tenure& tenure) const { return token != 0 && tenure.token == token; }

  // Those of `servers` whose disks have everything that was answered.
  Servers holders_among(Servers servers) const;
  // Whether faults have destroyed every disk that had to keep some answered write. No protocol
  // survives that, so the search leaves such runs out.
  bool is_beyond_help() const;

  // Renumbers tokens and versions by their rank, and forgets what no step can read any more. That
  // makes the states finite in number, though the daemons may change the set without limit.
  void normalize();
  // Equal for states that differ only in the servers' names.
  uint64_t fingerprint() const;

  bool operator==(const State&) const = default;
};

// Calls `visit` with each single server of `servers`.
void for_each_of(Servers servers, auto visit) {
  for (unsigned rest = servers; rest != 0; rest &= rest - 1) visit(Servers(rest & -rest));
}

// Calls `visit` with each subset of `servers` but the empty one.
void for_each_subset(Servers servers, auto visit) {
  for (Servers some = servers; some != 0; some = (some - 1) & servers) visit(some);
}

}  // namespace copies
