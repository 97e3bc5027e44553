// All that a process can ask of a memory host: read, write and change-permission.
//
// Hosts and processes of different releases work together, so nothing here may change its form or
// its meaning. Request, Reply and HostInfo may gain fields at their ends, which a reader that does
// not know them passes over.
#pragma once

#include <array>
#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "base/codec.h"

namespace tenure::memory {

// Remote accessors at any one moment, besides the host's own server.
inline constexpr uint32_t kMaxRemoteAccessors = 8;
// Place 0 belongs to the host's own server.
inline constexpr uint32_t kPlaces = kMaxRemoteAccessors + 1;
// The most that one read or one write may move.
inline constexpr uint32_t kMaxOpBytes = 32 << 20;
// The most that the reads of one request may yield together. A read beyond that is invalid.
inline constexpr uint32_t kMaxReplyBytes = 2 * kMaxOpBytes;
// A request with more operations is dropped.
inline constexpr uint32_t kMaxOps = 4096;
// A grant that would make one more space is invalid. None is ever freed, since its highest key must
// stay, so there is one for every log of the largest pod.
inline constexpr uint32_t kMaxSpaces = 16'386;
// No log gets so long, and sums of offsets cannot wrap.
inline constexpr uint64_t kMaxLogBytes = uint64_t{1} << 60;

// Regions that share one permission, and so one writer. They come into being when first used.
using Space = Strong<struct SpaceTag, uint32_t>;

enum class Region : uint8_t {
  // Of an ordinary space. Written only under its grant; kept on disk.
  kBuffer0,  // kMaxOpBytes long, rewritten often. Any damage costs the host its incarnation.
  kBuffer1,  // Likewise.
  kLog,      // kMaxLogBytes long, and sparse. Its contents must carry checksums of their own.

  // Of the host itself: the space is ignored, no grant applies, and a restart empties them. Each
  // place has a slot. A write's offset counts from the writer's own slot, and a read's from the
  // start of the region.
  kBoard,  // Slots of kBoardSlotBytes.
  kMail,   // Slots of kMailSlotBytes.
  kInfo,   // Read-only: kInfoBytes, for parse_info(). Only its log_bytes depend on the space.

  // Read-only and without a guard. Yields kLossBytes: the first Loss of the space's log from the
  // offset on, as two fixed numbers. kUnreachable while the host cannot tell.
  kLosses,
};
inline constexpr uint32_t kBoardSlotBytes = 288;
inline constexpr uint32_t kMailSlotBytes = 8 << 20;
inline constexpr uint32_t kInfoBytes = 512;
inline constexpr uint32_t kLossBytes = 16;

// Bytes of a log that the host was given and knows to be gone. Empty: there are none.
struct Loss {
  uint64_t from = 0;
  uint64_t to = 0;
};

struct Address {
  Space space;
  Region region{};
  uint64_t offset = 0;
  TENURE_FIELDS(space, region, offset)
};

// To a host, keys mean nothing but their order. No grant is ever given for {0, 0}.
struct Key {
  uint64_t major = 0;
  uint64_t minor = 0;
  // A grant needs a generation as high as any before it, and a higher (major, minor) besides. The
  // generation must not make up for a low ballot, since a takeover orders records by ballot alone.
  uint64_t generation = 0;
  friend auto operator<=>(const Key&, const Key&) = default;
  TENURE_FIELDS(major, minor, generation)
};

// Names the grant under which an operation runs. A grant's operations are numbered from 0, and the
// host applies only the next one. Once it has refused a write, it refuses the rest of that grant.
// A restart of the host ends every grant, but the highest keys stay.
struct Guard {
  Incarnation incarnation;
  Key key;
  uint64_t sequence = 0;
  TENURE_FIELDS(incarnation, key, sequence)
};

// Yields all the bytes asked for, with zeros where none were written. It is invalid if it passes
// the end of the region. A read of no bytes succeeds whatever its guard and address, and proves
// nothing.
struct Read {
  Address from;
  uint32_t length = 0;
  std::optional<Guard> guard;
  TENURE_FIELDS(from, length, guard)
};

// Lands in pieces, in any order, with the permission checked for each piece.
struct Write {
  Address to;
  Bytes data;
  std::optional<Guard> guard;
  TENURE_FIELDS(to, data, guard)
};

// Change-permission: revokes the space's grant and gives a new one, if the key is above all before.
// The grants of one request are served together, at the cost of one permission change.
struct Grant {
  Space space;
  Incarnation incarnation;
  Key key;
  TENURE_FIELDS(space, incarnation, key)
};

// Change-permission: takes a place among the accessors, which every other operation needs, or gives
// it up. Attaching yields an encoded HostInfo, and costs nothing for one who has a place already.
struct Attach {
  bool wanted = true;
  TENURE_FIELDS(wanted)
};

// Change-permission: replaces the request's connection if it is broken, at the cost of an attach.
// The place, its slots and all grants stay as they are. Only the host's CPU answers one that
// travels alone, so that also shows whether the host hangs.
struct Reconnect {
  TENURE_FIELDS()
};

using Verb = std::variant<Read, Write, Grant, Attach, Reconnect>;
using OpId = Strong<struct OpTag, uint64_t>;

struct Op {
  OpId id;
  Verb verb;
  TENURE_FIELDS(id, verb)
};

enum class Status : uint8_t {
  kOk,
  kRefused,      // The incarnation, the key or the sequence number is not the current one.
  kNotAttached,  // The sender has no place: it was evicted, or the host has restarted.
  kNoPlace,      // Attach only: every place is taken by an accessor that is not silent.
  kDiskFailed,   // The disk is full or failing. Part of a write may have landed.
  kInvalid,      // No such region, out of bounds, or a write without the guard that it needs.
  kFlushed,      // A read or write that was not tried, because its connection is broken.
  // A read of history that is archived, or slow to come from the disk. Its connection must go on.
  kNotYet,       // The host is fetching it. Ask again shortly.
  kUnreachable,  // The archive is missing, failing or very slow. Ask another memory.
  // The disk cannot read some of these bytes of a log now. A sector that stays bad reads as zeros
  // in the end, like any other damage.
  kUnreadable,
};

struct Completion {
  OpId id;
  Status status{};
  Key highest_key;  // Of the space that the operation named, if it named one.
  Bytes data;
  TENURE_FIELDS(id, status, highest_key, data)
};

// A place has two connections. Each applies its requests in order, and neither waits for the other.
// A read or write that is refused or invalid breaks its connection, for every space and region. So
// heartbeats travel apart from anything that can be refused, or that can wait for a disk.
enum class Lane : uint8_t { kGroups, kBoard };
inline constexpr uint32_t kLanes = 2;

// The operations of a request are applied in order, and answered by one reply. A request or its
// reply may be lost or late, and then the sender hears nothing.
struct Request {
  static constexpr size_t kFirstFields = 3;

