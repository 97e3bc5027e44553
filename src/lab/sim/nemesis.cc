#include "lab/sim/nemesis.h"

#include <algorithm>

#include "lab/sim/narration.h"

namespace tenure::sim {

void Nemesis::begin_storm() {
  saboteur_.begin_storm();
  pod_.wire.set_stormy(true);
  const Storm& storm = stage_.plan.storm;
  if (std::count(storm.backs.begin(), storm.backs.end(), Back::kOld) > 0) {
    for (Memory& memory : pod_.memories) {
      memory.copy_disk();
      stage_.scheduler.after(dice_.between(0ns, storm.length), [&] { memory.copy_disk(); });
    }
  }
  strike_at_random();
}

void Nemesis::end_storm() {
  pod_.wire.set_stormy(false);
  saboteur_.end_storm();
  stage_.note("the storm is over");

  const Storm& storm = stage_.plan.storm;
  for (const ServerId id : dice_.sample(pod_.servers(), storm.processes_left_dead)) {
    pod_.process(id).crash();
  }
  for (const ServerId id : dice_.sample(pod_.servers(), storm.memories_left_dead)) {
    pod_.memory(id).die(Death::kKilled);
  }
  if (storm.processes_left_dead + 1 == pod_.processes.size()) stage_.count("ends with one process");
}

void Nemesis::strike_at_random() {
  stage_.scheduler.after(dice_.between(0ns, 2 * stage_.plan.storm.mean_gap), [this] {
    if (!saboteur_.is_storming()) return;
    const Aim aim = random_aim();
    saboteur_.strike(dice_.among(stage_.plan.storm.faults), aim);
    strike_at_random();
  });
}

Aim Nemesis::random_aim() {
  const pod::Layout& layout = stage_.layout;
  const GroupId group(dice_.below(layout.groups()));
  return {dice_.chance(0.6) ? saboteur_.last_contender() : pod_.any_process().id(),
          dice_.chance(0.7) ? dice_.among(layout.first_memories(group))
                            : dice_.among(layout.servers_in(layout.cell_of(group)))};
}

void Nemesis::cue(Cue cue, ServerId process, std::optional<ServerId> memory) {
  if (cue == Cue::kBallot) saboteur_.note_contender(process);
  const Storm& storm = stage_.plan.storm;
  if (!saboteur_.is_storming() || aimed_ == storm.most_aimed ||
      std::count(storm.cues.begin(), storm.cues.end(), cue) == 0) {
    return;
  }
  // Records come in every epoch, and would use up the faults before any rarer moment came.
  const bool common = cue == Cue::kRecord || cue == Cue::kDecided;
  if (!dice_.chance(common ? storm.cue_chance / 8 : storm.cue_chance)) return;

  ++aimed_;
  stage_.count(fmt::format("aimed at: {}", name(cue)));
  stage_.note("p{} is at \"{}\"", process, name(cue));
  const Aim aim{process, memory && dice_.chance(0.7) ? *memory : random_aim().memory};
  const Fault fault = dice_.among(storm.faults);
  if (dice_.chance(0.6)) return saboteur_.strike(fault, aim);
  const Weather& weather = stage_.plan.weather;
  const Duration delay = dice_.between(0ns, 2 * weather.memory_delay + weather.step_delay);
  stage_.scheduler.after(delay, [=, this] {
    if (saboteur_.is_storming()) saboteur_.strike(fault, aim);
  });
}

void Nemesis::cut_for_good() {
  stage_.count("ends under a cut");
  saboteur_.cut(random_aim().process);
}

}  // namespace tenure::sim
