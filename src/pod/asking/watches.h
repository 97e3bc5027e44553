#pragma once

#include <set>

#include "pod/asking/feeds.h"
#include "pod/asking/horizon.h"
#include "pod/asking/rejection.h"
#include "pod/asking/watch_batch.h"
#include "pod/core/daemon_runs.h"

namespace tenure::pod {

// Clients' watches, of values or of records. Each wants one topic of every group, and wants the
// next only when the watcher has room for it. So a slow watcher costs no leader anything, and a new
// leader carries on where the old one stopped, with no gap and no repeat. Watches take turns, as
// many in a step as keep it short.
//
// First listings get only the time that is left. Otherwise a crowd that begins would make running
// watches late, and their clients would join it at another server.
//
// A watch with a life is of the program that acts as this server. A new run ends the watches of
// the last, and only then asks how far anyone can have been told. So they share no token. The
// seal with which it begins ends the last run's tenures.
class Watches {
 public:
  Watches(const Context& context, Router& router, Feeds& feeds, DaemonRuns& runs)
      : context_(context), feeds_(feeds), horizon_(context, router), runs_(runs) {}

  Accepted begin(CallId id, const WatchCall& call, WatchSink sink);
  Accepted begin(CallId id, const FollowCall& call, WatchSink sink);
  void resume(CallId id);
  void cancel(CallId id);
  // Says that the run has watched through that epoch, though its next watch will begin anew.
  void meet_again(uint64_t life, Epoch last) {
    runs_.meet_again({DaemonRun::Call::kWatch, life}, last.value);
  }
  // Ends the present run's watches if another run's KeepAlive has replaced it.
  void end_run_if_replaced();
  // Only the present run may change this server's sets. A replaced run's entries are
  // given an epoch that is in no tenure, so that each leader answers them kDeposed.
  Accepted admit_change(SetCandidatesCall& call) const;

  void begin_step() { effort_in_step_ = 0; }
  // Hands watchers what has arrived. Returns when to call again.
  Instant deliver();
  // Each watch has a backlog of its own, but thousands of those together would fill the machine.
  bool are_sinks_behind() const;
  const DaemonRuns& runs() const { return runs_; }

 private:
  // Each of its groups is far, idle or wanted by the reader.
  struct Watch {
    WatchSink sink;
    WatchBatch::Form form;
    bool has_life = false;
    size_t topics = 0;       // With which it began.
    GroupSet unanswered;     // These are still at the topics that the caller named.
    GroupSet unlisted;       // These have yet to be listed whole.
    GroupSet awaits_untold;  // See begin_after_restart().
    Needs far;               // It is to begin with these, once they are near.
    Epoch first_far;
    Needs idle;
    std::unique_ptr<Feeds::Reader> reader;
    bool paused = false;
    bool queued = false;
  };

  // `first_topic` is given each place in `groups`.
  Accepted admit(Watch& watch, const std::vector<GroupId>& groups,
                 const std::function<Topic(size_t)>& first_topic) const;
  void start(CallId id, Watch watch);
  Accepted admit_run(const WatchCall& call, Needs& first);
  void begin_after_restart(Watch& watch) const;
  bool is_own(const Watch& watch) const;
  void end_last_run();
  void follow_horizon();
  void take_near(CallId id, Watch& watch);
  void wake(CallId id);
  void take_turn(CallId id, Watch& watch);
  void follow(CallId id, Watch& watch);
  Feeds::Key key_for(const Watch& watch, Topic topic);
  bool has_own_channel(int32_t primary);

  const Context& context_;
  const Instant started_at_ = context_.now();
  Feeds& feeds_;
  Horizon horizon_;
  DaemonRuns& runs_;
  std::map<CallId, Watch> watches_;
  std::set<std::pair<Epoch, CallId>> far_;  // Each by the first of its far epochs.
  std::set<CallId> resting_;                // They ask for more tables only after a pause.
  Instant rest_ends_ = kNever;
  // Other servers whose shares are asked for by themselves, with the epoch in which each last was.
  std::map<int32_t, Epoch> filters_;
  size_t topics_ = 0;
  std::deque<CallId> turns_;
  std::deque<CallId> first_turns_;  // Of onlookers that have yet to be sent some first listing.
  size_t effort_in_step_ = 0;
  std::optional<uint64_t> life_;  // Of the run that has watches here.
  GroupSet begun_by_run_;         // By that one.
  GroupSet past_restart_;  // Their newest epochs are no tokens from before this process started.
};

}  // namespace tenure::pod
