// What a primary's process and a leader say to each other about many tenures at once.
#pragma once

#include "base/time.h"
#include "ownership/copy_count.h"
#include "ownership/out_of_sync.h"

namespace tenure::pod {

// The short form of a ChangeSetsRequest that only drops servers. It is answered with a Ruling:
// kDecided for all of its changes, or kRefused, which says only that the long form must be asked.
struct OutOfSyncRequest {
  ownership::OutOfSync entry;
  ownership::SetsDigest digest;
  TENURE_FIELDS(entry, digest)
};

// From a leader to the process of a primary whose shards it plans to move. It comes again with each
// seal, until they have moved.
struct ReleaseAsk {
  struct Move {
    uint32_t shard = 0;
    Epoch epoch;  // It is about a tenure that began no later.
    ServerId next;
    TENURE_FIELDS(shard, epoch, next)
  };

  Duration within{};  // After that the first of them may move, released or not.
  std::vector<Move> moves;
  TENURE_FIELDS(within, moves)
};

// The primary no longer acts in these tenures. It is answered with a Ruling once all are over.
struct HandOverRequest {
  static constexpr size_t kMostTenures = 1 << 13;

  struct Tenure {
    uint32_t index = 0;
    Epoch token;
    TENURE_FIELDS(index, token)
  };

  ServerId primary;
  std::vector<Tenure> tenures;
  // Nobody has asked for these shards, and the primary does not want them anew. The Ruling then
  // waits only for those that another server can take.
  bool resigns = false;
  TENURE_FIELDS(primary, tenures, resigns)
};

// It takes the place of that primary's last one, and is answered with a Ruling.
struct ConfirmRequest {
  ServerId primary;
  uint32_t incarnation = 0;  // Of its process.
  uint64_t number = 0;       // It rises within one incarnation.
  ownership::Confirmations confirmations;
  TENURE_FIELDS(primary, incarnation, number, confirmations)
};

}  // namespace tenure::pod
