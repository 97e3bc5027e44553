#pragma once

#include <array>

#include "replica/output.h"

namespace tenure::sim {

// A shard's data is a few lists. A write appends its own number to one of them, and both a write
// and a read return that whole list, so every answer shows the full order of the writes before it.
inline constexpr uint32_t kListsInShard = 2;
using WriteList = std::vector<uint64_t>;

struct ListCall {
  uint32_t list = 0;
  uint64_t write = 0;  // 0 in a read.
  TENURE_FIELDS(list, write)
};

// One server's copy of one shard, kept as the replica library asks of its user.
struct StoredCopy {
  struct Done {
    replica::Data result;
    bool is_last = true;
  };

  replica::Stamp stamp;
  std::array<WriteList, kListsInShard> lists;
  std::array<WriteList, kListsInShard> filling;

  Done do_job(const replica::Job& job, bool fills_in_pieces);
  // The power fails in the middle of the job.
  void tear(const replica::Job& job, bool keeps_stamp);
};

bool begins_with(const WriteList& list, const WriteList& start);

}  // namespace tenure::sim
