#pragma once

#include <optional>
#include <vector>

#include "client/owner.h"
#include "tenure.pb.h"

namespace tenure::client {

// Each shard's current value, out of all that one watch has said: the highest epoch wins. No I/O.
class OwnerTable {
 public:
  using Shards = std::vector<uint32_t>;

  // With `primary`, for a watch of that server's shards only.
  OwnerTable(uint32_t groups, std::optional<int32_t> primary)
      : groups_(groups), primary_(primary) {}

  // These return the shards of which a tenure has begun, or that `primary` has lost.
  Shards apply(const v1::Settled& settled);
  Shards apply(const v1::Failover& failover);
  // Each group's next Settled lists all its shards, and epochs may have been missed before it.
  void restart();
  // Forgets every tenure, and returns the shards that had one.
  Shards clear();

  // Empty if nothing is known of it, or if it is not `primary`'s.
  std::optional<Owner> owner(uint32_t shard) const;
  uint32_t groups() const { return groups_.size(); }
  // 0: none yet.
  uint64_t settled(uint32_t group) const { return groups_[group].settled; }

 private:
  struct Entry {
    int32_t primary = -1;
    uint32_t tag = 0;
    uint64_t said = 0;   // The highest epoch in which it was listed.
    uint64_t since = 0;  // 0: it is unknown, or another server's.
  };
  struct Group {
    uint64_t settled = 0;
    uint64_t listed_whole = 0;  // Whatever is said of this epoch or an earlier one is no news.
    bool next_is_whole = true;
  };

  template <typename Message, typename Visit>
  void for_each_entry(const Message& message, Visit visit);
  // Returns whether that is to be told.
  bool begin_tenure(Entry& entry, uint64_t epoch) const;

  std::vector<Entry> entries_;  // By shard.
  std::vector<Group> groups_;
  std::optional<int32_t> primary_;
};

}  // namespace tenure::client
