#include "lab/sim/read_back.h"

#include <algorithm>

#include "lab/sim/trace_text.h"

namespace tenure::sim {
namespace {

using pod::Outcome;

constexpr uint32_t kOldEpochsRead = 4;

}  // namespace

void ReadBack::check(GroupId group, std::optional<Epoch> settled) {
  if (!settled) {
    harness_.count("groups that end refusing");
    return read(group, Epoch(0), Outcome::kUnavailable);
  }
  harness_.count("groups that end settling");
  read(group, Epoch(0), Outcome::kDecided);
  if (!auditor_.recoverability(group).is_intact())
    return harness_.count("groups that lost history");
  for (uint32_t i = 0; i < kOldEpochsRead; ++i) {
    const Epoch epoch(i == 0 ? 1 : harness_.rng.between(1, settled->value));
    read(group, epoch, Outcome::kDecided);
  }
}

void ReadBack::read(GroupId group, Epoch epoch, Outcome expected) {
  std::vector<uint32_t> shards(harness_.layout.shards_in(group));
  for (uint32_t i = 0; i < shards.size(); ++i) shards[i] = harness_.layout.shard_at(group, i);
  ++reads_open_;
  Process& via = pod_.any_process();
  clients_.read(via, epoch, shards, [=, this, id = via.id()](const pod::Answers& answers) {
    --reads_open_;
    for (uint32_t index = 0; index < answers.outcomes.size(); ++index) {
      const bool is_lost = epoch != Epoch(0) && !auditor_.is_in_history(group, epoch, index);
      const Outcome due = is_lost ? Outcome::kUnavailable : expected;
      if (answers.outcomes[index] == due) continue;
      return harness_.fail("stall", "through p{}, epoch {} of group {} reads as {}, not {}", id,
                           epoch, group, name(answers.outcomes[index]), name(due));
    }
    if (epoch == Epoch(0) && expected == Outcome::kDecided) check_primaries(shards, answers);
  });
}

void ReadBack::check_standing(Instance instance, ServerId primary) {
  const pod::Layout& layout = harness_.layout;
  const auto could_take = [&](const Process& other) {
    return other.running() && other.node().ready() && pod_.daemon(other.id()).is_well() &&
           layout.is_serving(other.id()) && auditor_.sets.allows(instance.shard, other.id());
  };
  if (!auditor_.sets.allows(instance.shard, primary)) {
    harness_.fail("stall", "{} stays with {}, which is a candidate no longer", instance, primary);
  } else if (!layout.is_serving(primary) && std::ranges::any_of(pod_.processes, could_take)) {
    if (!may_await_release(instance, primary))
      return harness_.fail("stall", "{} stays with {}, which is drained", instance, primary);
    handing_over_.insert(layout.group_of_shard(instance.shard));
  }
}

// A value that was decided at once may give a shard to a server that has been drained since. The
// next seal asks for its release, and the hand-over has a timeout from then.
bool ReadBack::may_await_release(Instance instance, ServerId primary) const {
  const pod::Layout& layout = harness_.layout;
  const pod::Tuning& tuning = harness_.plan.tuning;
  const WallTime asked_after = layout.tick_of(instance.epoch) - tuning.timeout;
  for (Epoch asks = instance.epoch; asks > Epoch(1) && layout.tick_of(asks) > asked_after;
       asks = asks - 1) {
    if (clients_.answer_checker().was_proposed_at_once({asks - 1, instance.shard}) &&
        auditor_.names(primary.value, instance.shard, asks - 1, asks - 1))
      return tuning.fails_over_early;
  }
  return false;
}

void ReadBack::check_primaries(const std::vector<uint32_t>& shards, const pod::Answers& answers) {
  const auto is_up = [&](ServerId id) {
    return pod_.process(id).running() && pod_.daemon(id).is_well();
  };
  // One that cannot reach its memories may or may not count as live.
  const auto is_surely_live = [&](ServerId id) {
    return is_up(id) && pod_.process(id).node().ready();
  };
  for (size_t i = 0; i < shards.size(); ++i) {
    const Instance instance{Epoch(answers.epochs[i]), shards[i]};
    // These may have been decided long ago. The LivenessChecker looks at what is in force.
    if (clients_.answer_checker().was_proposed_at_once(instance) || auditor_.is_failover(instance))
      continue;
    const int32_t primary = answers.primaries[i];
    const auto may_serve = [&](const Process& process) {
      return is_surely_live(process.id()) && auditor_.may_gain(shards[i], process.id());
    };
    if (primary == ownership::kNoPrimary ? std::ranges::any_of(pod_.processes, may_serve)
                                         : !is_up(ServerId(primary))) {
      harness_.fail("stall", "{} has no live primary, but {}", instance, primary);
    } else if (primary != ownership::kNoPrimary) {
      check_standing(instance, ServerId(primary));
    }
  }
}

void ReadBack::await_answers() {
  const pod::Tuning& tuning = harness_.plan.tuning;
  const Instant give_up = harness_.now() + 3 * tuning.patience;
  while (reads_open_ > 0 && harness_.now() < give_up && !harness_.failure()) {
    harness_.scheduler.run_for(tuning.heartbeat / 4);
  }
  if (reads_open_ > 0) harness_.fail("stall", "{} reads got no answer", reads_open_);
  if (handing_over_.empty() || harness_.failure()) return;
  harness_.count("hand-overs awaited at the end");
  harness_.scheduler.run_for(harness_.plan.shape.epoch);
  for (const GroupId group : std::exchange(handing_over_, {}))
    read(group, Epoch(0), Outcome::kDecided);
  await_answers();
}

}  // namespace tenure::sim
