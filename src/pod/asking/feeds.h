#pragma once

#include <array>
#include <deque>

#include "pod/asking/feed.h"
#include "pod/asking/router.h"
#include "pod/asking/subscriptions.h"

namespace tenure::pod {

// Fills the feeds that the watches of one process read. However many watches want a topic of a
// group, it is fetched once and kept for a moment (journal/shared-watches.md).
//
// Coming epochs cost a leader one answer each. All else could be asked for without end, so it is
// rationed: a process has only a few such requests open for each group, and the rest queue here.
// A leader works on a request though its watch be cancelled, so neither bound ends with the watch.
class Feeds {
 public:
  // A feed, and what is being fetched for it. That stops when the last holder lets go.
  class Source;
  using Held = std::shared_ptr<Source>;

  Feeds(const Context& context, Router& router, Subscriptions& subscriptions);

  Held open(const Feed::Key& key);
  static Feed& feed_of(const Held& held);
  // Returns for how many of them it has had to queue or ask a request.
  size_t want(const Held& held, const GroupSet& groups);
  // The watches whose feeds have had news.
  std::vector<CallId> take_woken();
  // Forgets what is old, and queues again what was refused. Returns when to call again.
  Instant advance();
  // Asks for what has queued, as far as the rations allow.
  void ask_queued();
  // These two are as in Readiness.
  std::vector<std::pair<GroupId, Epoch>> ahead() const;
  std::vector<std::pair<GroupId, Duration>> behind() const;
  // The newest epoch that has ticked, or that one of them is known to have settled.
  Epoch newest_among(const GroupSet& groups) const;

 private:
  using Weak = std::weak_ptr<Source>;
  struct Ration {
    size_t open = 0;
    std::deque<Weak> queue;
  };
  struct Lag {
    Duration length{};
    Duration offset{};  // Of the clock that it was measured by.
    Instant lapses;
  };
  struct Kept {
    Held held;
    GroupSet groups;
    size_t entries = 0;
    Instant until;
  };

  bool is_coming(Topic topic) const;
  Instant tick_of(Topic topic) const;
  Ration& ration_for(Topic topic, GroupId group);
  void give_back(Topic topic, GroupId group);
  void enqueue(const Held& held, GroupId group);
  void ask_leader(Source& source, GroupId group, bool rationed);
  bool take(Source& source, GroupId group, Reply& reply);
  void end_query(Source& source, GroupId group);
  void keep(Source& source, const GroupSet& groups, size_t entries);
  void note_ahead(GroupId group, Epoch epoch);
  void note_lags(const Delivery& delivery);
  void note_lag(GroupId group, Duration lag);
  void note_behind(GroupId group, Duration lag);
  void forget_old();

  const Context& context_;
  Router& router_;
  Subscriptions& subscriptions_;
  std::map<Feed::Key, Weak> shared_;
  // By group. A watch that begins at the newest epoch does not wait for those that catch up.
  std::vector<std::array<Ration, 2>> rations_;
  GroupSet may_ask_;  // Those whose ration may have both room and a queue.
  std::multimap<Instant, std::pair<Weak, GroupId>> refused_;  // By when to ask again.
  std::map<GroupId, Epoch> ahead_;
  std::map<GroupId, Lag> behind_;
  std::map<GroupId, Instant> skewed_since_;
  std::vector<CallId> woken_;
  std::map<Feed::Key, Held> coming_;
  size_t entries_kept_ = 0;
  std::deque<Kept> kept_;  // The oldest first.
};

}  // namespace tenure::pod
