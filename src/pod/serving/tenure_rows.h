#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>

#include "base/prefetch.h"
#include "pod/calls.h"
#include "pod/serving/service_counts.h"

namespace tenure::pod {

// What a process knows of one shard that its storage daemon holds, or has just lost. A change of
// the set reads and writes only the first two cache lines.
struct alignas(64) Tenure {
  static constexpr uint64_t kNoRequest = 0;

  Epoch since;  // The token, or if the shard is not held, the epoch that took it.
  Epoch told;   // The token that the daemon has, or 0.
  uint32_t shard = 0;
  uint32_t row = 0;
  Service service = Service::kServed;
  bool is_held = false;
  bool needs_no_takeover = false;  // It has had none, and `checked_in` rests on the pod's word.
  bool has_fenced = false;  // The daemon has taken it over, or the shard has had no other tenure.
  bool is_in_first_run = false;  // It began so, and no earlier run can have had the shard.
  bool has_new_skip = false;
  bool is_drop_refused = false;  // That is why it was skipped.
  bool has_new_set = false;
  bool is_untold = false;        // It is in the queue of those that have news.
  bool has_drawn_homes = false;  // The homes are known to be those that were drawn for the shard.
  CandidatesAnswer set;
  uint64_t began_on = 0;  // The version of the pod map. All that the daemon knows is younger.
  // No OutOfSync of an earlier request applies to the set. It is the request that took the shard
  // over or last changed its set, or else the first to come after the set gained a server.
  uint64_t checked_in = kNoRequest;
  uint64_t taken_over_in = kNoRequest;  // Unless a change has done that.
  uint64_t skipped_by = kNoRequest;     // The last OutOfSync that has left the set alone.
  Instant gained_at;
  Instant served_at;  // When the daemon sent the request that has taken it over.

  bool is_known_to_daemon() const { return is_held && told == since; }
};

// One group's tenures, found by their shards or by the servers in their sets. A row never moves, so
// the table can grow in the middle of a failover.
class TenureRows {
 public:
  bool empty() const { return rows_of_shards_.empty(); }
  size_t size() const { return rows_of_shards_.size(); }
  void reserve(size_t shards) { rows_of_shards_.reserve(shards); }

  // A large server's rows are not in the processor's cache. So whoever has many shards to look up
  // calls prefetch() for several, then find() and prefetch_row() for each, and only then reads.
  void prefetch(uint32_t shard) const { tenure::prefetch(rows_of_shards_, shard); }
  void prefetch_row(const Tenure* tenure) const;

  // Null if the shard has no row.
  Tenure* find(uint32_t shard) const {
    const auto found = rows_of_shards_.find(shard);
    return found == rows_of_shards_.end() ? nullptr : &at(found->second);
  }
  Tenure& find_or_add(uint32_t shard);
  // Its set must be empty. The row keeps its `is_untold`, also when another shard gets it.
  void erase(const Tenure& tenure);

  // The only way in which a set's servers may change.
  void put_servers(Tenure& tenure, std::span<const ServerId> servers);
  bool has_copies() const { return all_copies_ > 0; }
  bool has_copy_on(ServerId server) const {
    return server.value < copies_.size() && copies_[server.value] > 0;
  }
  // The first tenure that passes the test, or null. It may also be asked about free rows.
  const Tenure* find_if(auto passes) const {
    for (uint32_t row = 0; row < summaries_.size(); ++row) {
      if (passes(at(row))) return &at(row);
    }
    return nullptr;
  }
  // The same among those whose sets have that server.
  const Tenure* find_copy_on(ServerId server, auto passes) const {
    if (!has_copy_on(server)) return nullptr;
    for (uint32_t row = 0; row < summaries_.size(); ++row) {
      if ((summaries_[row] & bit_of(server)) == 0) continue;
      if (std::ranges::count(at(row).set.servers, server) > 0 && passes(at(row))) return &at(row);
    }
    return nullptr;
  }

 private:
  static constexpr uint32_t kRowsInBlock = 32;

  static uint64_t bit_of(ServerId server) { return uint64_t{1} << server.value % 64; }
  Tenure& at(uint32_t row) const { return (*blocks_[row / kRowsInBlock])[row % kRowsInBlock]; }

  // Its order is random, so nothing may go by that.
  absl::flat_hash_map<uint32_t, uint32_t> rows_of_shards_;
  std::vector<std::unique_ptr<std::array<Tenure, kRowsInBlock>>> blocks_;
  std::vector<uint32_t> free_rows_;
  std::vector<uint64_t> summaries_;  // By row, the bits of its set's servers.
  std::vector<uint32_t> copies_;     // By server, how often the sets name it.
  size_t all_copies_ = 0;
};

inline void TenureRows::prefetch_row(const Tenure* tenure) const {
  if (!tenure) return;
  for (size_t line = 0; line < sizeof *tenure; line += alignof(Tenure))
    tenure::prefetch(reinterpret_cast<const char*>(tenure) + line);
}

}  // namespace tenure::pod
