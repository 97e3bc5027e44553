// Records, and how they lie in a memory. docs/formats.md gives the bytes.
//
// A memory accepts a record into one of its two buffers. Only once it is decided does its entry go
// into the log, so the log is the same on every memory, and writing it again can do no harm.
#pragma once

#include <optional>
#include <vector>

#include "base/codec.h"

namespace tenure::consensus {

// A round in the high bits, and the proposer's id in the low ones.
using Ballot = Strong<struct BallotTag, uint64_t>;
inline constexpr int kProposerBits = 12;

constexpr uint64_t round_of(Ballot ballot) { return ballot.value >> kProposerBits; }
constexpr ServerId proposer_of(Ballot ballot) {
  return ServerId(ballot.value & ((1 << kProposerBits) - 1));
}
constexpr Ballot make_ballot(uint64_t round, ServerId proposer) {
  return Ballot(round << kProposerBits | proposer.value);
}

// A record's position is the offset in the log at which its entry starts.
using Position = Strong<struct PositionTag, uint64_t>;

struct Range {
  Position from;
  Position to;
  bool empty() const { return to <= from; }
  uint64_t size() const { return empty() ? 0 : to - from; }
  TENURE_FIELDS(from, to)
};

// Of a state machine, with both ends included.
struct Marks {
  uint64_t first = 0;
  uint64_t last = 0;
  friend bool operator==(const Marks&, const Marks&) = default;
  TENURE_FIELDS(first, last)
};
inline constexpr Marks kAllMarks{0, UINT64_MAX};

// Whether each of the first lies within one of the second.
bool are_within(const std::vector<Marks>& inner, const std::vector<Marks>& outer);

struct Member {
  ServerId memory;
  Incarnation incarnation;
  friend bool operator==(const Member&, const Member&) = default;
  TENURE_FIELDS(memory, incarnation)
};
using Members = std::vector<Member>;

// Where an operator restarted a log that had lost its majority. What the old log held from there on
// fails its checksums in the new one.
struct Fork {
  Position position;
  Ballot ballot;
  friend bool operator==(const Fork&, const Fork&) = default;
  TENURE_FIELDS(position, ballot)
};

// What checksums are bound to, so that bytes from any other log or position never pass.
struct LogId {
  PodId pod;
  GroupId group;
  std::vector<Fork> forks;
};

enum class EntryKind : uint8_t { kChange = 1, kCheckpoint, kMembers };
inline constexpr size_t kEntryHeaderBytes = 13;

struct Entry {
  EntryKind kind{};
  ByteView payload;
  uint64_t size() const { return kEntryHeaderBytes + payload.size(); }
};

Bytes make_entry(const LogId& log, Position position, EntryKind kind, ByteView payload);
// The size that the entry at the start of these bytes claims to have, unchecked.
uint64_t claimed_entry_size(ByteView bytes);
// Whether an entry may start with these bytes, by its kind and its size.
bool looks_like_entry(ByteView bytes);
uint64_t checksum_in(ByteView entry);
// Whether these bytes, however damaged, were once this entry: they begin with its checksum, or with
// so much of it that no other entry's would match by chance.
bool is_remnant_of(ByteView entry, ByteView bytes);
// How many of these bytes, from the start, are whole and sound entries.
uint64_t sound_prefix(const LogId& log, Position position, ByteView bytes);
// Takes the first entry off bytes that are known to be sound.
Entry pop_entry(ByteView& entries);

// The payload of a change of members. It names the forks, so that a log can be read though every
// buffer is lost.
Bytes make_members(const Members& members, const std::vector<Fork>& forks);
// The forks, if these bytes start with such an entry that is sound on the branch that it names.
std::vector<Fork> forks_named_at(PodId pod, GroupId group, Position position, ByteView bytes);

// What a ballot proposes for one position.
struct Record {
  Position position;
  Position checkpoint;  // The newest one, which may be this record.
  uint64_t mark = 0;    // How far the state machine had come before this record.
  Members before;       // A majority of each of these two decides it.
  Members after;
  std::vector<Fork> forks;
  Bytes entry;
  uint64_t follows = 0;              // The checksum of the entry before, which is decided.
  bool mark_is_written_off = false;  // By a recovery, so nothing was decided that far.

  Position end() const { return position + entry.size(); }
  // Whether this one shows that the other, just before it, was decided.
  bool names(const Record& other) const {
    return other.end() == position && checksum_in(other.entry) == follows;
  }
  // Whether an operator restarted the log with it. Such a record has as `before` every memory that
  // answered, and only all of them decide it: fewer might miss some quorum of the old branch.
  bool starts_branch() const { return !forks.empty() && forks.back().position == position; }
};

// How far the scrub of one memory's log has come. Each leader leaves it there for the next.
struct ScrubProgress {
  // As `round_began`: the history from `checked` to the last fork has not been read since that.
  static constexpr WallTime kUnreadSinceFork{Duration(1)};

  Position checked;      // The start of an entry.
  WallTime round_began;  // By that memory's clock.
  friend bool operator==(const ScrubProgress&, const ScrubProgress&) = default;
  TENURE_FIELDS(checked, round_began)
};

// Every record that a ballot proposed before a position was decided.
struct Reach {
  Ballot ballot;
  Position position;
  TENURE_FIELDS(ballot, position)
};

// For how long leaders have seen a memory to be of no use. Each leaves that in its records for the
// next, so that no restart makes the wait for the memory begin again.
struct Wait {
  ServerId memory;
  Duration length{};
  friend bool operator==(const Wait&, const Wait&) = default;
  TENURE_FIELDS(memory, length)
};
using Waited = std::vector<Wait>;

struct NotedWaits {
  Waited waited;
  WallTime as_of;  // By the clock of the memory that holds them.
  TENURE_FIELDS(waited, as_of)
};

// A record as one memory accepted it.
struct Accepted {
  Ballot ballot;
  Record record;
  // That incarnation's log holds every entry before the record, but for the gap.
  Incarnation written_for;
  Range gap;
  ScrubProgress scrubbed;
  std::vector<Reach> earlier;  // Ballots under which a member that lags may hold a record.
  NotedWaits waits;
};

// How far the log before this record is that log too.
Position end_on_branch(const Record& record, const LogId& log);

// Which of two accepted records a new leader must prefer.
bool outranks(const Accepted& a, const Accepted& b);

Bytes make_buffer(const LogId& log, Ballot ballot, const Record& record, Incarnation written_for,
                  Range gap, ScrubProgress scrubbed = {}, const std::vector<Reach>& earlier = {},
                  const NotedWaits& waits = {});

// The start of a buffer, which says what the whole must be.
struct BufferHead {
  Accepted accepted;  // Without its entry.
  uint64_t entry_offset = 0;
  uint64_t entry_size = 0;
  uint64_t entry_checksum = 0;

  uint64_t buffer_size() const { return entry_offset + entry_size; }
};

// Both are empty for bytes that are blank, torn or damaged. Bytes beyond the record are ignored.
std::optional<BufferHead> parse_buffer_head(PodId pod, GroupId group, ByteView buffer);
std::optional<Accepted> parse_buffer(PodId pod, GroupId group, ByteView buffer);

}  // namespace tenure::consensus
