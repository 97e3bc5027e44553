#pragma once

#include "pod/asking/asker.h"
#include "pod/asking/orders.h"
#include "pod/asking/rejection.h"

namespace tenure::pod {

// Clients' watches. Each asks for every group's next epoch, and asks again only when the watcher
// has taken the answer. So a slow watcher costs no leader anything, and a new leader carries on
// where the old one stopped, with no gap and no repeat.
//
// A watch asks the leaders. But in a large pod, one that follows a single primary orders its epochs
// from an exchange, since every server may have such a watch.
class Watches {
 public:
  Watches(Context& context, Asker& asker, Orders& orders)
      : context_(context), asker_(asker), orders_(orders) {}

  Accepted begin(CallId id, const WatchCall& call, WatchSink sink);
  void resume(CallId id);
  void cancel(CallId id);
  // Hands watchers what has arrived in this step.
  void deliver();

 private:
  // Each of its groups is idle, in a query or in an order.
  struct Watch {
    WatchSink sink;
    std::optional<int32_t> primary;
    bool fold = false;
    std::map<Topic, GroupSet> idle;  // By what they need next.
    std::map<GroupId, QueryId> queries;
    std::map<Topic, OrderId> orders;
    std::vector<Settled> arrived;
    std::optional<std::pair<GroupId, Epoch>> lost;
    bool paused = false;
  };

  void ask(CallId id, Watch& watch);
  bool is_for_exchange(const Watch& watch, Topic topic) const;
  void ask_leader(CallId id, Watch& watch, GroupId group, Topic topic);
  bool take(CallId id, GroupId group, Topic topic, Reply& reply);
  void take(CallId id, Topic topic, const Delivery& delivery);
  void note_news(CallId id);

  Context& context_;
  Asker& asker_;
  Orders& orders_;
  std::map<CallId, Watch> watches_;
  std::vector<CallId> with_news_;
};

}  // namespace tenure::pod
