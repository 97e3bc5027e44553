#include "lab/bench/check/checker.h"

#include "base/check.h"

namespace tenure::bench {

using pod::Outcome;
using Claim = GroupChecker::Claim;

Checker::Checker(const Geometry& geometry, Share share)
    : geometry_(geometry),
      share_(share),
      exemptions_(geometry),
      groups_(geometry.groups),
      tables_(geometry.groups) {
  for (uint32_t id = 0; id < geometry.groups; ++id) {
    if (!share.has(id)) continue;
    groups_[id] =
        std::make_unique<GroupChecker>(geometry, GroupId(id), exemptions_, spill_, violations_);
    tables_[id] = std::make_unique<TableChecker>(geometry, groups_[id]->history(), violations_);
  }
}

void Checker::on_event(const Event& event) {
  std::visit([&](const auto& what) { on(what, event.at); }, event.what);
}

void Checker::finish() {
  for (const auto& group : groups_) {
    if (group) group->finish();
  }
}

template <typename Visit>
void Checker::for_own(std::span<const uint32_t> shards, Visit visit) {
  const uint32_t groups = geometry_.groups;
  for (size_t i = 0; i < shards.size(); ++i) {
    if (const auto& group = groups_[shards[i] % groups]) visit(i, *group, shards[i] / groups);
  }
}

bool Checker::fits(const pod::Answers& answers, size_t entries) {
  if (answers.outcomes.size() == entries && answers.epochs.size() == entries &&
      answers.primaries.size() == entries && answers.tags.size() == entries) {
    return true;
  }
  // Every share sees it, and one counts it.
  if (share_.has(0)) violations_.add(Rule::kForm, "an answer does not have {} entries", entries);
  return false;
}

void Checker::on(const Proposing& event, Instant at) {
  const pod::ProposeCall& call = *event.call;
  for_own(call.shards, [&](size_t i, GroupChecker& group, uint32_t index) {
    group.on_offer(call.epoch, index, {call.primaries[i], call.tags[i]}, call.at_once, at);
  });
}

void Checker::on(const ProposeEnded& event, Instant at) {
  const pod::ProposeCall& call = *event.call;
  if (!event.answers || !fits(*event.answers, call.shards.size())) return;
  const pod::Answers& answers = *event.answers;
  for_own(call.shards, [&](size_t i, GroupChecker& group, uint32_t index) {
    ++entries_checked_;
    const Outcome outcome = answers.outcomes[i];
    if (outcome == Outcome::kDecided && answers.epochs[i] == call.epoch.value) {
      group.on_decision(call.epoch, index, {answers.primaries[i], answers.tags[i]}, Claim::kDecided,
                        at);
    } else if (outcome == Outcome::kRefused) {
      group.on_refusal(call.epoch, index, {call.primaries[i], call.tags[i]});
    } else if (outcome != Outcome::kUnavailable) {
      violations_.add(Rule::kForm, "a proposal for shard {} epoch {} got outcome {}, epoch {}",
                      call.shards[i], call.epoch, static_cast<int>(outcome), answers.epochs[i]);
    }
  });
}

void Checker::on(const Reading& event, Instant) {
  const pod::ReadCall& call = *event.call;
  std::vector<Floor>& floors = floors_[&call];
  for_own(call.shards, [&](size_t, GroupChecker& group, uint32_t index) {
    const bool decided = call.epoch != Epoch(0) && group.known_decided(call.epoch, index);
    floors.push_back({group.known_settled(index), group.known_in_force(index), decided});
  });
}

void Checker::on(const ReadEnded& event, Instant at) {
  const pod::ReadCall& call = *event.call;
  const auto floors = floors_.extract(&call);
  TENURE_CHECK(!floors.empty());
  if (!event.answers || !fits(*event.answers, call.shards.size())) return;
  const pod::Answers& answers = *event.answers;
  const bool newest = call.epoch == Epoch(0);
  const Claim claim = !newest ? Claim::kRead : call.early ? Claim::kInForce : Claim::kSettled;
  auto next_floor = floors.mapped().begin();

  for_own(call.shards, [&](size_t i, GroupChecker& group, uint32_t index) {
    ++entries_checked_;
    const Outcome outcome = answers.outcomes[i];
    const Epoch epoch(answers.epochs[i]);
    const Floor floor = *next_floor++;
    if (outcome == Outcome::kDecided && (newest ? epoch > Epoch(0) : epoch == call.epoch)) {
      if (newest) check_newest(call, call.shards[i], epoch, floor);
      group.on_decision(epoch, index, {answers.primaries[i], answers.tags[i]}, claim, at);
    } else if (outcome == Outcome::kUndecided) {
      if (newest ? floor.in_force > Epoch(0) : floor.decided) {
        violations_.add(Rule::kFreshness,
                        "shard {} epoch {} read UNDECIDED, after epoch {} was told", call.shards[i],
                        call.epoch, std::max(call.epoch, floor.in_force));
      }
    } else if (outcome != Outcome::kUnavailable) {
      violations_.add(Rule::kForm, "a read of shard {} epoch {} got outcome {}, epoch {}",
                      call.shards[i], call.epoch, static_cast<int>(outcome), epoch);
    }
  });
}

void Checker::check_newest(const pod::ReadCall& call, uint32_t shard, Epoch newest,
                           const Floor& floor) {
  if (const Epoch told = call.early ? floor.in_force : floor.settled; newest < told) {
    violations_.add(Rule::kFreshness, "shard {} read epoch {} as newest, after epoch {} was told",
                    shard, newest, told);
  } else if (newest < floor.in_force) {
    groups_[shard % geometry_.groups]->demand_failover(floor.in_force, shard / geometry_.groups,
                                                       Rule::kFreshness);
  }
}

void Checker::on(const Watched& event, Instant at) {
  const pod::Settled& settled = event.settled;
  if (!share_.has(settled.group.value)) return;
  if (!well_formed(settled, geometry_)) {
    return violations_.add(Rule::kForm, "watcher {} got a malformed epoch {} of group {}",
                           event.watcher, settled.epoch, settled.group);
  }
  entries_checked_ += settled.shards.size();
  groups_[settled.group.value]->on_watched(event.watcher, settled, at);
  entries_checked_ += tables_[settled.group.value]->catch_up();
}

void Checker::on(const TableChange& event, Instant) {
  if (!share_.has(event.group.value)) return;
  if (!well_formed(event, geometry_)) {
    return violations_.add(Rule::kForm,
                           "in epoch {} of group {} the table lost a shard, or made one up",
                           event.settled, event.group);
  }
  tables_[event.group.value]->take(event);
  entries_checked_ += tables_[event.group.value]->catch_up();
}

void Checker::on(const FailedOver& event, Instant at) {
  const Failover& failover = event.failover;
  if (!share_.has(failover.group.value)) return;
  if (!well_formed(failover, geometry_)) {
    return violations_.add(Rule::kForm, "watcher {} got a malformed failover of group {}",
                           event.watcher, failover.group);
  }
  entries_checked_ += failover.shards.size();
  groups_[failover.group.value]->on_failover(failover, at);
}

void Checker::on(const Conditions& event, Instant at) {
  exemptions_.on_conditions(event, at);
  for (const auto& group : groups_) {
    if (group) group->on_conditions(event, at);
  }
}

void Checker::on(const Resharding& event, Instant) {
  for (const auto& group : groups_) {
    if (group) group->on_resharding(event);
  }
}

}  // namespace tenure::bench
