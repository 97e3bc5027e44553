#pragma once

#include <set>

#include "pod/asking/feeds.h"
#include "pod/asking/horizon.h"
#include "pod/asking/rejection.h"
#include "pod/core/daemon_runs.h"

namespace tenure::pod {

// Clients' watches. Each wants every group's next epoch, and wants another only when the watcher
// has taken that one. So a slow watcher costs no leader anything, and a new leader carries on
// where the old one stopped, with no gap and no repeat. Watches take turns, as many in a step as
// leave the beats on time. Failovers come while an epoch is awaited, in the same way.
//
// Their feeds come from the leaders. But in a large pod those of a single primary come from a
// fan-out cache, since every server may have such a watch.
//
// A watch with a life is of the program that acts as this server. A new run ends the watches of
// the last, and only then asks how far anyone can have been told. So they share no token. The
// seal with which it begins ends the last run's tenures.
class Watches {
 public:
  Watches(const Context& context, Router& router, Subscriptions& subscriptions, DaemonRuns& runs)
      : context_(context),
        feeds_(context, router, subscriptions),
        horizon_(context, router),
        runs_(runs) {}

  Accepted begin(CallId id, const WatchCall& call, WatchSink sink);
  void resume(CallId id);
  void cancel(CallId id);
  // Ends the present run's watches if another run's KeepAlive has replaced it.
  void end_run_if_replaced();
  // Only the present run may change this server's sets. A replaced run's entries are
  // given an epoch that is in no tenure, so that each leader answers them kDeposed.
  Accepted admit_change(SetCandidatesCall& call) const;

  void begin_step() { effort_in_step_ = 0; }
  // Hands watchers what has arrived. Returns when to call again.
  Instant deliver();
  auto ahead() const { return feeds_.ahead(); }
  auto behind() const { return feeds_.behind(); }

 private:
  struct Cursor {
    Feeds::Held feed;
    GroupSet groups;
    FailoverCursor failovers;
  };
  // Each of its groups is far, idle or at a cursor.
  struct Watch {
    WatchSink sink;
    std::optional<int32_t> primary;
    bool fold = false;
    bool early = false;
    bool has_life = false;
    bool skips = false;
    size_t topics = 0;       // With which it began.
    GroupSet awaits_untold;  // See begin_after_restart().
    Needs far;               // It is to begin with these, once they are near.
    Needs idle;
    std::map<Feed::Key, Cursor> cursors;
    bool paused = false;
    bool queued = false;
  };

  struct Filter {
    size_t watches = 0;
    Epoch dropped_in;  // By the last of them.
  };

  Accepted admit_run(const WatchCall& call, Needs& first);
  void begin_after_restart(Watch& watch) const;
  bool is_own(const Watch& watch) const;
  bool is_large() const;
  void end_last_run();
  void follow_horizon();
  void take_near(CallId id, Watch& watch);
  void wake(CallId id);
  bool are_sinks_behind() const;
  void take_turn(CallId id, Watch& watch);
  void follow(CallId id, Watch& watch);
  Feed::Key key_for(const Watch& watch, Topic topic, const GroupSet& groups) const;

  const Context& context_;
  const Instant started_at_ = context_.now();
  Feeds feeds_;
  Horizon horizon_;
  DaemonRuns& runs_;
  std::map<CallId, Watch> watches_;
  std::set<std::pair<Epoch, CallId>> far_;  // Each by the first of its far epochs.
  // A filter counts for as long as leaders may hold requests that have it.
  std::map<std::optional<int32_t>, Filter> filters_;
  size_t topics_ = 0;
  std::deque<CallId> turns_;
  size_t effort_in_step_ = 0;
  std::optional<uint64_t> life_;  // Of the run that has watches here.
  GroupSet begun_by_run_;         // By that one.
  GroupSet past_restart_;  // Their newest epochs are no tokens from before this process started.
};

}  // namespace tenure::pod
