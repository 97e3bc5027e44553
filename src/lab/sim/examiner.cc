#include "lab/sim/examiner.h"

#include <algorithm>

#include "lab/sim/narration.h"

namespace tenure::sim {
namespace {

using pod::Outcome;

constexpr int kTimeoutsToRest = 60;
constexpr uint32_t kOldEpochsRead = 4;

}  // namespace

Examiner::Examiner(Pod& pod, Auditor& auditor, Clients& clients,
                   const std::deque<Watcher>& server_watchers)
    : pod_(pod),
      stage_(pod.stage),
      auditor_(auditor),
      clients_(clients),
      watcher_(pod, clients, Watcher::Habits::kDiligent),
      server_watchers_(server_watchers) {}

void Examiner::examine() {
  const Instant began = stage_.now();
  if (!await_rest([this] { return complain(); })) return;
  stage_.note("the pod is at rest");

  for (GroupId group; group.value < stage_.layout.groups(); ++group) read_back(group);
  const pod::Tuning& tuning = stage_.plan.tuning;
  const Instant give_up = stage_.now() + 3 * tuning.patience;
  while (reads_open_ > 0 && stage_.now() < give_up && !stage_.failure()) {
    stage_.scheduler.run_for(tuning.heartbeat / 4);
  }
  if (reads_open_ > 0) stage_.fail("stall", "{} reads got no answer", reads_open_);
  // A proposal for a distant epoch rightly waits for it.
  clients_.check_answered(std::min(
      began,
      stage_.now() - 3 * tuning.patience - stage_.plan.shape.epoch * int{pod::kMaxTicksAhead + 8}));
}

void Examiner::examine_under_cut() {
  // Where rot has not been scrubbed yet, the only sound copy may lie beyond the cut.
  std::vector<GroupId> sound;
  for (GroupId group; group.value < stage_.layout.groups(); ++group) {
    if (auditor_.chronicle(group).can_any_majority_load()) sound.push_back(group);
  }
  // A change of members that is posted before the cut can be noticed may need both of its sides.
  const Instant noticed = stage_.now() + 2 * stage_.plan.tuning.heartbeat;
  const auto is_split = [&](GroupId group) {
    return std::ranges::none_of(pod_.servers(), [&](ServerId process) {
      return auditor_.chronicle(group).can_resume(process);
    });
  };
  std::set<GroupId> split_early;
  await_rest([&] {
    for (const GroupId group : sound) {
      if (stage_.now() <= noticed && is_split(group)) split_early.insert(group);
    }
    for (const GroupId group : sound) {
      if (split_early.contains(group) && is_split(group)) continue;
      if (is_on_time(auditor_.settled(group))) continue;
      return fmt::format("group {} stops under a cut", group);
    }
    return Complaint();
  });
  if (std::ranges::any_of(split_early, is_split)) stage_.count("excused: split by a cut");
}

void Examiner::extend_deadline() {
  deadline_ =
      stage_.now() + stage_.plan.tuning.timeout * kTimeoutsToRest + stage_.plan.shape.epoch * 10;
}

bool Examiner::await_rest(absl::FunctionRef<Complaint()> look) {
  extend_deadline();
  const pod::Tuning& tuning = stage_.plan.tuning;
  // Long enough for the dead to be noticed, and then to lose their shards.
  const Duration rest = 2 * tuning.timeout + 2 * stage_.plan.shape.epoch + pod_.clock_error.ahead +
                        pod_.clock_error.behind;
  Instant quiet_since = stage_.now();
  uint64_t ballots = pod_.ballots;
  Complaint last;
  while (stage_.now() - quiet_since < rest && !stage_.failure()) {
    stage_.scheduler.run_for(tuning.heartbeat);
    Complaint complaint = look();
    if (std::exchange(ballots, pod_.ballots) != ballots && complaint.empty()) {
      complaint = "leadership does not come to rest";
    }
    if (complaint.empty()) continue;
    if (complaint != last) stage_.note("not at rest: {}", complaint);
    if (stage_.now() > deadline_) stage_.fail("stall", "{}", complaint);
    last = std::move(complaint);
    quiet_since = stage_.now();
  }
  return !stage_.failure();
}

Examiner::Complaint Examiner::complain() {
  std::map<GroupId, pod::GroupStatus> led;
  for (const Process& process : pod_.processes) {
    if (!process.running()) continue;
    for (pod::GroupStatus& status : process.node().led_groups()) {
      const auto [known, added] = led.try_emplace(status.id, status);
      if (!added && status.ballot > known->second.ballot) known->second = std::move(status);
    }
  }
  Complaint first;
  for (GroupId group; group.value < stage_.layout.groups(); ++group) {
    const auto found = led.find(group);
    const pod::GroupStatus* status = found == led.end() ? nullptr : &found->second;
    // A group may find a way that the chronicle does not demand. Then it must go all the way.
    const Complaint complaint = status || auditor_.chronicle(group).can_resume()
                                    ? complain_of_resumable(group, status)
                                    : complain_of_refusing(group);
    if (first.empty() && !complaint.empty()) first = fmt::format("group {} {}", group, complaint);
  }
  const Complaint more = more_ ? more_() : Complaint();
  return first.empty() ? more : first;
}

bool Examiner::is_on_time(Epoch settled, Duration detour) const {
  return settled + 1 >= stage_.layout.epoch_at(stage_.wall() - pod_.clock_error.behind - detour);
}

Examiner::Complaint Examiner::complain_of_resumable(GroupId group, const pod::GroupStatus* status) {
  if (!status) return "has no leader";
  // Epochs that an operator wrote off have to pass first.
  if (const Epoch lost = auditor_.lost_through(group); lost >= stage_.epoch()) {
    extend_deadline();
    return "waits for its lost epochs to pass";
  }
  if (!is_on_time(group)) return fmt::format("does not settle on time. {}", status->trouble);
  // These get their news by way of two exchanges.
  const Duration detour = 2 * (stage_.plan.weather.message_delay + stage_.plan.weather.step_delay);
  for (const Watcher& watcher : server_watchers_) {
    if (!watcher.via().running() || is_on_time(watcher.reached(group), detour)) continue;
    // A watch skips nothing, so it must wait for an epoch that only a dead memory has.
    const Epoch reached = watcher.reached(group);
    if (reached != Epoch(0) && auditor_.chronicle(group).awaits_the_dead(reached + 1)) {
      stage_.count("excused: looks at a watcher that awaits the dead");
      continue;
    }
    return fmt::format("is late at the watcher of server {}", watcher.via().id());
  }
  return complain_of_memories(group, *status);
}

Examiner::Complaint Examiner::complain_of_memories(GroupId group,
                                                   const pod::GroupStatus& status) const {
  const Chronicle& chronicle = auditor_.chronicle(group);
  const pod::Tuning& tuning = stage_.plan.tuning;
  const auto is_running = [&](ServerId id) { return pod_.memory(id).running(); };
  const auto cell = stage_.layout.servers_in(stage_.layout.cell_of(group));
  const bool intact = chronicle.is_intact();
  const bool has_spare =
      std::ranges::count_if(cell, is_running) > std::ranges::count_if(status.memories, is_running);

  for (const ServerId id : status.memories) {
    const Memory& memory = pod_.memory(id);
    if (!memory.running()) {
      if (has_spare && tuning.replace_after < 1min) {
        return fmt::format("keeps dead memory {}", id);
      }
    } else if (!chronicle.has_vote(id)) {
      return fmt::format("gives memory {} no vote", id);
    } else if (intact && !std::ranges::count(status.whole, id)) {
      return fmt::format("says that memory {} is not whole", id);
    } else if (intact && (!memory.rotten() || tuning.scrub_pause < 1min) &&
               !chronicle.is_whole(memory)) {
      return fmt::format("takes memory {} for whole, and it is not", id);
    }
  }
  return {};
}

Examiner::Complaint Examiner::complain_of_refusing(GroupId group) {
  ask_status();
  const auto status = std::ranges::find(status_.groups, group, &pod::GroupStatus::id);
  if (status == status_.groups.end() || status->trouble.empty()) {
    return "cannot resume, and does not say why";
  }

  // While memories are missing, the remedy is to bring them back.
  const auto cell = stage_.layout.servers_in(stage_.layout.cell_of(group));
  if (!std::ranges::all_of(cell, [&](ServerId id) { return pod_.memory(id).running(); })) return {};
  if (!status->needs_recovery) return fmt::format("asks for no recovery: {}", status->trouble);
  if (Instant& after = recover_after_[group]; stage_.now() >= after) {
    after = stage_.now() + stage_.plan.tuning.patience;
    pod_.recover(group);
  }
  return "needs recovery";
}

void Examiner::ask_status() {
  if (asked_ && asked_->life() == asked_life_) return;
  asked_ = &pod_.any_process();
  asked_life_ = asked_->life();
  asked_->call([this](pod::Node& node) {
    std::ignore = node.status([this](pod::PodStatus status) {
      status_ = std::move(status);
      asked_ = nullptr;
    });
  });
}

void Examiner::read_back(GroupId group) {
  if (!is_on_time(group)) {
    stage_.count("groups that end refusing");
    return read(group, Epoch(0), Outcome::kUnavailable);
  }
  stage_.count("groups that end settling");
  read(group, Epoch(0), Outcome::kDecided);
  if (!auditor_.chronicle(group).is_intact()) return stage_.count("groups that lost history");
  for (uint32_t i = 0; i < kOldEpochsRead; ++i) {
    const Epoch epoch(i == 0 ? 1 : stage_.dice.between(1, watcher_.reached(group).value));
    read(group, epoch,
         auditor_.is_in_history(group, epoch) ? Outcome::kDecided : Outcome::kUnavailable);
  }
}

void Examiner::read(GroupId group, Epoch epoch, Outcome expected) {
  std::vector<uint32_t> shards(stage_.layout.shards_in(group));
  for (uint32_t i = 0; i < shards.size(); ++i) shards[i] = stage_.layout.shard_at(group, i);
  ++reads_open_;
  Process& via = pod_.any_process();
  clients_.read(via, epoch, shards, [=, this, id = via.id()](const pod::Answers& answers) {
    --reads_open_;
    for (const Outcome outcome : answers.outcomes) {
      if (outcome == expected) continue;
      return stage_.fail("stall", "through p{}, epoch {} of group {} reads as {}, not {}", id,
                         epoch, group, name(outcome), name(expected));
    }
    if (epoch == Epoch(0) && expected == Outcome::kDecided) check_primaries(shards, answers);
  });
}

void Examiner::check_standing(Instance instance, ServerId primary) {
  const pod::Layout& layout = stage_.layout;
  const auto could_take = [&](const Process& other) {
    return other.running() && other.node().ready() && layout.is_serving(other.id()) &&
           layout.candidates().allows(instance.shard, other.id());
  };
  if (!layout.candidates().allows(instance.shard, primary)) {
    stage_.fail("stall", "{} stays with {}, which is a candidate no longer", instance, primary);
  } else if (!layout.is_serving(primary) && std::ranges::any_of(pod_.processes, could_take)) {
    stage_.fail("stall", "{} stays with {}, which is drained", instance, primary);
  }
}

void Examiner::check_primaries(const std::vector<uint32_t>& shards, const pod::Answers& answers) {
  // One that cannot reach its memories may or may not count as live.
  const auto is_surely_live = [&](ServerId id) {
    return pod_.process(id).running() && pod_.process(id).node().ready();
  };
  for (size_t i = 0; i < shards.size(); ++i) {
    const Instance instance{Epoch(answers.epochs[i]), shards[i]};
    if (clients_.ledger().was_proposed_at_once(instance)) continue;
    const int32_t primary = answers.primaries[i];
    const auto may_serve = [&](const Process& process) {
      return is_surely_live(process.id()) &&
             stage_.layout.candidates().allows(shards[i], process.id());
    };
    if (primary == ownership::kNoPrimary ? std::ranges::any_of(pod_.processes, may_serve)
                                         : !pod_.process(ServerId(primary)).running()) {
      stage_.fail("stall", "{} has no live primary, but {}", instance, primary);
    } else if (primary != ownership::kNoPrimary) {
      check_standing(instance, ServerId(primary));
    }
  }
}

}  // namespace tenure::sim
