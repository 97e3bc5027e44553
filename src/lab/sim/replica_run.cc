#include "lab/sim/replica_run.h"

#include <fmt/ranges.h>

namespace tenure::sim {
namespace {

// A recovery alone passes over 68 epochs, and a fill that has failed often waits for 16 patiences.
constexpr Duration kTimeToMend = 6s;
constexpr Duration kBetweenLooks = 10ms;

}  // namespace

ReplicaRun::ReplicaRun(Simulation& simulation) : simulation_(simulation) {
  world_.daemon(pod_.servers().back());
}

void ReplicaRun::go_through() {
  is_loading_ = true;
  call_at_random();
  faults_.begin_storm();
  rebirths_.begin_storm();
  simulation_.run_storm();
  faults_.end_storm();
  rebirths_.end_storm();
  await_changes();
  await_service();
  await_homes();
  kill_for_good();
  await_service();
  is_loading_ = false;
  harness_.scheduler.halt();
}

// The low shards get most of the calls, and the high ones are often idle. Calls often go to whoever
// believes that it is the primary, rightly or not.
void ReplicaRun::call_at_random() {
  if (!is_loading_) return;
  const uint32_t shard = rng_.below(rng_.between(1, harness_.plan.shape.shards));
  const bool asks_all = rng_.chance(0.2);
  for (const auto& daemon : world_.daemons) {
    if (!asks_all && !daemon->is_writable(shard)) continue;
    for (int calls = rng_.among({1, 1, 1, 4}); calls > 0; --calls) {
      const uint32_t list = rng_.below(kListsInShard);
      daemon->call(shard, list, rng_.chance(world_.plan.share_of_writes));
    }
  }
  harness_.scheduler.after(rng_.between(0ns, 2 * world_.plan.between_calls),
                           [this] { call_at_random(); });
}

void ReplicaRun::await(const Complaint& complain) {
  const Instant deadline = harness_.now() + kTimeToMend;
  while (!harness_.failure()) {
    faults_.undrain_all();
    std::string first;
    for (uint32_t shard = 0; shard < harness_.plan.shape.shards; ++shard) {
      if (world_.oracle.is_beyond_help(shard)) continue;
      const std::string complaint = complain(shard);
      if (first.empty() && !complaint.empty()) first = fmt::format("shard {} {}", shard, complaint);
    }
    if (first.empty()) return;
    if (harness_.now() >= deadline) return harness_.fail("stall", "{}", first);
    harness_.scheduler.run_for(kBetweenLooks);
  }
}

// A removal may have to wait for an operator's word about a blank disk.
void ReplicaRun::await_changes() {
  const Instant deadline = harness_.now() + kTimeToMend;
  while (faults_.undrain_all() || harness_.layout.map().is_in_flux()) {
    if (harness_.now() >= deadline)
      return harness_.fail("stall", "a change of servers does not end");
    simulation_.human.nudge();
    for (uint32_t shard = 0; shard < harness_.plan.shape.shards; ++shard) {
      help_shard_in_doubt(shard);
      follow_advice(shard);
    }
    harness_.scheduler.run_for(kBetweenLooks);
    if (harness_.failure()) return;
  }
}

// The removal names a shard that is in doubt, and gives two steps for one that no daemon can give a
// primary: no daemon has a copy of it, or all its members are leaving.
void ReplicaRun::help_shard_in_doubt(uint32_t shard) {
  if (!world_.is_in_doubt(shard)) return;
  const auto lacks_it = [&](const auto& disk) { return disk[shard].stamp.is_blank(); };
  if (std::ranges::all_of(world_.disks, lacks_it))
    world_.daemon(rng_.among(world_.homes_of(shard))).call(shard, /*list=*/0, /*is_write=*/false);
  const replica::Servers members = world_.members_of(shard);
  const auto is_leaving = [&](ServerId id) {
    return harness_.layout.map().standing_of(id) == pod::Standing::kLeaving;
  };
  if (std::ranges::all_of(members, is_leaving) && is_time_to_act(shard))
    simulation_.human.change(pod_.any_process(), pod::Drain{{members.front()}, false});
}

// An operator waits for the last step to take effect.
bool ReplicaRun::is_time_to_act(uint32_t shard) {
  Instant& since = advice_followed_at_.try_emplace(shard, harness_.now()).first->second;
  if (harness_.now() < since + kTimeToMend / 8) return false;
  since = harness_.now();
  return true;
}

// Each list must be read, and written too if enough homes are alive.
void ReplicaRun::await_service() {
  using Served = std::array<bool, kListsInShard>;
  const auto served = std::make_shared<std::vector<Served>>(harness_.plan.shape.shards);
  const auto is_running = [this](ServerId id) { return world_.daemon(id).running(); };
  await([&](uint32_t shard) -> std::string {
    const replica::Servers homes = world_.homes_of(shard);
    const size_t living = std::ranges::count_if(homes, is_running);
    if (std::ranges::all_of((*served)[shard], std::identity())) return {};
    // A view may excuse servers whose processes alone have died, and leave a member whose daemon
    // has died unnoticed. The shard then has none of its copies, whichever homes live.
    if (std::ranges::none_of(world_.members_of(shard), is_running)) {
      if (living > 0) harness_.count("excused: looks at shards whose members are all dead");
      return {};
    }
    const bool takes_writes =
        living >= std::min<size_t>(homes.size(), world_.plan.options.min_copies);
    const auto holds_reads_up = [&](const auto& daemon) {
      return daemon->notice(shard).trouble == replica::Trouble::kLoneWrite;
    };
    if (!takes_writes && std::ranges::any_of(world_.daemons, holds_reads_up)) {
      harness_.count("excused: looks at shards whose last write may be on one copy");
      return {};
    }
    for (uint32_t list = 0; list < kListsInShard; ++list) {
      if ((*served)[shard][list]) continue;
      world_.daemons[rng_.below(world_.daemons.size())]->call(
          shard, list, takes_writes, [=] { (*served)[shard][list] = true; });
    }
    follow_advice(shard);
    return fmt::format("does not serve, with the set {} and the homes {}",
                       fmt::join(world_.members_of(shard), ","), fmt::join(homes, ","));
  });
}

// The load stops, so that the copies can be compared.
void ReplicaRun::await_homes() {
  const bool was_loading = std::exchange(is_loading_, false);
  await(std::bind_front(&ReplicaRun::complain_of_copies, this));
  harness_.scheduler.run_for(2 * world_.plan.between_calls);
  is_loading_ = was_loading;
  call_at_random();
}

std::string ReplicaRun::complain_of_copies(uint32_t shard) const {
  const replica::Servers homes = world_.homes_of(shard);
  const replica::Servers members = world_.members_of(shard);
  if (!std::ranges::is_permutation(members, homes)) {
    return fmt::format("keeps the set {}, though its homes are {}", fmt::join(members, ","),
                       fmt::join(homes, ","));
  }
  const StoredCopy& first = world_.disks[homes.front().value][shard];
  for (const ServerId server : pod_.servers()) {
    const StoredCopy& copy = world_.disks[server.value][shard];
    if (!replica::has(homes, server)) {
      if (!copy.stamp.is_blank()) return fmt::format("leaves a copy on server {}", server);
    } else if (copy.stamp.version != world_.auditor.sets.set_of(shard).version ||
               copy.stamp != first.stamp || copy.lists != first.lists ||
               !world_.oracle.has_all_answered(shard, copy) ||
               !world_.daemons[server.value]->has_stamped(shard)) {
      return fmt::format("has a copy on server {} that is not in sync", server);
    }
  }
  return {};
}

// An operator does as the last line of any daemon's log says, and checks only what that line tells
// it to. The oracle goes on demanding every write.
void ReplicaRun::follow_advice(uint32_t shard) {
  for (const auto& daemon : world_.daemons) {
    const replica::Notice notice = daemon->notice(shard);
    if (notice.trouble != replica::Trouble::kBlankDisk || !notice.silent.empty()) continue;
    const bool gives_word = rng_.chance(0.5);
    if (!gives_word && notice.version != world_.auditor.sets.set_of(shard).version) continue;
    if (!is_time_to_act(shard)) return;
    if (gives_word) {
      harness_.count("replicas: words about lost disks");
      return simulation_.human.change(
          pod_.any_process(),
          pod::LoseDisks{{notice.servers.begin(), notice.servers.end()}, harness_.epoch() + 1});
    }
    const ServerId chosen = notice.newest.value_or(notice.servers.front());
    // The pod resets no set to a server that is leaving, so that removal is called off.
    if (harness_.layout.map().standing_of(chosen) == pod::Standing::kLeaving)
      return simulation_.human.change(pod_.any_process(), pod::Drain{{chosen}, false});
    harness_.count("replicas: resets by an operator");
    world_.oracle.note_reset(shard, chosen);

    simulation_.primaries.set(
        world_.informed_process(), std::nullopt,
        {.shard = shard, .version = notice.version, .servers = {chosen}, .resets = true});
  }
}

// One process stays. A daemon that dies takes its process along, unless the pod can notice.
void ReplicaRun::kill_for_good() {
  if (harness_.failure()) return;
  std::vector<ServerId> servers = rng_.sample(pod_.servers(), pod_.servers().size());
  servers.pop_back();
  const double processes = rng_.among({0.0, 0.0, 0.5, 1.0});
  for (const ServerId server : servers) {
    const bool dies = rng_.chance(0.35);
    if (dies) world_.daemons[server.value]->crash();
    if (rng_.chance(processes) || (dies && !harness_.plan.tuning.keepalive))
      pod_.process(server).crash();
  }
}

}  // namespace tenure::sim
