// All that a Replica knows of one shard: its own copy, and its tenure if it is the primary.
#pragma once

#include <utility>

#include "replica/output.h"
#include "replica/wire.h"

namespace tenure::replica {

using Tick = int64_t;  // A number of ticks, or a time in ticks since the start.

// This server's copy. Everything but the stamp is lost with the run.
struct Copy {
  Stamp stamp;  // What the disk will have once the jobs are done.
  Epoch token;  // The highest that it has seen, and never below the stamp's.
  Session session = 0;
  uint64_t round = 0;
  uint64_t count = 0;  // Of the last write that it has admitted, to itself or to its fill.
  Data piece_result;
  ServerId primary;    // Whose session it is.
  uint32_t fence = 0;  // 0: no primary has fenced it in this run.
  uint32_t pieces = 0;
  uint32_t jobs = 0;
  Tick used_at = 0;
  bool has_run_all_along = false;  // A primary has stamped it in this run.
  bool is_half_filled = false;
  bool is_last_write_safe = false;  // It is known to have been synced on `min_copies` copies.
  bool is_of_doubtful_set = false;  // A fence has said so since it was last stamped.
  bool is_only_fenced = false;      // So its primary is still taking over.
};

// A copy as its primary sees it.
struct Follower {
  enum class Role : uint8_t {
    kMember,
    kCompared,  // No member, but rule 11 wants its stamp.
    kFilling,
    kJoining,  // It has been filled, so every answer waits for it.
  };

  ServerId server;
  uint32_t fence = 0;
  Session session = 0;  // 0 until it has answered the fence.
  Stamp stamp;          // These three are the most that it has reported.
  uint64_t round = 0;
  uint32_t pieces = 0;
  uint16_t silence = 0;      // Ticks for which it has owed a report and made no progress.
  uint8_t peer_changes = 0;  // Peer::changes when it was last fenced or checked.
  Role role : 2 = Role::kMember;
  bool has_run_all_along : 1 = false;  // When it was fenced.
  bool is_cut_off : 1 = false;         // It has restarted since, and is of no more use.
  bool is_stamp_sent : 1 = false;      // One with the present token and version is on its way.
  bool is_asked_for : 1 = false;       // It is in the last change that the primary has asked for.
  // Some change of the present version of the set would add it. That may be decided at any time.
  bool may_be_added : 1 = false;
  bool is_catching_up : 1 = false;  // It may be sent writes of an earlier primary.
  bool is_told_safe : 1 = false;    // The last kSettled to it said that the last write is safe.
  uint64_t sent_count = 0;          // Of the last write that is on its way.
  uint64_t sent_round = 0;

  bool has_answered() const { return session != 0; }
  bool holds_answers_up() const { return role == Role::kMember || role == Role::kJoining; }
};

// A client's call, or a copy's request to be erased, which needs the same proof as a read.
struct Call {
  enum class Kind : uint8_t { kWrite, kRead, kErase };

  Kind kind{};
  bool sets_aside = false;  // These two are of a kErase.
  ServerId asker;
  uint64_t id = 0;  // The user's, or the session of a kErase.
  Data data;
  Data result;  // From the primary's own copy.
  // Once it has begun: the count of this write, or of the last one before this read.
  uint64_t count = 0;
  uint64_t number = 0;  // The set's version in a write's stamp, or a read's round.
  Tick came_at = 0;
};

// The open calls of a tenure.
struct Traffic {
  using Calls = absl::InlinedVector<Call, 1>;

  Calls waiting;
  Calls writes;  // Their counts are consecutive. An answered one stays while a fill needs it.
  Calls reads;
  uint64_t acknowledged = 0;  // The count of the last write that has been answered,
  uint64_t seen = 0;          // and of the last that any answer may have shown.
  // The pod has confirmed the tenure since the reads through this round began.
  uint64_t confirmed_round = 0;
  uint64_t lookup = 0;  // Unless it is 0, this lookup or a later one confirms `round_of_lookup`.
  uint64_t round_of_lookup = 0;
  bool has_waiting_read = false;  // Or a request to be erased.

  size_t size() const { return waiting.size() + writes.size() + reads.size(); }
};

// Rule 10. The pieces go one at a time, and take their places among the writes.
struct Fill {
  enum class Step : uint8_t { kFencing, kReadingSet, kReadingPiece, kSendingPiece };

