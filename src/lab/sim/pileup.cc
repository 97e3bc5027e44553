#include "lab/sim/pileup.h"

#include <algorithm>

#include "consensus/quorum.h"
#include "lab/sim/bounds.h"
#include "lab/sim/trace_text.h"

namespace tenure::sim {
namespace {

constexpr Duration kLongestPast = 8s;
constexpr Duration kLongestGap = 3s;
// For so long there must be nothing to complain of. It is longer than any pause between two tries.
constexpr Duration kRest = 10s;
// Besides the waits for memories that are replaced, one after another.
constexpr Duration kTimeToRest = 30s;

}  // namespace

void Pileup::go_through() {
  const Plan& plan = harness_.plan;
  harness_.scheduler.run_for(kTimeToReturn);
  clients_.start_load();
  harness_.scheduler.run_for(harness_.rng.between(0ns, kLongestPast));
  for (const Burden burden : plan.burdens) {
    harness_.count(fmt::format("burden: {}", name(burden)));
    harness_.note("BURDEN {}", name(burden));
    deal(burden);
    harness_.scheduler.run_for(harness_.rng.across(1ms, kLongestGap));
  }
  clients_.stop_load();
  await_rest();
  harness_.scheduler.halt();
}

void Pileup::deal(Burden burden) {
  if (burden == Burden::kPodGrows) return grow();
  if (burden >= Burden::kCrashLoop) return standoffs_.deal(burden);
  if (burden >= Burden::kMessagesCut) return cut(burden);
  const Duration slowness = harness_.rng.across(1ms, harness_.plan.tuning.timeout / 2);
  for (const ServerId id : some_servers(burden == Burden::kProcessesDie)) {
    Memory& memory = pod_.memory(id);
    switch (burden) {
      case Burden::kProcessesDie:
        pod_.process(id).crash();
        break;
      case Burden::kServersDie:
        pod_.process(id).crash();
        [[fallthrough]];
      case Burden::kMemoriesDie:
        memory.die(Death::kKilled);
        break;
      case Burden::kDisksEmptied:
        memory.die(Death::kKilled);
        memory.start(Back::kEmpty);
        break;
      case Burden::kHostsHang:
        memory.set_hung(true);
        useless_.insert(id);
        break;
      case Burden::kDisksFill:
      case Burden::kDisksHang:
        memory.set_disk(burden == Burden::kDisksFill ? memory::Access::kFailed
                                                     : memory::Access::kBusy);
        useless_.insert(id);
        break;
      case Burden::kDisksUnreadable:
        memory.set_unreadable(true);
        useless_.insert(id);
        break;
      case Burden::kDisksSlow:
        memory.slow_disk(slowness * 10);
        slowest_sync_ = std::max(slowest_sync_, slowness * 10);
        break;
      default:
        pod_.wire.slow(id, slowness);
    }
  }
}

// Faults that fall close together meet more often, so most aim at one group.
Pileup::Servers Pileup::some_servers(bool may_be_many) {
  Rng& rng = harness_.rng;
  const pod::Layout& layout = harness_.layout;
  const GroupId group(rng.chance(0.7) ? 0 : rng.below(layout.groups()));
  const auto cell = layout.servers_in(layout.cell_of(group));
  Servers servers = rng.sample(Servers(cell.begin(), cell.end()), rng.among({1, 1, 2}));
  if (may_be_many && rng.chance(0.6)) {
    const Servers all = pod_.servers();
    servers = rng.among({Servers(cell.begin(), cell.end()), rng.sample(all, all.size() / 2 + 1),
                         rng.sample(all, all.size() - 1)});
  }
  harness_.note("it picks {}", fmt::join(servers, ","));
  return servers;
}

void Pileup::cut(Burden burden) {
  Rng& rng = harness_.rng;
  Cut cut{.picked = std::vector(pod_.processes.size(), false),
          .messages = burden != Burden::kMemoriesCut,
          .memory = burden != Burden::kMessagesCut,
          .one_way = rng.chance(0.3)};
  for (const ServerId id : some_servers(rng.chance(0.3))) cut.picked[id.value] = true;
  if (burden == Burden::kPairsCut) cut.only_from = some_servers(true);
  harness_.note("one way {}", cut.one_way);
  pod_.wire.cut(std::move(cut));
}

// So that groups move while the other faults strike.
void Pileup::grow() {
  pod::Add add;
  for (uint32_t i = 0; i < pod::kCellSize; ++i) {
    add.newcomers.push_back({RackId(i % 6), fmt::format("{}-{}", pod_.processes.size(), i)});
  }
  human_.change(pod_.any_process(), std::move(add));
}

void Pileup::await_rest() {
  const Plan& plan = harness_.plan;
  const Instant deadline =
      harness_.now() + kTimeToRest + plan.tuning.replace_after * int{pod::kCellSize};
  uint64_t ballots = pod_.ballots;
  std::string last;
  for (Instant quiet_since = harness_.now();
       harness_.now() - quiet_since < kRest && !harness_.failure();) {
    harness_.scheduler.run_for(plan.shape.epoch);
    std::string complaint;
    bool all_must_settle = true;
    for (GroupId group; group.value < harness_.layout.groups(); ++group) {
      all_must_settle &= must_settle(group);
      const std::string own = complain_of(group);
      if (complaint.empty() && !own.empty()) complaint = fmt::format("group {} {}", group, own);
    }
    // A group that cannot resume may go on trying.
    if (std::exchange(ballots, pod_.ballots) != ballots && all_must_settle && complaint.empty() &&
        !standoffs_.has_just_looped()) {
      complaint = "leadership does not come to rest";
    }
    if (complaint.empty()) continue;
    if (complaint != last) harness_.note("not at rest: {}", complaint);
    if (harness_.now() > deadline) harness_.fail("stall", "{}", complaint);
    last = std::move(complaint);
    quiet_since = harness_.now();
  }
}

std::string Pileup::complain_of(GroupId group) {
  const Duration allowed =
      kTimeToReturn + kSyncsToSettle * (slowest_sync_ + standoffs_.round_trip());
  const uint64_t ballots = pod_.ballots_in[group];
  if (std::exchange(last_ballots_[group], ballots) != ballots && must_settle(group) &&
      !standoffs_.has_just_looped())
    return "keeps changing its leader";
  if (auditor_.settled(group) < harness_.layout.epoch_at(harness_.wall() - allowed)) {
    return must_settle(group) ? "does not settle, though a process reaches its majority" : "";
  }
  const std::vector<ownership::Value> values = auditor_.values_in_force(group);
  const bool has_moved = std::exchange(last_values_[group], values) != values;
  for (const ownership::Value value : values) {
    if (value.primary == ownership::kNoPrimary) continue;
    const ServerId primary(value.primary);
    if (!pod_.process(primary).live() && !standoffs_.is_looping(primary))
      return fmt::format("keeps dead primary {}", primary);
  }
  return has_moved && !standoffs_.has_just_looped() ? "moves shards for no new reason" : "";
}

bool Pileup::must_settle(GroupId group) const {
  const consensus::Record& last = auditor_.log_oracle(group).last_decided().record;
  return std::ranges::any_of(pod_.servers(), [&](ServerId process) {
    const auto serves = [&](const consensus::Member& member) {
      const Memory& memory = pod_.memory(member.memory);
      return memory.running() && memory.incarnation() == member.incarnation &&
             !useless_.contains(member.memory) && !pod_.wire.is_parted(process, member.memory);
    };
    return pod_.process(process).live() && !standoffs_.is_looping(process) &&
           consensus::majority(last.before, serves) && consensus::majority(last.after, serves) &&
           auditor_.recoverability(group).can_resume(process);
  });
}

}  // namespace tenure::sim
