#include "lab/sim/nemesis.h"

#include <algorithm>

#include "lab/sim/trace_text.h"

namespace tenure::sim {

void Nemesis::begin_storm() {
  fault_injector_.begin_storm();
  pod_.wire.set_stormy(true);
  const Storm& storm = harness_.plan.storm;
  if (std::count(storm.backs.begin(), storm.backs.end(), Back::kOld) > 0) {
    for (Memory& memory : pod_.memories) {
      memory.copy_disk();
      harness_.scheduler.after(rng_.between(0ns, storm.length), [&] { memory.copy_disk(); });
    }
  }
  strike_at_random();
}

void Nemesis::end_storm() {
  pod_.wire.set_stormy(false);
  fault_injector_.end_storm();
  harness_.note("the storm is over");

  const Storm& storm = harness_.plan.storm;
  for (const ServerId id : rng_.sample(pod_.servers(), storm.processes_left_dead)) {
    pod_.process(id).crash();
  }
  for (const ServerId id : rng_.sample(pod_.servers(), storm.memories_left_dead)) {
    pod_.memory(id).die(Death::kKilled);
  }
  if (storm.processes_left_dead + 1 == pod_.processes.size())
    harness_.count("ends with one process");
}

void Nemesis::strike_at_random() {
  harness_.scheduler.after(rng_.between(0ns, 2 * harness_.plan.storm.mean_gap), [this] {
    if (!fault_injector_.is_storming()) return;
    const Aim aim = random_aim();
    fault_injector_.strike(rng_.among(harness_.plan.storm.faults), aim);
    strike_at_random();
  });
}

Aim Nemesis::random_aim() {
  const pod::Layout& layout = harness_.layout;
  const GroupId group(rng_.below(layout.groups()));
  return {rng_.chance(0.6) ? fault_injector_.last_contender() : pod_.any_process().id(),
          rng_.chance(0.7) ? rng_.among(layout.first_memories(group))
                           : rng_.among(layout.servers_in(layout.cell_of(group)))};
}

void Nemesis::cue(Cue cue, ServerId process, std::optional<ServerId> memory) {
  if (cue == Cue::kBallot) fault_injector_.note_contender(process);
  const Storm& storm = harness_.plan.storm;
  if (!fault_injector_.is_storming() || aimed_ == storm.most_aimed ||
      std::count(storm.cues.begin(), storm.cues.end(), cue) == 0) {
    return;
  }
  // Records come in every epoch, and would use up the faults before any rarer moment came.
  const bool common = cue == Cue::kRecord || cue == Cue::kDecided;
  if (!rng_.chance(common ? storm.cue_chance / 8 : storm.cue_chance)) return;

  ++aimed_;
  harness_.count(fmt::format("aimed at: {}", name(cue)));
  harness_.note("p{} is at \"{}\"", process, name(cue));
  const Aim aim{process, memory && rng_.chance(0.7) ? *memory : random_aim().memory};
  const Fault fault = rng_.among(storm.faults);
  if (rng_.chance(0.6)) return fault_injector_.strike(fault, aim);
  const Conditions& conditions = harness_.plan.conditions;
  const Duration delay = rng_.between(0ns, 2 * conditions.memory_delay + conditions.step_delay);
  harness_.scheduler.after(delay, [=, this] {
    if (fault_injector_.is_storming()) fault_injector_.strike(fault, aim);
  });
}

void Nemesis::cut_for_good() {
  harness_.count("ends under a cut");
  fault_injector_.cut(random_aim().process);
}

}  // namespace tenure::sim