  ServerId target;
  Step step = Step::kFencing;
  bool is_urgent = false;
  bool is_last = false;
  bool is_sent = false;
  bool sets_aside = false;  // The target's old copy must be kept.
  uint32_t piece = 0;
  uint64_t lookup = 0;  // The first that began after the target was fenced.
  Stamp stamp;          // The tenure's, when the piece was read.
  Data data;
};

// A belief that this server is the primary. It may outlast the tenure that the pod gave, and the
// fences make that harmless.
struct Tenure {
  enum class Phase : uint8_t {
    kFencing,
    kCatchingUp,  // The members that lack the last primary's last writes get them.
    kBeginning,   // The blank members of a new set get their first stamps.
    kRecording,   // The takeover's change of the set awaits its verdict.
    kServing,
  };
  enum class Source : uint8_t {
    kStream,
    kLapsed,  // The stream has ended it with LOST_ALL, so it can change no set.
    kClaim,   // An interim tenure.
  };

  Epoch token;  // 0: there is no tenure.
  Set set;
  WriteId last_write;
  WriteId inherited;  // The last write when the takeover ended.
  uint64_t round = 0;
  uint64_t settled = 0;  // The count through which it has said that every copy has the writes.
  uint64_t asked_version = 0;  // The one that its last change was to replace.
  absl::InlinedVector<Follower, 3> followers;
  std::unique_ptr<Traffic> traffic;
  std::unique_ptr<Fill> fill;
  Tick asked_at = 0;    // When it last asked for a change or recalled writes, or was refused.
  Tick stirred_at = 0;  // When it began or its set changed, or it was asked to release the shard.
  Tick fill_failed_at = 0;
  uint32_t fences = 0;
  uint16_t server_ids = 0;  // With `knows_servers`: how many the pod has given out.
  uint8_t failed_fills = 0;
  uint8_t history = 0;         // As in Lineage.
  uint8_t history_before = 0;  // That of the copy from which the takeover has forked it,
  bool has_forked = false;     // if it has.
  Phase phase = Phase::kFencing;
  Source source = Source::kStream;
  Trouble trouble = Trouble::kNone;  // As last told,
  uint16_t trouble_digest = 0;       // with a digest of the rest of that notice.
  bool is_asking = false;
  bool has_caught_up = false;  // Or has tried to. It does so only once.
  bool was_refused = false;
  bool has_asked_if_reset = false;
  bool knows_if_reset = false;  // A lookup has said whether the new set is from a reset,
  bool is_reset = false;        // and that it is.
  bool has_asked_for_servers = false;
  bool knows_servers = false;  // The followers include every server in service.
  bool wants_stamps = false;   // The members are to have the present stamp without delay.
  bool may_need_change = false;
  bool has_forerunner = false;  // Which it has yet to fence.
  bool has_resigned = false;
  bool is_releasing = false;
  bool releases_to_self = false;
  bool steps_down = false;  // An interim tenure gives way to the other members.

  bool exists() const { return token != Epoch(0); }
  bool is_serving() const { return phase == Phase::kServing; }
  Stamp stamp() const { return {token, set.version, last_write}; }

  const Follower* find(ServerId server) const {
    const auto found = std::ranges::find(followers, server, &Follower::server);
    return found == followers.end() ? nullptr : &*found;
  }
  Follower* find(ServerId server) {
    return const_cast<Follower*>(std::as_const(*this).find(server));
  }
  void remove_if(auto is_to_go) {
    followers.erase(std::remove_if(followers.begin(), followers.end(), is_to_go), followers.end());
  }
};

struct Shard {
  Tick looked_up_at = 0;
  // 1 more than the version of the set under which it last gave way as an interim primary.
  uint64_t gave_way_at = 0;
  uint32_t id = 0;
  bool is_in_use = false;   // Otherwise its row is free.
  bool is_watched = false;  // It is tended at every tick.
  bool awaits_fill = false;
  bool awaits_urgent_fill = false;
  bool needs_lookup = false;   // It may be in doubt, or its copy may be left over.
  bool is_called_for = false;  // A client has come since the last lookup, and found no primary.
  bool has_nominated = false;  // Since its set was last found to be beyond doubt.
  Copy copy;
  Tenure tenure;
};

}  // namespace tenure::replica
