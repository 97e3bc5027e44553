#pragma once

#include <deque>
#include <set>

#include "pod/asking/releases.h"
#include "pod/asking/watches.h"
#include "pod/serving/confirmer.h"
#include "pod/serving/resignations.h"
#include "pod/serving/set_changes.h"

namespace tenure::pod {

// The tenures of a run of the storage daemon in all groups, from one beginning on. Its watch has
// the run's life, so each group begins with tokens that nobody has been told of.
class ServedRun {
 public:
  struct Services {
    SetChanges::Services of_sets;
    Watches& watches;
    Releases& releases;
    Router& router;
    const Routes& routes;
  };

  explicit ServedRun(const Services& services);
  ServedRun(const ServedRun&) = delete;
  ServedRun& operator=(const ServedRun&) = delete;
  ~ServedRun();

  Accepted begin(uint64_t life);
  // `died_at` is as in SetChanges::add.
  void take(ServeRequest request, Instant died_at);

  void begin_step() { effort_in_step_ = 0; }
  // Returns when to call again.
  Instant advance();
  // Adds events while a response has room.
  void tell(ServeEvents& events);

  // Whether some group has ended the tenures of before this beginning.
  bool has_begun() const { return unsettled_ != Epoch(); }
  // The newest epoch of any group, once it has begun.
  Epoch settled() const { return unsettled_ - 1; }
  // Its watch has reached epochs that were given up, so it must begin again.
  bool has_news() const { return !telling_.empty(); }
  bool has_met_loss() const { return has_met_loss_; }
  Unserved unserved() const;  // In unserved.cc.
  // Why the run must stop, if it must.
  const std::optional<Rejection>& failure() const { return failure_; }

 private:
  struct Group {
    Group(const Services& services, const Confirmer::Services& of_confirmer, GroupId id,
          std::function<void()> wake)
        : tenures(services.of_sets.context.layout.candidates()),
          changes(services.of_sets, tenures, std::move(wake)),
          resignations(services.of_sets.context, services.router, id, tenures),
          confirmer(of_confirmer, id, tenures) {}

    Tenures tenures;
    SetChanges changes;
    Resignations resignations;
    Confirmer confirmer;
  };

  void take(GroupId group, ByteView share, Epoch unsettled);
  void take(const ReleaseAsk& ask);
  void for_each_fetched(auto& entries, auto visit);
  Tenures& tenures_of(uint32_t shard) {
    return groups_[context_.layout.group_of_shard(shard).value].tenures;
  }
  // The shard's group, which is given a turn.
  Group& stir_group_of(uint32_t shard) { return stir(context_.layout.group_of_shard(shard)); }
  Group& stir(GroupId group);
  Instant confirm();

  const Services& services_;
  const Context& context_ = services_.of_sets.context;
  const CallId watch_ = services_.of_sets.call_ids.next();
  MemberRuns member_runs_{context_, services_.of_sets.membership};
  Instant next_confirmation_ = kLongAgo;
  size_t first_to_confirm_ = 0;  // The groups take turns.
  std::deque<Group> groups_;
  std::set<GroupId> changing_;  // These may have changes to send,
  std::set<GroupId> telling_;   // and these news to tell.
  GroupId next_to_tell_;        // So that no group's news waits for ever behind another's.
  size_t effort_in_step_ = 0;
  Epoch unsettled_;
  bool takes_shards_over_ = false;
  bool has_met_loss_ = false;
  std::optional<Rejection> failure_;
};

}  // namespace tenure::pod
