#include "lab/sim/liveness_checker.h"

#include <cmath>

#include <algorithm>

namespace tenure::sim {
namespace {

constexpr int kTimeoutsToRest = 60;
constexpr size_t kMostLeadersAfterLoss = 8;

}  // namespace

LivenessChecker::LivenessChecker(Pod& pod, Auditor& auditor, Clients& clients,
                                 const std::deque<Watcher>& server_watchers)
    : pod_(pod),
      harness_(pod.harness),
      auditor_(auditor),
      clients_(clients),
      read_back_(pod, auditor, clients),
      watcher_(pod, clients, Watcher::Behaviour::kDiligent),
      server_watchers_(server_watchers) {}

void LivenessChecker::examine() {
  const Instant began = harness_.now();
  if (!await_rest([this] { return complain(); })) return;
  harness_.note("the pod is at rest");

  for (GroupId group; group.value < harness_.layout.groups(); ++group) {
    read_back_.check(group,
                     is_on_time(group) ? std::optional(watcher_.reached(group)) : std::nullopt);
  }
  read_back_.await_answers();
  // A proposal for a distant epoch rightly waits for it.
  clients_.check_answered(
      std::min(began, harness_.now() - 3 * harness_.plan.tuning.patience -
                          harness_.plan.shape.epoch * int{pod::kMaxTicksAhead + 8}));
}

void LivenessChecker::examine_under_cut() {
  // Where rot has not been scrubbed yet, the only sound copy may lie beyond the cut.
  std::vector<GroupId> sound;
  for (GroupId group; group.value < harness_.layout.groups(); ++group) {
    if (auditor_.recoverability(group).can_any_majority_load()) sound.push_back(group);
  }
  // A change of members that is posted before the cut can be noticed may need both of its sides.
  const Instant noticed = harness_.now() + 2 * harness_.plan.tuning.heartbeat;
  const auto is_split = [&](GroupId group) {
    return std::ranges::none_of(pod_.servers(), [&](ServerId process) {
      return auditor_.recoverability(group).can_resume(process);
    });
  };
  std::set<GroupId> split_early;
  await_rest([&] {
    for (const GroupId group : sound) {
      if (harness_.now() <= noticed && is_split(group)) split_early.insert(group);
    }
    for (const GroupId group : sound) {
      if (split_early.contains(group) && is_split(group)) continue;
      if (is_on_time(auditor_.settled(group))) continue;
      return fmt::format("group {} stops under a cut", group);
    }
    return Complaint();
  });
  if (std::ranges::any_of(split_early, is_split)) harness_.count("excused: split by a cut");
}

void LivenessChecker::extend_deadline() {
  deadline_ = harness_.now() + harness_.plan.tuning.timeout * kTimeoutsToRest +
              harness_.plan.shape.epoch * 10;
}

bool LivenessChecker::await_rest(absl::FunctionRef<Complaint()> look) {
  extend_deadline();
  const pod::Tuning& tuning = harness_.plan.tuning;
  // Long enough for the dead to be noticed, and then to lose their shards.
  Duration rest = 2 * tuning.timeout + 2 * harness_.plan.shape.epoch;
  // There nothing complains of shards that wait for a daemon which never calls.
  const bool all_call = std::ranges::all_of(pod_.servers(), [&](ServerId id) {
    return pod_.process(id).running() && pod_.daemon(id).is_well();
  });
  if (tuning.keepalive && !tuning.fails_over_early && !all_call) rest += tuning.cold_start;
  Instant quiet_since = harness_.now();
  uint64_t ballots = pod_.ballots;
  uint64_t map = harness_.layout.map().version;
  Complaint last;
  while (harness_.now() - quiet_since < rest && !harness_.failure()) {
    harness_.scheduler.run_for(tuning.heartbeat);
    Complaint complaint = look();
    if (std::exchange(ballots, pod_.ballots) != ballots && complaint.empty()) {
      complaint = "leadership does not come to rest";
    }
    // A shard that it adds may be owed no primary until the next seal.
    const uint64_t newest_map = harness_.layout.map().version;
    if (std::exchange(map, newest_map) != newest_map && complaint.empty()) {
      complaint = "the pod map does not come to rest";
    }
    if (complaint.empty()) continue;
    if (complaint != last) harness_.note("not at rest: {}", complaint);
    if (harness_.now() > deadline_) harness_.fail("stall", "{}", complaint);
    last = std::move(complaint);
    quiet_since = harness_.now();
  }
  return !harness_.failure();
}

LivenessChecker::Complaint LivenessChecker::complain() {
  std::map<GroupId, pod::GroupStatus> led;
  for (const Process& process : pod_.processes) {
    if (!process.running()) continue;
    for (pod::GroupStatus& status : process.node().led_groups()) {
      const auto [known, added] = led.try_emplace(status.id, status);
      if (!added && status.ballot > known->second.ballot) known->second = std::move(status);
    }
  }
  Complaint first;
  for (GroupId group; group.value < harness_.layout.groups(); ++group) {
    const auto found = led.find(group);
    const pod::GroupStatus* status = found == led.end() ? nullptr : &found->second;
    // A group may find a way that Recoverability does not demand. Then it must go all the way.
    const Complaint complaint = status || auditor_.recoverability(group).can_resume()
                                    ? complain_of_resumable(group, status)
                                    : complain_of_refusing(group);
    if (first.empty() && !complaint.empty()) first = fmt::format("group {} {}", group, complaint);
  }
  const Complaint more = more_ ? more_() : Complaint();
  return first.empty() ? more : first;
}

bool LivenessChecker::is_on_time(Epoch settled, Duration detour) const {
  return settled + 1 >= harness_.layout.epoch_at(harness_.wall() - detour);
}

LivenessChecker::Complaint LivenessChecker::complain_of_resumable(GroupId group,
                                                                  const pod::GroupStatus* status) {
  if (!status) return "has no leader";
  // Epochs that an operator wrote off have to pass first.
  if (const Epoch lost = auditor_.lost_through(group); lost >= harness_.epoch()) {
    // That puts the deadline off, and so would hide a duel.
    std::set<uint64_t>& ballots = ballots_after_loss_[{group, lost}];
    if (ballots.insert(status->ballot); ballots.size() > kMostLeadersAfterLoss) {
      harness_.fail("stall", "leaders of group {} duel while its lost epochs pass", group);
    }
    extend_deadline();
    return "waits for its lost epochs to pass";
  }
  if (!is_on_time(group)) return fmt::format("does not settle on time. {}", status->trouble);
  if (auditor_.roster(group).map_version < harness_.layout.map().version)
    return "has not taken the newest pod map into its log";
  end_doubts(group);
  if (Complaint complaint = complain_of_primaries(group); !complaint.empty()) return complaint;
  if (Complaint complaint = complain_of_strays(group); !complaint.empty()) return complaint;
  // These get their news by way of two fan-out caches.
  const Duration detour =
      2 * (harness_.plan.conditions.message_delay + harness_.plan.conditions.step_delay);
  if (follower_ && !is_on_time(follower_->reached(group), detour)) {
    return fmt::format("is late at a follower of records, through server {}",
                       follower_->via().id());
  }
  for (const Watcher& watcher : server_watchers_) {
    if (!watcher.via().running() || is_on_time(watcher.reached(group), detour)) continue;
    // A watch skips nothing, so it must wait for an epoch that only a dead memory has.
    const Epoch reached = watcher.reached(group);
    if (reached != Epoch(0) && auditor_.recoverability(group).awaits_the_dead(reached + 1)) {
      harness_.count("excused: looks at a watcher that awaits the dead");
      continue;
    }
    return fmt::format("is late at the watcher of server {}", watcher.via().id());
  }
  return complain_of_memories(group, *status);
}

// After a loss, shards wait for an operator, who here confirms the candidates of each as they are.
void LivenessChecker::end_doubts(GroupId group) {
  const Epoch lost = auditor_.lost_through(group);
  if (lost == Epoch(0) || !(harness_.layout.shape().keeps_sets || harness_.layout.map().has_lists))
    return;
  const size_t shards = auditor_.values_in_force(group).size();
  pod::SetCandidatesCall call;
  std::vector<std::pair<Epoch, bool>> words;
  for (uint32_t index = 0; index < shards; ++index) {
    const uint32_t shard = harness_.layout.shard_at(group, index);
    // One that has had a primary since must find the next without help, unless its doubt holds a
    // removal up.
    const bool is_needed =
        auditor_.is_in_tenure(shard, ServerId(ownership::kNoPrimary), lost + 1) ||
        (auditor_.is_in_doubt(group, index) && harness_.layout.map().has(pod::Standing::kLeaving));
    // A word about a free number says nothing of a shard that is added there later.
    const std::pair word(lost, auditor_.sets.shards.is_vacant(shard));
    if (doubts_ended_[shard] == word || !is_needed) continue;
    words.push_back(word);
    call.entries.push_back({.shard = shard,
                            .version = auditor_.sets.set_of(shard).version,
                            .lost_through = lost,
                            .unchanged = true});
  }
  if (call.entries.empty()) return;
  harness_.count("sets confirmed after a loss");
  clients_.call_about(pod_.any_process(), {call.entries.back().shard}, [=, this](pod::Node& node) {
    std::ignore = node.set_candidates(call, [=, this](const pod::SetAnswers& answers) {
      for (size_t i = 0; i < answers.size(); ++i) {
        if (answers[i].verdict == ownership::SetVerdict::kDecided)
          doubts_ended_[call.entries[i].shard] = words[i];
      }
    });
  });
}

LivenessChecker::Complaint LivenessChecker::complain_of_primaries(GroupId group) const {
  const pod::Layout& layout = harness_.layout;
  if (!harness_.plan.tuning.fails_over_early || auditor_.settled(group) == Epoch(0)) return {};
  const std::vector<ownership::Value> values = auditor_.values_in_force(group);
  for (uint32_t index = 0; index < values.size(); ++index) {
    const uint32_t shard = layout.shard_at(group, index);
    const auto could_take = [&](const Process& process) {
      return process.running() && pod_.daemon(process.id()).is_well() && process.node().ready() &&
             !harness_.is_forgotten(process.id()) && auditor_.may_gain(shard, process.id());
    };
    const ServerId primary(values[index].primary);
    if (harness_.is_forgotten(primary) || !pod_.process(primary).running() ||
        !pod_.daemon(primary).is_well()) {
      if (values[index].primary == ownership::kNoPrimary &&
          std::ranges::none_of(pod_.processes, could_take))
        continue;
      return fmt::format("has no live primary in force for shard {}", shard);
    }
    if (auditor_.is_released(shard)) {
      return fmt::format("leaves shard {} in a tenure that its primary has released", shard);
    }
    if (auditor_.given_at(group, index) < pod_.started_at(primary)) {
      return fmt::format("leaves shard {} under the token of its primary's last life", shard);
    }
  }
  return {};
}

// The simulator's clients tag their values, so any other is the pod's.
LivenessChecker::Complaint LivenessChecker::complain_of_strays(GroupId group) const {
  const pod::Layout& layout = harness_.layout;
  if (harness_.plan.tuning.failback_after == 0ns) return {};
  const std::vector<ownership::Value> values = auditor_.values_in_force(group);
  const auto load_of = [&](ServerId id) {
    return std::ranges::count(values, static_cast<int32_t>(id.value), &ownership::Value::primary);
  };
  const auto weight_of = [&](ServerId id) -> double { return layout.map().labels.of(id).weight; };
  std::vector<ServerId> takers;
  double shards = 0, weights = 0;
  for (const Process& process : pod_.processes) {
    const ServerId id = process.id();
    if (!process.running() || !process.node().ready() || harness_.is_forgotten(id) ||
        !layout.is_serving(id) || !pod_.daemon(id).is_well())
      continue;
    takers.push_back(id);
    shards += static_cast<double>(load_of(id));
    weights += weight_of(id);
  }
  const auto owes_a_shard = [&](ServerId from, ServerId to) {
    const double by_weight = std::ceil((weight_of(from) - weight_of(to)) * shards / weights);
    return static_cast<double>(load_of(from) - load_of(to)) > 1 + by_weight;
  };
  for (uint32_t index = 0; index < values.size(); ++index) {
    const uint32_t shard = layout.shard_at(group, index);
    if (values[index].tag != 0 || auditor_.is_decided_ahead(shard) ||
        auditor_.sets.shards.is_vacant(shard))
      continue;
    const ServerId primary(values[index].primary);
    const auto candidates = auditor_.sets.candidates_of(shard);
    const std::set<ServerId> resigners = auditor_.resignations.resigners_of(shard);
    if (candidates.empty() && !resigners.empty()) continue;
    ownership::ServerList homes = auditor_.sets.homes_of(shard);
    if (homes.empty()) homes.assign(candidates.begin(), candidates.end());
    const auto first =
        std::ranges::find_if(homes, [&](ServerId id) { return layout.map().stays(id); });
    for (const ServerId id : takers) {
      if (id == primary || resigners.contains(id)) continue;
      const bool is_home = first != homes.end() && id == *first && auditor_.sets.allows(shard, id);
      if (candidates.empty() ? owes_a_shard(primary, id) : is_home) {
        return fmt::format("does not send shard {} home to server {}", shard, id);
      }
    }
  }
  return {};
}

LivenessChecker::Complaint LivenessChecker::complain_of_memories(
    GroupId group, const pod::GroupStatus& status) const {
  const Recoverability recoverability = auditor_.recoverability(group);
  const pod::Tuning& tuning = harness_.plan.tuning;
  const auto is_running = [&](ServerId id) { return pod_.memory(id).running(); };
  const auto cell = harness_.layout.servers_in(harness_.layout.cell_of(group));
  const bool intact = recoverability.is_intact();
  const bool has_spare =
      std::ranges::count_if(cell, is_running) > std::ranges::count_if(status.memories, is_running);

  for (const ServerId id : status.memories) {
    const Memory& memory = pod_.memory(id);
    if (!memory.running()) {
      if (has_spare && tuning.replace_after < 1min) {
        return fmt::format("keeps dead memory {}", id);
      }
    } else if (!auditor_.log_oracle(group).has_vote(id)) {
      return fmt::format("gives memory {} no vote", id);
    } else if (intact && !std::ranges::count(status.whole, id)) {
      return fmt::format("says that memory {} is not whole", id);
    } else if (intact && (!memory.rotten() || tuning.scrub_pause < 1min) &&
               !recoverability.is_whole(memory)) {
      return fmt::format("takes memory {} for whole, and it is not", id);
    }
  }
  return {};
}

LivenessChecker::Complaint LivenessChecker::complain_of_refusing(GroupId group) {
  ask_status();
  const auto status = std::ranges::find(status_.groups, group, &pod::GroupStatus::id);
  if (status == status_.groups.end() || status->trouble.empty()) {
    return "cannot resume, and does not say why";
  }

  using Doubt = Recoverability::Doubt;
  const Recoverability recoverability = auditor_.recoverability(group);
  const auto is_time_to_act = [&] {
    Instant& after = recover_after_[group];
    if (harness_.now() < after) return false;
    after = harness_.now() + harness_.plan.tuning.patience;
    return true;
  };
  if (recoverability.can_resume({}, Doubt::kNone) && status->awaiting_vouch.empty()) {
    return fmt::format("offers no vouch: {}", status->trouble);
  }
  const auto vouch = [&] {
    if (is_time_to_act()) {
      harness_.count("vouched for by an operator");
      pod_.vouch();
    }
    return "awaits a vouch";
  };
  if (recoverability.can_resume({}, Doubt::kOldCopies)) return vouch();
  const auto cell = harness_.layout.servers_in(harness_.layout.cell_of(group));
  // That the heirs' logs are damaged shows only when they are read, which the wait puts off too.
  const bool waits_unaware =
      !recoverability.can_any_majority_load() && !status->needs_recovery &&
      status->trouble.starts_with("it waits for absent memories") &&
      harness_.now().time_since_epoch() < harness_.plan.tuning.replace_after &&
      !status->awaiting_vouch.empty();
  const bool awaits_old_copy = std::ranges::any_of(
      status->awaiting_vouch, [&](ServerId id) { return pod_.suspicion.is_old_copy(id); });
  if (recoverability.can_resume({}, Doubt::kAfterWait) || (waits_unaware && awaits_old_copy)) {
    // It may rightly wait for an hour, and a change of the pod with it. That must still finish, so
    // the operator gives up the disks that cannot be vouched for.
    if (harness_.layout.map().is_in_flux() && is_time_to_act()) {
      for (const ServerId id : cell) {
        if (pod_.suspicion.is_old_copy(id)) pod_.replace(id);
      }
    }
    return {};
  }

  // While memories are missing, the remedy is to bring them back.
  if (!std::ranges::all_of(cell, [&](ServerId id) { return pod_.memory(id).running(); })) return {};
  // An operator knows no better than the pod. After the vouch it must find the damage, and say so.
  if (waits_unaware) return vouch();
  if (!status->needs_recovery) return fmt::format("asks for no recovery: {}", status->trouble);
  if (is_time_to_act()) {
    pod_.recover(group, /*without_vouch=*/!status->awaiting_vouch.empty(), pod_.first_words());
  }
  return "needs recovery";
}

void LivenessChecker::ask_status() {
  if (asked_ && asked_->running() && asked_->life() == asked_life_) return;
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
