// What a page of tenures says to one server. Its shares lie as in a page of shares, and each is an
// encoded vector of these, in the order of the log.
#pragma once

#include "pod/calls.h"

namespace tenure::pod {

struct TenureNews {
  // The set is the one that the leader had when it answered. That was after the tenure had begun,
  // so no earlier primary can change it any more.
  struct Gain {
    uint32_t shard = 0;
    bool is_renewed = false;  // It begins a tenure even if the server held the shard before.
    CandidatesAnswer set;
    // The server has been a candidate from the start, and its daemon has never restarted. So its
    // copy has every acknowledged write, and the daemon may drop others without a takeover.
    bool is_own_copy_whole = false;
    TENURE_FIELDS(shard, is_renewed, set, is_own_copy_whole)
  };
  struct Set {
    uint32_t shard = 0;
    Epoch began;  // Of the tenure in which the shard has it.
    CandidatesAnswer set;
    TENURE_FIELDS(shard, began, set)
  };

  Epoch epoch;
  std::vector<Gain> gained;    // The server holds each of these in this epoch.
  std::vector<uint32_t> lost;  // Each has another primary in it, or none.
  std::vector<Set> sets;       // Somebody has changed these, perhaps an operator.
  // The log misses runs that end between two seals, so `is_own_copy_whole` counts only if the
  // server's process has met no other run either. This incarnation of it would have. 0: none.
  uint32_t witness = 0;
  TENURE_FIELDS(witness, epoch, gained, lost, sets)
};

}  // namespace tenure::pod
