#pragma once

#include <absl/container/btree_map.h>

#include "ownership/candidate_store.h"
#include "ownership/records.h"

namespace tenure::ownership {

class Table;

// The servers that have resigned each of a group's shards. A resignation counts until the shard's
// set changes, the server's daemon begins a new run, or the shard's resignations lapse.
class Resigners {
 public:
  using Stored = std::vector<Resignation>;  // Rising.

  // So that a checkpoint always fits in one write. Further resignations are not remembered.
  static constexpr size_t kMost = 1 << 16;

  ServerList of(uint32_t index, const CandidateStore& sets) const;
  bool empty() const { return versions_.empty(); }

  // These two return how many entries they have looked at, beside those that the record names.
  // The table must not have applied the moves yet. `resigned` are some of their indexes, rising.
  size_t take(std::span<const Assignment> moves, std::span<const uint32_t> resigned,
              const Table& table);
  size_t end_runs(std::span<const ServerId> rising_servers);

  Stored stored(const CandidateStore& sets) const;
  void restore(const Stored& stored, const CandidateStore& sets);

 private:
  // The version of the set under which each was made. Those of earlier versions no longer count.
  absl::btree_map<Resignation, uint64_t> versions_;
};

// Whether the shard's resignations lapse if its primary resigns it to this server. A shard that any
// server may hold is tried on no more servers than a set can have.
inline bool would_lapse(const ServerList& resigners, ServerId taker) {
  return std::ranges::count(resigners, taker) > 0 || resigners.size() + 1 >= kMaxCandidates;
}

}  // namespace tenure::ownership
