#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "client/group_table.h"
#include "tenure.pb.h"

namespace tenure::client {

// One group's values, out of all that a watch has listed: the highest epoch wins. It takes memory
// only for the shards that were listed, so one server's table is small in a pod of any size.
class OwnerTable final : public GroupTable {
 public:
  using Shards = std::vector<uint32_t>;

  // With `primary`, for a watch of that server's shards only.
  explicit OwnerTable(std::optional<int32_t> primary = {}) : primary_(primary) {}
  // For a watch that resumes where that table of all the group's shards has stopped.
  explicit OwnerTable(const GroupTable& earlier);

  // These return the shards of which a tenure has begun, or that `primary` has lost.
  Shards apply(const v1::Settled& settled);
  Shards apply(const v1::Failover& failover);
  // The next Settled lists all shards, and epochs may have been missed before it.
  void restart() { next_is_whole_ = true; }
  // Forgets every tenure, and returns the shards that had one.
  Shards clear() { return end_tenures_said_before(UINT64_MAX); }

  uint64_t settled() const override { return settled_; }
  std::optional<Owner> owner(uint32_t shard) const override;
  void for_each(const VisitOwner& visit) const override;

 private:
  static constexpr int32_t kVacant = -2;  // In place of a primary: no shard has the number.
  struct Entry {
    int32_t primary = -1;
    uint32_t tag = 0;
    uint64_t said = 0;   // The highest epoch in which it was listed.
    uint64_t since = 0;  // 0: it is unknown, or another server's.
  };

  template <typename Message, typename Visit>
  void for_each_entry(const Message& message, Visit visit);
  // Returns whether that is to be told.
  bool begin_tenure(Entry& entry, uint64_t epoch) const;
  Shards end_tenures_said_before(uint64_t epoch);
  Owner owner_by(const Entry& entry) const;

  std::optional<int32_t> primary_;
  absl::flat_hash_map<uint32_t, Entry> entries_;  // By shard.
  uint64_t settled_ = 0;
  uint64_t listed_whole_ = 0;  // Whatever is said of this epoch or an earlier one is no news.
  bool next_is_whole_ = true;
};

}  // namespace tenure::client
