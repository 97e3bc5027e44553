#include "lab/bench/evaluators.h"

#include <algorithm>
#include <set>

#include "base/clock.h"
#include "base/cores.h"
#include "lab/bench/check/read_back.h"

namespace tenure::bench {

Evaluators::Evaluators(const Geometry& geometry, uint32_t threads, bool faults_come_later)
    : geometry_(geometry),
      tallies_(geometry.groups),
      recorder_(make_lanes(threads, faults_come_later), geometry.shards) {}

std::vector<Recorder::Listener> Evaluators::make_lanes(uint32_t count, bool keep) {
  std::vector<Recorder::Listener> listeners;
  for (Share share{0, count}; share.index < count; ++share.index) {
    Lane& lane = *lanes_.emplace_back(std::make_unique<Lane>(geometry_, tallies_, share));
    listeners.push_back([&lane](const Event& event) {
      lane.checker.on_event(event);
      lane.meter.on_event(event);
    });
  }
  if (keep) {
    listeners.emplace_back([this](const Event& event) {
      if (Meter::heeds(event)) kept_.push_back(event);
    });
  }
  return listeners;
}

void Evaluators::set_window(const Window& window) {
  recorder_.inspect([&] {
    for (const auto& lane : lanes_) lane->meter.set_window(window);
  });
}

void Evaluators::look(const FaultLog& faults, const std::function<void(const Timing&)>& at) {
  const Instant end = clock_now();
  recorder_.flush();
  recorder_.inspect([&] { at(Timing(geometry_, tallies_, faults, end)); });
}

Violations Evaluators::violations() {
  Violations all;
  recorder_.flush();
  recorder_.inspect([&] {
    for (const auto& lane : lanes_) all.merge(lane->checker.violations());
  });
  all.merge(at_memories_);
  return all;
}

std::vector<Epoch> Evaluators::newest_received() {
  std::vector<Epoch> newest;
  recorder_.flush();
  recorder_.inspect([&] {
    for (const GroupTally& tally : tallies_) {
      const size_t count = tally.received.size();
      newest.push_back(count == 0 ? Epoch(0) : geometry_.first_epoch + (count - 1));
    }
  });
  return newest;
}

void Evaluators::measure_again(const Window& window, std::span<const Event> conditions) {
  std::ranges::fill(tallies_, GroupTally{});
  Meter meter(geometry_, tallies_);
  meter.set_window(window);
  auto next = conditions.begin();
  for (const Event& event : kept_) {
    while (next != conditions.end() && next->at <= event.at) meter.on_event(*next++);
    meter.on_event(event);
  }
  while (next != conditions.end()) meter.on_event(*next++);
  meter.finish();
}

void Evaluators::finish() {
  recorder_.flush();
  recorder_.inspect([&] {
    for (const auto& lane : lanes_) {
      lane->checker.finish();
      lane->meter.finish();
    }
  });
}

uint64_t Evaluators::entries_checked() const {
  uint64_t sum = 0;
  for (const auto& lane : lanes_) sum += lane->checker.entries_checked();
  return sum;
}

uint64_t Evaluators::read_back(System& system, std::span<const ServerId> lacking) {
  std::atomic<uint64_t> copies = 0;
  const auto check_group = [&](GroupId group, Violations& found) {
    const std::vector<ServerId> members = system.placement()->memories(group);
    const auto excused = std::ranges::count_if(
        members, [&](ServerId member) { return std::ranges::count(lacking, member) > 0; });
    const auto needed = std::max<ptrdiff_t>(std::ssize(members) / 2 + 1 - excused, 0);
    // A member may have been replaced by a neighbour's memory since anyone last asked.
    std::set all(members.begin(), members.end());
    for (const ServerId neighbor : system.placement()->neighbors(group)) all.insert(neighbor);
    copies += bench::read_back(checker_of(group), std::vector(all.begin(), all.end()), needed,
                               *system.internals(), found);
  };

  std::atomic<uint32_t> next = 0;
  std::vector<Violations> found(std::max(available_cores() / 2, 1U));
  std::vector<std::jthread> threads;
  for (Violations& own : found) {
    threads.emplace_back([&] {
      for (uint32_t group; (group = next++) < geometry_.groups;) check_group(GroupId(group), own);
    });
  }
  threads.clear();
  for (const Violations& own : found) at_memories_.merge(own);
  return copies;
}

}  // namespace tenure::bench
