#include "lab/bench/check/checker.h"

#include "base/check.h"

namespace tenure::bench {

using pod::Outcome;

Checker::Checker(const Geometry& geometry, Share share)
    : geometry_(geometry), share_(share), groups_(geometry.groups) {
  for (uint32_t id = 0; id < geometry.groups; ++id) {
    if (!share.has(id)) continue;
    groups_[id] = std::make_unique<GroupChecker>(geometry, GroupId(id), spill_, violations_);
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
      group.on_decision(call.epoch, index, {answers.primaries[i], answers.tags[i]}, false, at);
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
  std::vector<Epoch>& floors = floors_[&call];
  for_own(call.shards, [&](size_t, GroupChecker& group, uint32_t index) {
    const bool decided = call.epoch != Epoch(0) && group.known_decided(call.epoch, index);
    floors.push_back(decided ? call.epoch : group.known_settled(index));
  });
}

void Checker::on(const ReadEnded& event, Instant at) {
  const pod::ReadCall& call = *event.call;
  const auto floors = floors_.extract(&call);
  TENURE_CHECK(!floors.empty());
  if (!event.answers || !fits(*event.answers, call.shards.size())) return;
  const pod::Answers& answers = *event.answers;
  const bool newest = call.epoch == Epoch(0);
  auto next_floor = floors.mapped().begin();

  for_own(call.shards, [&](size_t i, GroupChecker& group, uint32_t index) {
    ++entries_checked_;
    const Outcome outcome = answers.outcomes[i];
    const Epoch epoch(answers.epochs[i]);
    const Epoch floor = *next_floor++;
    if (outcome == Outcome::kDecided && (newest ? epoch > Epoch(0) : epoch == call.epoch)) {
      if (newest && epoch < floor) {
        violations_.add(Rule::kFreshness,
                        "shard {} read epoch {} as newest, after epoch {} was told", call.shards[i],
                        epoch, floor);
      }
      group.on_decision(epoch, index, {answers.primaries[i], answers.tags[i]}, newest, at);
    } else if (outcome == Outcome::kUndecided) {
      if (floor > Epoch(0) && call.epoch <= floor) {
        violations_.add(Rule::kFreshness,
                        "shard {} epoch {} read UNDECIDED, after epoch {} was told", call.shards[i],
                        call.epoch, floor);
      }
    } else if (outcome != Outcome::kUnavailable) {
      violations_.add(Rule::kForm, "a read of shard {} epoch {} got outcome {}, epoch {}",
                      call.shards[i], call.epoch, static_cast<int>(outcome), epoch);
    }
  });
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
}

void Checker::on(const Conditions& event, Instant at) {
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
