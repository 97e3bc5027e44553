#include "lab/sim/disasters.h"

#include "consensus/quorum.h"

namespace tenure::sim {
namespace {

constexpr int kMostTriesToRecover = 6;

}  // namespace

void Disasters::end_storm() {
  left_ = 0;
  switch_on();
}

void Disasters::see(const memory::Write& write) {
  const GroupId group(write.to.space.value);
  if (left_ == 0 || is_under_way_ || write.to.region == memory::Region::kLog ||
      group.value >= harness_.layout.groups()) {
    return;
  }
  const auto accepted = consensus::parse_buffer(harness_.plan.shape.pod, group, write.data);
  if (!accepted || accepted->record.before == accepted->record.after || !rng_.chance(0.2)) return;
  --left_;
  is_under_way_ = true;
  const Duration delay = rng_.across(1us, harness_.plan.tuning.heartbeat);
  harness_.scheduler.after(delay, [this, group, members = memories_of(accepted->record)] {
    if (is_under_way_) strike(group, members);
  });
}

void Disasters::strike(GroupId group, const std::vector<ServerId>& members) {
  const auto [home, goal] = harness_.layout.map().groups[group.value];
  harness_.count(home == goal ? "disaster during a change of members" : "disaster during a move");
  harness_.note("DISASTER in g{}", group);
  const uint32_t minority = harness_.plan.shape.replicas / 2;
  const uint32_t silent = rng_.between(0, minority);
  const uint32_t lost = rng_.between(minority + 1, minority + 2);
  for (const ServerId id : rng_.sample(members, std::min<size_t>(silent + lost, members.size()))) {
    Memory& memory = pod_.memory(id);
    if (!memory.running()) continue;
    memory.die(Death::kKilled);
    off_.size() < silent ? off_.push_back(id) : memory.start(Back::kEmpty);
  }
  recover(group, kMostTriesToRecover);
}

void Disasters::recover(GroupId group, int tries) {
  harness_.scheduler.after(harness_.plan.tuning.timeout * 2, [=, this] {
    if (!is_under_way_) return;
    if (tries == 0) return switch_on();
    pod_.recover(group, /*without_vouch=*/false, pod_.first_words());
    recover(group, tries - 1);
  });
}

void Disasters::switch_on() {
  is_under_way_ = false;
  for (const ServerId id : std::exchange(off_, {})) {
    if (!pod_.memory(id).running() && !harness_.layout.is_removed(id)) {
      pod_.memory(id).start(Back::kIntact);
    }
  }
}

}  // namespace tenure::sim
