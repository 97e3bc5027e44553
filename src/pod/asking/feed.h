#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>

#include "pod/core/failover_cache.h"
#include "pod/core/messages.h"
#include "pod/layout.h"

namespace tenure::pod {

// The groups of a watch, by what each needs next.
using Needs = std::map<Topic, GroupSet>;

// What has arrived of one topic, for all the watches of this process that want it. A settled epoch
// never changes, so they share it, and it is sorted by primary at most once.
class Feed {
 public:
  struct Key {
    Topic topic;
    std::optional<int32_t> primary;  // Empty: every shard, which serves any filter too.
    bool from_fanout_cache = false;  // Otherwise from the leaders.
    friend auto operator<=>(const Key&, const Key&) = default;
  };
  // One watch's turn.
  struct Reading {
    std::optional<int32_t> primary;
    bool fold = false;
    bool skips = false;
    Needs& next;
    size_t& effort;  // Grows by about one for each entry that is handled.
    SharedEpochs epochs;
    SharedFailovers failovers;
  };

  Feed(Key key, uint32_t groups) : key(key), failovers(groups) {}

  // These return the number of entries that it now keeps for them.
  size_t add(GroupId group, std::vector<Settled> epochs);
  size_t add(const Layout& layout, Delivery& delivery);
  void add_newest(GroupId group, Epoch epoch);
  void add_lost(GroupId group);
  void forget(const GroupSet& groups);

  const GroupSet& known() const { return known_; }
  const GroupSet& lost() const { return lost_; }
  // Hands out those of these groups that are known and not lost, until the effort has reached
  // `most_effort`. Returns which.
  GroupSet read(const GroupSet& groups, Reading& reading, size_t most_effort);
  // Likewise their failovers from the cursor on, which it moves.
  void read_failovers(const GroupSet& groups, FailoverCursor& cursor, Reading& reading,
                      size_t most_effort);

  const Key key;
  FailoverCache failovers;
  absl::btree_set<CallId> waiting;  // For the next news.

 private:
  struct Listing {
    SharedSettled all;
    std::optional<absl::flat_hash_map<int32_t, SharedSettled>> by_primary;
  };

  // Null if there is nothing to list.
  SharedSettled listed_for(Listing& listing, Reading& reading) const;
  void add_unchanged(const GroupSet& groups, Reading& reading) const;

  GroupSet known_;
  GroupSet lost_;
  // The topic's epoch and any that follow. A known group that is not here has nothing to list.
  std::map<GroupId, std::vector<Listing>> listings_;
  std::map<Epoch, GroupSet> newest_;  // If that is the topic.
};

}  // namespace tenure::pod