  std::vector<Op> ops;
  Lane lane = Lane::kGroups;
  bool wants_reply = true;  // Like an unsignalled write on a card, one that does not gets none.
  TENURE_FIELDS(ops, lane, wants_reply)
};

struct Reply {
  static constexpr size_t kFirstFields = 4;

  Incarnation incarnation;
  std::vector<Completion> completions;
  WallTime time;               // By the host's clock, as the reply left.
  std::optional<Lane> broken;  // The request's connection, if it needs a Reconnect.
  TENURE_FIELDS(incarnation, completions, time, broken)
};

// What a host found when it last started.
enum class Origin : uint8_t {
  kKept,         // Its files matched the witness.
  kUnwitnessed,  // No witness, but sound files from a clean stop or with every write synced.
  kUnsynced,     // No witness, and acknowledged writes may be missing.
  kEmpty,
  kOld,
  kDamaged,
};

// For logs and traces.
constexpr std::string_view name(Origin origin) {
  constexpr std::array kNames = {"kept", "unwitnessed", "unsynced", "empty", "old", "damaged"};
  return kNames.at(static_cast<size_t>(origin));
}

enum class ArchiveState : uint8_t { kNone, kWorking, kUnwritable, kUnreachable };

// For operators, and for how long callers wait. Each is 0 where it is not known.
struct DiskState {
  Duration sync_time{};  // What a sync has lately taken.
  uint64_t free_bytes = 0;
  uint64_t history_bytes = 0;
  uint64_t growth_bytes_per_day = 0;  // Of what stays on its disk.
  uint64_t archived_bytes = 0;        // Of its history, before compression.
  ArchiveState archive{};
  Duration latest_sync_time{};  // Of one that is under way, or has just ended.
  TENURE_FIELDS(sync_time, free_bytes, history_bytes, growth_bytes_per_day, archived_bytes, archive,
                latest_sync_time)
};

struct Buffer {
  Space space;
  Region region{};
  friend auto operator<=>(const Buffer&, const Buffer&) = default;
  TENURE_FIELDS(space, region)
};

struct HostInfo {
  static constexpr size_t kFirstFields = 16;

  Incarnation incarnation;
  // Earlier incarnations whose every acknowledged write this one holds, unless its disk was rolled
  // back unseen. A start that is kUnwitnessed adds one, kKept keeps them, and any other clears
  // them.
  std::vector<Incarnation> forebears;
  Origin origin{};  // Of this incarnation: a later start that is kKept leaves it as it was.
  bool disk_failing = false;
  std::vector<ServerId> remote_accessors;
  WallTime time;  // By the host's clock.
  DiskState disk;
  // The caller's oldest operation on a space that has arrived and is not answered yet. It stands in
  // for a transport's acknowledgements, which tell a slow operation from a lost one.
  std::optional<OpId> oldest_unanswered;
  // The incarnation of this server's process, if the kernel says that it has ended. Otherwise 0.
  uint32_t exited_process = 0;
  std::string program_version;
  // Those that can be read, but must be synced before their last write is acknowledged. Absent if
  // the host cannot say.
  std::optional<std::vector<Buffer>> unsynced;
  // Where the log ends, in the space that a read of the info names.
  std::optional<uint64_t> log_bytes;
  // Changes whenever a read of kLosses may yield something new. While it is 0 there are none.
  uint64_t inventory = 0;
  // Its disk has room for new records at most, so copies of old history should wait.
  bool short_of_room = false;
  // Replies have been waiting for a sync for seconds, and for far longer than they lately did.
  bool disk_hangs = false;
  // A process that it has just had to refuse a place.
  std::optional<ServerId> turned_away;
  TENURE_FIELDS(incarnation, forebears, origin, disk_failing, remote_accessors, time, disk,
                oldest_unanswered, exited_process, program_version, unsynced, log_bytes, inventory,
                short_of_room, disk_hangs, turned_away)
};

// Zeros may follow the encoding.
inline std::optional<HostInfo> parse_info(ByteView bytes) {
  return decode_known_fields<HostInfo>(bytes);
}

}  // namespace tenure::memory
