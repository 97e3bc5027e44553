#include "lab/sim/examiner.h"

#include <algorithm>

namespace tenure::sim {
namespace {

constexpr int kTimeoutsToRest = 60;
constexpr size_t kMostLeadersAfterLoss = 8;

}  // namespace

Examiner::Examiner(Pod& pod, Auditor& auditor, Clients& clients,
                   const std::deque<Watcher>& server_watchers)
    : pod_(pod),
      stage_(pod.stage),
      auditor_(auditor),
      clients_(clients),
      read_back_(pod, auditor, clients),
      watcher_(pod, clients, Watcher::Habits::kDiligent),
      server_watchers_(server_watchers) {}

void Examiner::examine() {
  const Instant began = stage_.now();
  if (!await_rest([this] { return complain(); })) return;
  stage_.note("the pod is at rest");

  for (GroupId group; group.value < stage_.layout.groups(); ++group) {
    read_back_.check(group,
                     is_on_time(group) ? std::optional(watcher_.reached(group)) : std::nullopt);
  }
  read_back_.await_answers();
  // A proposal for a distant epoch rightly waits for it.
  clients_.check_answered(
      std::min(began, stage_.now() - 3 * stage_.plan.tuning.patience -
                          stage_.plan.shape.epoch * int{pod::kMaxTicksAhead + 8}));
}

void Examiner::examine_under_cut() {
  // Where rot has not been scrubbed yet, the only sound copy may lie beyond the cut.
  std::vector<GroupId> sound;
  for (GroupId group; group.value < stage_.layout.groups(); ++group) {
    if (auditor_.prognosis(group).can_any_majority_load()) sound.push_back(group);
  }
  // A change of members that is posted before the cut can be noticed may need both of its sides.
  const Instant noticed = stage_.now() + 2 * stage_.plan.tuning.heartbeat;
  const auto is_split = [&](GroupId group) {
    return std::ranges::none_of(pod_.servers(), [&](ServerId process) {
      return auditor_.prognosis(group).can_resume(process);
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
  const Duration rest = 2 * tuning.timeout + 2 * stage_.plan.shape.epoch;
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
    // A group may find a way that the prognosis does not demand. Then it must go all the way.
    const Complaint complaint = status || auditor_.prognosis(group).can_resume()
                                    ? complain_of_resumable(group, status)
                                    : complain_of_refusing(group);
    if (first.empty() && !complaint.empty()) first = fmt::format("group {} {}", group, complaint);
  }
  const Complaint more = more_ ? more_() : Complaint();
  return first.empty() ? more : first;
}

bool Examiner::is_on_time(Epoch settled, Duration detour) const {
  return settled + 1 >= stage_.layout.epoch_at(stage_.wall() - detour);
}

Examiner::Complaint Examiner::complain_of_resumable(GroupId group, const pod::GroupStatus* status) {
  if (!status) return "has no leader";
  // Epochs that an operator wrote off have to pass first.
  if (const Epoch lost = auditor_.lost_through(group); lost >= stage_.epoch()) {
    // That puts the deadline off, and so would hide a duel.
    std::set<uint64_t>& ballots = ballots_after_loss_[{group, lost}];
    if (ballots.insert(status->ballot); ballots.size() > kMostLeadersAfterLoss) {
      stage_.fail("stall", "leaders of group {} duel while its lost epochs pass", group);
    }
    extend_deadline();
    return "waits for its lost epochs to pass";
  }
  if (!is_on_time(group)) return fmt::format("does not settle on time. {}", status->trouble);
  if (Complaint complaint = complain_of_primaries(group); !complaint.empty()) return complaint;
  if (Complaint complaint = complain_of_strays(group); !complaint.empty()) return complaint;
  // These get their news by way of two fan-out caches.
  const Duration detour = 2 * (stage_.plan.weather.message_delay + stage_.plan.weather.step_delay);
  for (const Watcher& watcher : server_watchers_) {
    if (!watcher.via().running() || is_on_time(watcher.reached(group), detour)) continue;
    // A watch skips nothing, so it must wait for an epoch that only a dead memory has.
    const Epoch reached = watcher.reached(group);
    if (reached != Epoch(0) && auditor_.prognosis(group).awaits_the_dead(reached + 1)) {
      stage_.count("excused: looks at a watcher that awaits the dead");
      continue;
    }
    return fmt::format("is late at the watcher of server {}", watcher.via().id());
  }
  return complain_of_memories(group, *status);
}

Examiner::Complaint Examiner::complain_of_primaries(GroupId group) const {
  const pod::Layout& layout = stage_.layout;
  if (!stage_.plan.tuning.fails_over_early || auditor_.settled(group) == Epoch(0)) return {};
  const std::vector<ownership::Value> values = auditor_.values_in_force(group);
  for (uint32_t index = 0; index < values.size(); ++index) {
    const uint32_t shard = layout.shard_at(group, index);
    const auto could_take = [&](const Process& process) {
      return process.running() && pod_.daemon(process.id()).is_well() && process.node().ready() &&
             !stage_.is_forgotten(process.id()) && auditor_.sets.allows(shard, process.id());
    };
    const ServerId primary(values[index].primary);
    if (stage_.is_forgotten(primary) || !pod_.process(primary).running() ||
        !pod_.daemon(primary).is_well()) {
      if (std::ranges::none_of(pod_.processes, could_take)) continue;
      return fmt::format("has no live primary in force for shard {}", shard);
    }
    if (auditor_.given_at(group, index) < pod_.started_at(primary)) {
      return fmt::format("leaves shard {} under the token of its primary's last life", shard);
    }
  }
  return {};
}

// The simulator's clients tag their values, so any other is the pod's.
Examiner::Complaint Examiner::complain_of_strays(GroupId group) const {
  const pod::Layout& layout = stage_.layout;
  if (stage_.plan.tuning.failback_after == 0ns) return {};
  const std::vector<ownership::Value> values = auditor_.values_in_force(group);
  const auto load_of = [&](ServerId id) {
    return std::ranges::count(values, static_cast<int32_t>(id.value), &ownership::Value::primary);
  };
  for (uint32_t index = 0; index < values.size(); ++index) {
    const uint32_t shard = layout.shard_at(group, index);
    if (values[index].tag != 0 || auditor_.is_decided_ahead(shard)) continue;
    const ServerId primary(values[index].primary);
    const auto candidates = auditor_.sets.candidates_of(shard);
    for (const Process& other : pod_.processes) {
      const ServerId id = other.id();
      if (id == primary || !other.running() || !other.node().ready() || stage_.is_forgotten(id) ||
          !layout.is_serving(id) || !pod_.daemon(id).is_well())
        continue;
      if (candidates.empty() ? load_of(id) + 1 < load_of(primary) : id == candidates.front()) {
        return fmt::format("does not send shard {} home to server {}", shard, id);
      }
    }
  }
  return {};
}

Examiner::Complaint Examiner::complain_of_memories(GroupId group,
                                                   const pod::GroupStatus& status) const {
  const Prognosis prognosis = auditor_.prognosis(group);
  const pod::Tuning& tuning = stage_.plan.tuning;
  const auto is_running = [&](ServerId id) { return pod_.memory(id).running(); };
  const auto cell = stage_.layout.servers_in(stage_.layout.cell_of(group));
  const bool intact = prognosis.is_intact();
  const bool has_spare =
      std::ranges::count_if(cell, is_running) > std::ranges::count_if(status.memories, is_running);

  for (const ServerId id : status.memories) {
    const Memory& memory = pod_.memory(id);
    if (!memory.running()) {
      if (has_spare && tuning.replace_after < 1min) {
        return fmt::format("keeps dead memory {}", id);
      }
    } else if (!auditor_.chronicle(group).has_vote(id)) {
      return fmt::format("gives memory {} no vote", id);
    } else if (intact && !std::ranges::count(status.whole, id)) {
      return fmt::format("says that memory {} is not whole", id);
    } else if (intact && (!memory.rotten() || tuning.scrub_pause < 1min) &&
               !prognosis.is_whole(memory)) {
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

  using Doubt = Prognosis::Doubt;
  const Prognosis prognosis = auditor_.prognosis(group);
  const auto is_time_to_act = [&] {
    Instant& after = recover_after_[group];
    if (stage_.now() < after) return false;
    after = stage_.now() + stage_.plan.tuning.patience;
    return true;
  };
  if (prognosis.can_resume({}, Doubt::kNone) && status->awaiting_vouch.empty()) {
    return fmt::format("offers no vouch: {}", status->trouble);
  }
  if (prognosis.can_resume({}, Doubt::kOldCopies)) {
    if (is_time_to_act()) {
      stage_.count("vouched for by an operator");
      pod_.vouch();
    }
    return "awaits a vouch";
  }
  const auto cell = stage_.layout.servers_in(stage_.layout.cell_of(group));
  if (prognosis.can_resume({}, Doubt::kAfterWait)) {
    // It may rightly wait for an hour, and a change of the pod with it. That must still finish, so
    // the operator gives up the disks that cannot be vouched for.
    if (stage_.layout.map().is_in_flux() && is_time_to_act()) {
      for (const ServerId id : cell) {
        if (pod_.suspicion.is_old_copy(id)) pod_.replace(id);
      }
    }
    return {};
  }

  // While memories are missing, the remedy is to bring them back.
  if (!std::ranges::all_of(cell, [&](ServerId id) { return pod_.memory(id).running(); })) return {};
  if (!status->needs_recovery) return fmt::format("asks for no recovery: {}", status->trouble);
  if (is_time_to_act()) pod_.recover(group, /*without_vouch=*/!status->awaiting_vouch.empty());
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

}  // namespace tenure::sim
