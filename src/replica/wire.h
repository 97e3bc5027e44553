// What Replicas say to each other. A message's header is a Greeting, and then any number of Asks
// and Reports, each after a byte that says which it is. Those that have data take it in that order.
#pragma once

#include "replica/stamp.h"

namespace tenure::replica {

inline constexpr uint8_t kMessageVersion = 3;

struct Greeting {
  uint8_t version = kMessageVersion;
  uint64_t run = 0;  // Only a hint that the sender has restarted: safety rests on sessions.
  uint32_t pod = 0;  // These two are as in Identity.
  uint64_t machine = 0;
  bool wants_reply = false;
  bool is_reply = false;
  TENURE_FIELDS(version, run, pod, machine, wants_reply, is_reply)
};

enum class Tag : uint8_t { kAsk = 1, kReport };

// A fence begins a *session* at a copy, and ends the one before. The copy draws its number, so a
// session never outlasts the copy's run, and no late message counts in a later one.
using Session = uint64_t;

// From a primary to a copy.
struct Ask {
  enum class Kind : uint8_t {
    // `number` rises with each new fence under one token. The stamp's version is 1 if the set is
    // new or in doubt, and otherwise 0.
    kFence,
    kCheck,      // Does the session last? `number` is the round, which the report repeats.
    kWrite,      // `number` is how many pieces come before it in this session.
    kStamp,      // Likewise.
    kPiece,      // `number` is its own. It follows the write that `stamp` names.
    kLastPiece,  // Likewise.
    kBegin,      // The shard begins empty.
    kErase,      // Rule 12. `session` is that of the copy's request.
    // The copy is to look the shard up once nobody uses it: it may be left over, or have to claim
    // the shard. With the copy's session, this itself counts as a use.
    kLookUp,
    // Every copy has the writes through the count in `number`. The write that `stamp` names, if
    // any, has been synced on `min_copies` of them.
    kSettled,
    kRecall,  // Report each write that follows the count in `number`.
    // An earlier primary's write, with the version and the id that it had. `number` is the token of
    // the write before it.
    kLateWrite,
    // The shard has every write of this copy, though its history has forked to the one in `stamp`.
    kCovered,
  };

  Kind kind{};
  uint32_t shard = 0;
  Session session = 0;
  uint64_t number = 0;
  Stamp stamp;              // Every kind has its token.
  Epoch born;               // Of the primary's shard. Every kind that can store a stamp has it.
  bool sets_aside = false;  // Of a kErase or a fill's first piece: the old copy must be kept.

  bool has_data() const {
    return kind == Kind::kWrite || kind == Kind::kLateWrite || kind == Kind::kPiece ||
           kind == Kind::kLastPiece;
  }
  TENURE_FIELDS(kind, shard, session, number, stamp, born, sets_aside)
};

// From a copy to a primary. It tells only of what is synced.
struct Report {
  enum class Kind : uint8_t {
    kAtRest,  // The copy obeys, and has done all that it has admitted.
    kAtWork,  // It obeys, and has more jobs.
    kCutOff,  // It has not got that session.
    kDeposed,
    kMayErase,  // It asks for the word of rule 12. This has a stamp, and no token.
    // For a kRecall: one write, with its stamp. `round` is the token of the write before it.
    kRecalled,
    kForgotten,  // The copy has not kept them all.
  };

  Kind kind{};
  uint32_t shard = 0;
  Epoch token;
  Session session = 0;
  uint32_t fence = 0;  // The number of the fence that began the session.
  uint32_t pieces = 0;
  uint64_t round = 0;
  Stamp stamp;  // In the middle of a fill, only the count of the last write.
  bool has_run_all_along = false;

  // In the middle of a fill, the result of the last piece comes with it.
  bool has_data() const { return kind == Kind::kRecalled || (pieces > 0 && stamp.is_blank()); }
  TENURE_FIELDS(kind, shard, token, session, fence, pieces, round, stamp, has_run_all_along)
};

}  // namespace tenure::replica
