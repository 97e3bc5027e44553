#pragma once

#include <absl/container/btree_map.h>

#include "pod/core/context.h"
#include "pod/core/watch_messages.h"

namespace tenure::pod {

// What answers to watches have shown of groups that do not keep this process's time. Clients are
// told, so that they neither call a table stale that a wrong clock holds back, nor take one for
// current that is behind a log which is ahead.
class Lags {
 public:
  explicit Lags(const Context& context) : context_(context) {}

  // Those of the groups that have no clock here keep this process's time.
  void take(const GroupSet& groups, std::span<const LeadersClock> clocks);
  // A leader that is on time by its own cell's clocks cannot know that this cell's are behind.
  void note_settled(const GroupSet& groups, Epoch epoch);
  // For a subscription that arrived at this instant of the monotonic clock.
  std::vector<LeadersClock> clocks_for(const Subscription& subscription, Instant arrived,
                                       const GroupSet& groups) const;

  // These two are as in Readiness.
  std::vector<std::pair<GroupId, Epoch>> ahead() const;
  std::vector<std::pair<GroupId, Duration>> behind() const;

 private:
  struct Lag {
    Duration length{};
    Duration offset{};  // Of the clock that it was measured by.
    Instant lapses;
  };

  void note_ahead(GroupId group, Epoch epoch);
  void note_behind(GroupId group, Duration lag);

  const Context& context_;
  absl::btree_map<GroupId, LeadersClock> clocks_;
  std::map<GroupId, Epoch> ahead_;
  std::map<GroupId, Lag> behind_;
  std::map<GroupId, Instant> skewed_since_;
};

}  // namespace tenure::pod
