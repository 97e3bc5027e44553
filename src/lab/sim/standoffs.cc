#include "lab/sim/standoffs.h"

#include <algorithm>

#include "lab/sim/bounds.h"

namespace tenure::sim {
namespace {

// Faults that aim at one group meet more often.
constexpr GroupId kTarget(0);

}  // namespace

void Standoffs::deal(Burden burden) {
  const pod::Layout& layout = harness_.layout;
  const Duration timeout = harness_.plan.tuning.timeout;
  switch (burden) {
    case Burden::kCrashLoop:
      return begin_crash_loop();
    case Burden::kLoopsStick:
      return pod_.process(leader_of(kTarget)).hang();
    case Burden::kRescuerFails:
      return fail_rescuer();
    case Burden::kDatagramsBlocked:
    case Burden::kCellsParted:
      for (CellId cell; cell.value < layout.cells(); ++cell) {
        const auto servers = layout.servers_in(cell);
        cut_around({servers.begin(), servers.end()},
                   {.memory = false, .spares_connections = burden == Burden::kDatagramsBlocked});
      }
      return;
    case Burden::kNetworkSlow:
      round_trip_ = harness_.rng.across(timeout / 4, timeout * 3 / 2);
      harness_.note("a round trip takes {} ms", round_trip_ / 1ms);
      for (const ServerId id : pod_.servers()) pod_.wire.slow(id, round_trip_ / 2);
      return;
    case Burden::kCellGoesDark:
      for (const ServerId id : cell_of(GroupId(harness_.rng.below(layout.groups())))) {
        pod_.process(id).crash();
        pod_.memory(id).die(Death::kKilled);
      }
      return;
    default:
      return cut_rack_for_a_while();
  }
}

bool Standoffs::has_just_looped() const { return harness_.now() < looped_at_ + 2 * kTimeToReturn; }

// The first processes of the cell rank first in each new run.
void Standoffs::begin_crash_loop() {
  Rng& rng = harness_.rng;
  if (loops_.empty()) {
    pod_.hooks.event = [this, checks = pod_.hooks.event](ServerId id, Event event, GroupId group) {
      checks(id, event, group);
      if (is_looping(id)) on_event(id, event);
    };
  }
  const Duration timeout = harness_.plan.tuning.timeout;
  Servers victims = cell_of(kTarget);
  victims.resize(std::min<size_t>(victims.size(), rng.between(1, 2)));
  for (const ServerId id : victims) {
    if (!pod_.process(id).live()) continue;
    loops_[id] = {rng.across(1ms, timeout * 8), rng.across(100us, timeout / 2)};
    pod_.process(id).crash();
    harness_.scheduler.run_for(loops_[id].rests);
    pod_.process(id).start();
  }
}

void Standoffs::on_event(ServerId process, Event event) {
  const Loop loop = loops_.at(process);
  const auto die = [=, this, life = pod_.process(process).life()] {
    if (pod_.process(process).life() != life) return;
    looped_at_ = harness_.now();
    pod_.process(process).crash();
    harness_.scheduler.at(looped_at_ + loop.rests, [=, this] { pod_.process(process).start(); });
  };
  if (event == Event::kBallot) harness_.scheduler.at(harness_.now() + loop.lives, die);
  if (event == Event::kLeading) die();
}

void Standoffs::fail_rescuer() {
  Rng& rng = harness_.rng;
  for (const ServerId id : cell_of(kTarget)) pod_.process(id).crash();
  // Among many survivors, somebody's turn comes in the end anyway.
  Servers others = pod_.servers();
  std::erase_if(others, [&](ServerId id) { return !pod_.process(id).running(); });
  if (others.size() > 2 && rng.chance(0.5)) {
    for (const ServerId id : rng.sample(others, others.size() - 2)) pod_.process(id).crash();
  }
  harness_.scheduler.run_for(kTimeToReturn + rng.between(0ns, harness_.plan.shape.epoch));
  cut_around({leader_of(kTarget)}, {.messages = false});
}

// Behind the cut they may reach enough memories to condemn all the others.
void Standoffs::cut_rack_for_a_while() {
  Rng& rng = harness_.rng;
  const bool is_sound = std::ranges::all_of(pod_.servers(), [&](ServerId id) {
    return pod_.process(id).live() && !is_looping(id) && !pod_.wire.afflicts(id);
  });
  Servers rack = pod_.servers();
  std::erase_if(rack, [first = rng.below(3)](ServerId id) { return id.value % 3 != first; });
  const Wire::CutId cut = cut_around(rack, {});
  harness_.scheduler.run_for(rng.across(harness_.plan.tuning.timeout, kTimeToReturn));
  pod_.wire.heal(cut);
  harness_.note("the cut of {} heals", fmt::join(rack, ","));
  const std::vector<ownership::Value> before = values();
  harness_.scheduler.run_for(kTimeToReturn);
  if (!is_sound || !harness_.earlier_layouts.empty()) return;
  const std::vector<ownership::Value> after = values();
  for (size_t i = 0; i < before.size(); ++i) {
    const int32_t primary = before[i].primary;
    if (primary == after[i].primary || primary == ownership::kNoPrimary) continue;
    if (!std::ranges::count(rack, ServerId(primary)))
      return harness_.fail("needless failover", "server {} loses a shard as a cut heals", primary);
  }
}

Standoffs::Servers Standoffs::cell_of(GroupId group) const {
  const auto servers = harness_.layout.servers_in(harness_.layout.cell_of(group));
  return {servers.begin(), servers.end()};
}

ServerId Standoffs::leader_of(GroupId group) const {
  const auto leader = std::ranges::find_if(pod_.processes, [&](const Process& process) {
    return process.live() &&
           std::ranges::count(process.node().led_groups(), group, &pod::GroupStatus::id) > 0;
  });
  const ServerId id =
      leader == pod_.processes.end() ? harness_.rng.among(pod_.servers()) : leader->id();
  harness_.note("it picks {}", id);
  return id;
}

Wire::CutId Standoffs::cut_around(const Servers& servers, Cut cut) {
  cut.picked.resize(pod_.processes.size());
  for (const ServerId id : servers) cut.picked[id.value] = true;
  return pod_.wire.cut(std::move(cut));
}

std::vector<ownership::Value> Standoffs::values() const {
  std::vector<ownership::Value> all;
  for (GroupId group; group.value < harness_.layout.groups(); ++group)
    std::ranges::copy(auditor_.values_in_force(group), std::back_inserter(all));
  return all;
}

}  // namespace tenure::sim
