// What the library asks its user to do.
#pragma once

#include <memory>

#include "base/time.h"
#include "replica/pod_calls.h"
#include "replica/stamp.h"
#include "replica/trouble.h"

namespace tenure::replica {

// The user's bytes: a write, a query, a result or a piece of a copy. The library holds them and
// passes them on, and never reads or copies them.
using Data = std::shared_ptr<const Bytes>;

// For the Replica of another server. It may be lost, repeated or overtaken, but not altered, and
// the receiver must be sure who sent it.
struct Message {
  ServerId to;
  Bytes header;
  std::vector<Data> data;
};

using JobId = Strong<struct JobTag, uint32_t>;

// Work on this server's copy of a shard. Do the jobs of one shard in order, and report them done in
// that order, each once what it has changed is synced. A job that fails is never reported.
struct Job {
  enum class Kind : uint8_t {
    // Apply `data`, with the same effect at every copy. The primary's result goes to the client. A
    // write without a stamp is for the copy that is being filled.
    kWrite,
    kRead,   // The result answers the query in `data`.
    kStamp,  // There is only the stamp to store.
    kErase,  // Delete the shard's data. The old stamp must go first, and the new one come last.
    // The result is the piece with this number, or `is_last` if no more are needed. A small shard
    // is one piece. `data` is the result of applying the piece before, and is empty for the first.
    kReadPiece,
    // Piece 1 begins a fill, and gives up any earlier one. The last piece has a stamp, and makes
    // the filled copy the shard's. Until then the disk must hold all that the old stamp stands for.
    kApplyPiece,
  };

  JobId id;
  Kind kind{};
  uint32_t shard = 0;
  uint32_t piece = 0;
  std::optional<Stamp> stamp;  // Store it as the shard's. Only a kWrite's may land before its data.
  Data data;
  // Of a kWrite or a kStamp: the shard goes on from this copy, though another disk may have
  // acknowledged writes that it lacks. It has restarted, or a reset or a recovery has chosen it.
  bool may_lack_writes = false;
  ServerId primary;  // Whose word it is.
  // Of a kErase or of piece 1: the old copy may have acknowledged writes that the shard has given
  // up, so keep it somewhere else. It comes only with Options::sets_copies_aside.
  bool sets_aside = false;
};

enum class Outcome : uint8_t {
  kDone,
  kNotPrimary,  // Nothing has happened. Ask the shard's primary.
  kBusy,     // Nothing has happened. The shard has too many open calls, or keeps this one waiting.
  kUnknown,  // The write may have taken effect, or may yet.
};

struct Answer {
  uint64_t call = 0;
  Outcome outcome{};
  Data result;  // With kDone.
};

struct Output {
  std::vector<Message> messages;  // At most one for each server.
  std::vector<Job> jobs;
  std::vector<Answer> answers;
  StreamRequest stream;
  Lookup lookup;  // Unless it has no shards.
  std::vector<InterimCall> interim_calls;
  std::vector<Nomination> nominations;
  std::vector<Notice> notices;  // One whenever a shard's trouble begins, changes or ends.
  Instant next_step = kNever;   // If no input comes first.
};

}  // namespace tenure::replica
