#pragma once

#include "pod/asker.h"
#include "pod/rejection.h"

namespace tenure::pod {

// Clients' watches. Each asks every group's leader for the next epoch, and asks again only when the
// watcher has taken the answer. So a slow watcher costs no leader anything, and a new leader
// carries on where the old one stopped, with no gap and no repeat.
class Watches {
 public:
  Watches(Context& context, Asker& asker) : context_(context), asker_(asker) {}

  Accepted begin(CallId id, const WatchCall& call, WatchSink sink);
  void resume(CallId id);
  void cancel(CallId id);
  // Hands watchers what has arrived in this step.
  void deliver();

 private:
  struct Stream {
    WatchQuestion next;
    std::optional<QueryId> query;
  };
  struct Watch {
    WatchSink sink;
    std::map<GroupId, Stream> streams;
    std::vector<Settled> arrived;
    std::vector<GroupId> idle;
    std::optional<GroupId> lost;
    bool paused = false;
  };

  void ask(CallId id, Watch& watch);
  bool take(CallId id, GroupId group, Reply& reply);

  Context& context_;
  Asker& asker_;
  std::map<CallId, Watch> watches_;
  std::vector<CallId> with_news_;
};

}  // namespace tenure::pod
