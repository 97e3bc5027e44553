#include "lab/sim/plan.h"

#include <algorithm>
#include <set>

#include "lab/sim/rng.h"
#include "pod/layout.h"
#include "pod/pod_map.h"

namespace tenure::sim {
namespace {

// Any time will do, but not one whose arithmetic is the same as that of zero.
constexpr WallTime kGenesis{1'800'000'000s + 123'456'789ns};

// At least one of the enum's values, and each with the given chance.
template <typename Enum>
std::vector<Enum> some_of(Rng& rng, size_t values, double chance) {
  std::vector<Enum> chosen{static_cast<Enum>(rng.below(values))};
  for (size_t value = 0; value < values; ++value) {
    if (rng.chance(chance)) chosen.push_back(static_cast<Enum>(value));
  }
  return chosen;
}

std::vector<RackId> stripe(uint32_t servers, uint32_t racks) {
  std::vector<RackId> of_server;
  for (uint32_t i = 0; i < servers; ++i) of_server.emplace_back(i % racks);
  return of_server;
}

bool cuts_power(Fault fault) { return fault == Fault::kPowerCut || fault == Fault::kBlackout; }

// Most pods are small, because a run's cost grows with the square of the cell.
uint32_t draw_servers(Rng& rng) {
  const double size = rng.fraction();
  if (size < 0.62) return rng.between(3, 5);
  if (size < 0.85) return rng.between(6, 8);
  if (size < 0.95) return rng.between(9, 12);
  // Places run short only in cells of 8.
  return size < 0.98 ? 16 : rng.between(13, 20);
}

void draw_shape(Rng& rng, pod::Shape& shape) {
  const uint32_t servers = shape.racks.size();
  const uint32_t racks = rng.between(1, std::min(servers, 6U));
  shape.racks = stripe(servers, racks);
  do shape.replicas = rng.among({3U, 3U, 5U, 5U, 7U});
  while (shape.replicas > servers);
  // There are no more groups than shards, so few shards make few groups.
  shape.shards = rng.chance(0.7) ? rng.between(1, 3) : rng.between(4, 3 * servers);
  shape.candidates = rng.chance(0.6) ? 0 : rng.between(1, racks);
  shape.groups_per_server = rng.chance(0.9) ? 1 : 2;
  shape.epoch = rng.among({5ms, 10ms, 10ms, 20ms, 40ms});
  // Only with thousands of shards to a group is a record too long for a takeover's first read.
  if (servers == 3 && rng.chance(0.01)) {
    shape.shards = 15'000;
    shape.groups_per_server = 1;
    shape.epoch = 40ms;
  }
}

void draw_tuning(Rng& rng, pod::Tuning& tuning) {
  tuning.timeout = tuning.heartbeat * rng.between(3, 4);
  // A timeout of little more than one beat.
  const bool rare = rng.chance(0.5);
  if (const uint32_t times = rng.below(4) + 2; rare && times > 2) {
    tuning.timeout += tuning.heartbeat * (times - 1);
    tuning.heartbeat *= times;
  }
  tuning.patience = tuning.timeout * rng.between(3, 6);
  tuning.replace_after = rng.chance(0.4) ? 1h : tuning.timeout * rng.between(1, 4);
  tuning.scrub_pause = rng.chance(0.5) ? 1h : tuning.heartbeat * rng.between(1, 3);
  tuning.checkpoint_bytes = rng.among({1U, 200U, 600U, 16'000U});
}

Conditions draw_conditions(Rng& rng) {
  Conditions conditions;
  conditions.memory_delay = rng.across(2us, 500us);
  conditions.message_delay = rng.across(20us, 500us);
  conditions.permission_delay = rng.across(2us, 1000us);
  conditions.step_delay = rng.across(20us, 500us);
  if (rng.chance(0.5)) conditions.piece_delay = rng.across(1us, 50us);
  conditions.piece_bytes = rng.among({16U, 56U, 56U, 104U, 104U});
  if (rng.chance(0.3)) conditions.loss = rng.among({0.003, 0.02, 0.1});
  if (rng.chance(0.3)) conditions.repeats = rng.among({0.01, 0.1});
  if (rng.chance(0.4)) conditions.stragglers = rng.among({0.003, 0.02, 0.1});
  conditions.overtaking = rng.chance(0.5);
  return conditions;
}

Storm draw_storm(Rng& rng, const Plan& plan) {
  const uint32_t servers = plan.shape.racks.size();
  Storm storm;
  storm.length = plan.tuning.timeout * rng.between(4, 16);
  storm.mean_gap = storm.length / rng.between(1, 12);
  storm.faults = some_of<Fault>(rng, kKindsOfFault, rng.among({0.1, 0.2, 0.5}));
  storm.backs = some_of<Back>(rng, kKindsOfBack, 0.4);
  storm.cues = some_of<Cue>(rng, kKindsOfCue, 0.3);
  storm.cue_chance = rng.among({0.03, 0.15, 0.5});
  storm.most_aimed = rng.between(0, 12);
  storm.most_wipes = rng.among({1U, 2U, 3U, 20U});
  if (rng.chance(0.3)) {
    storm.processes_left_dead = rng.chance(0.5) ? servers - 1 : rng.between(1, servers - 1);
  }
  if (rng.chance(0.2)) storm.memories_left_dead = rng.between(1, plan.shape.replicas / 2 + 1);
  storm.lasting_cut = storm.processes_left_dead + storm.memories_left_dead == 0 && rng.chance(0.2);
  return storm;
}

std::map<ServerId, Duration> draw_slow_disks(Rng& rng, const Plan& plan) {
  const double share = rng.among({0.3, 0.6, 1.0});
  std::map<ServerId, Duration> disks;
  for (ServerId id; id.value < plan.shape.racks.size(); ++id) {
    if (rng.chance(share)) disks[id] = rng.across(1ms, plan.storm.length);
  }
  return disks;
}

}  // namespace

Plan calm_plan(uint64_t seed, uint32_t servers, uint32_t replicas, uint32_t shards) {
  Plan plan{.seed = seed};
  plan.shape.pod = PodId(mix(seed + 1));
  plan.shape.racks = stripe(servers, 6);
  plan.shape.replicas = replicas;
  plan.shape.shards = shards;
  plan.shape.genesis = kGenesis;
  return plan;
}

Plan draw_plan(uint64_t seed, std::optional<uint32_t> servers) {
  Rng rng(seed);
  const uint32_t drawn_servers = draw_servers(rng);
  Plan plan = calm_plan(seed, servers.value_or(drawn_servers), 3, 1);
  draw_shape(rng, plan.shape);
  draw_tuning(rng, plan.tuning);
  plan.sync_writes = rng.chance(0.5);
  plan.conditions = draw_conditions(rng);
  plan.conditions.pulses_wait = mix(plan.seed + 1) % 2 == 0;
  plan.storm = draw_storm(rng, plan);
  // Only an epoch of several timeouts has room for one failover after another.
  Rng failover_rng(mix(seed) + 1);
  plan.tuning.fails_over_early = failover_rng.chance(0.9);
  if (failover_rng.chance(0.1)) plan.shape.epoch = plan.tuning.timeout * failover_rng.between(2, 4);
  // After a recovery, 68 epochs must pass with nothing to see. Where one is likely, keep them
  // short.
  if (std::ranges::any_of(plan.storm.faults, cuts_power) && !plan.sync_writes &&
      plan.shape.shards < 1000)
    plan.shape.epoch = 5ms;
  plan.load = {.calls_per_epoch = rng.between(1, 6),
               .at_once_share = rng.among({0.0, 0.3, 0.9}),
               .watchers = rng.between(0, 2)};
  if (rng.chance(0.5)) plan.tuning.most_cells_without_fanout_cache = 0;
  plan.tuning.rollbacks = Rng(mix(~seed)).among({0U, 1U, 1U, 1U, 2U, 3U});
  plan.load.server_watchers = rng.chance(plan.shape.racks.size() > pod::kCellSize ? 0.5 : 0.1);
  plan.conditions.keys_per_window = rng.among({1U, 2U, 3U, 256U});
  if (plan.sync_writes && rng.chance(0.15)) plan.storm.slow_disks = draw_slow_disks(rng, plan);
  Rng storage_rng(mix(seed) + 2);
  if (storage_rng.chance(0.3)) plan.load.sets_per_timeout = storage_rng.between(1, 12);
  plan.shape.keeps_sets = plan.load.sets_per_timeout > 0 || Rng(mix(seed) + 33).chance(0.5);
  if (storage_rng.chance(0.25) && plan.shape.shards < 1000) {
    plan.tuning.failback_after = storage_rng.across(1ms, 4 * plan.tuning.timeout);
  }
  plan.storm.failed_reads = Rng(mix(seed) + 100).among({0.0, 0.0, 0.0, 0.0, 0.2, 0.8});
  plan.load.runs = storage_rng.chance(0.25);
  Rng tenures_rng(mix(seed) + 42);
  plan.load.out_of_sync = tenures_rng.chance(0.5);
  plan.load.hand_overs = tenures_rng.chance(0.5);
  plan.load.serves = tenures_rng.chance(0.4) && !plan.load.runs;
  plan.load.resigns = tenures_rng.chance(0.5);
  return plan;
}

Plan with_wild_clocks(Plan plan) {
  plan.kind = Kind::kClocks;
  plan.storm.wild_clocks = true;
  // Up to 57 years, as when a clock has lost its battery.
  if (Rng(mix(plan.seed) + 7).chance(0.25)) plan.storm.clock_errors_times = 50'000;
  plan.storm.faults.insert(plan.storm.faults.end(), 1 + plan.storm.faults.size() / 3, Fault::kSkew);
  return plan;
}

Plan with_daemons(Plan plan) {
  plan.kind = Kind::kDaemons;
  plan.tuning.keepalive = true;
  plan.tuning.cold_start = 3 * plan.tuning.timeout;
  return plan;
}

Plan with_zones(Plan plan) {
  Rng rng(mix(plan.seed) + 35);
  if (rng.chance(0.5)) plan = with_changes(std::move(plan));
  plan.kind = Kind::kZones;
  plan.tuning.replace_after = plan.tuning.timeout * rng.between(1, 3);
  // The last checks want every dead memory replaced, which the zones may forbid.
  plan.storm.memories_left_dead = 0;
  const uint32_t zones = rng.between(3, 4);
  for (;;) {
    std::set<ZoneId> used;
    for (ServerId id; id.value < plan.shape.racks.size(); ++id) {
      const ZoneId zone(rng.below(rng.chance(0.5) ? 2 : zones));
      plan.shape.labels.set(id, {zone, rng.among({1U, 1U, 2U, 5U})});
      used.insert(zone);
    }
    const auto layout = pod::Layout::make_new(plan.shape);
    if (!layout || used.size() < 3) continue;
    plan.shape = layout->shape();
    return plan;
  }
}

Plan with_changes(Plan plan) {
  Rng rng(mix(plan.seed));
  plan.storm.changes = rng.between(1, 8);
  plan.storm.length *= 2;
  plan.storm.mean_gap *= rng.between(2, 6);
  // A change can finish only on servers that run. In the end all processes but one die instead.
  plan.storm.processes_left_dead = plan.storm.memories_left_dead = 0;
  plan.storm.lasting_cut = false;
  // Disks that are written behind may all forget a change, and with it the servers that it added.
  plan.sync_writes |= std::ranges::any_of(plan.storm.faults, cuts_power);
  return plan;
}

Plan with_rollback(Plan plan) {
  plan.kind = Kind::kRollbacks;
  plan.storm = {};
  // Otherwise a copy of a running host's disk is known to be incomplete.
  plan.sync_writes = true;
  if (plan.shape.shards < 1000) plan.shape.epoch = 5ms;
  return plan;
}

Plan with_turnover(Plan plan) {
  Rng rng(mix(plan.seed) + 35);
  if (const double choice = rng.fraction(); choice < 0.15) {
    plan = with_changes(std::move(plan));
  } else if (choice < 0.2) {
    plan = with_disasters(std::move(plan));
  } else if (choice < 0.3) {
    plan = with_daemons(std::move(plan));
  }
  plan.kind = Kind::kShards;
  plan.shape.keeps_sets = true;
  plan.load.shard_calls_per_timeout = rng.between(2, 16);
  return plan;
}

Plan with_excusals(Plan plan) {
  Rng rng(mix(plan.seed) + 51);
  if (const double choice = rng.fraction(); choice < 0.15) {
    plan = with_changes(std::move(plan));
  } else if (choice < 0.25) {
    plan = with_disasters(std::move(plan));
  } else if (choice < 0.45) {
    plan = with_daemons(std::move(plan));
  } else if (choice < 0.5) {
    plan = with_wild_clocks(std::move(plan));
  } else if (choice < 0.6) {
    plan = with_turnover(std::move(plan));
  }
  plan.kind = Kind::kExcusals;
  plan.shape.keeps_sets = plan.tuning.fails_over_early = true;
  const size_t racks = std::set(plan.shape.racks.begin(), plan.shape.racks.end()).size();
  if (rng.chance(0.7)) plan.shape.candidates = std::min<size_t>(racks, 3);
  plan.tuning.min_copies = rng.among({1U, 1U, 2U});
  plan.load.sets_per_timeout = rng.between(1, 12);
  plan.load.runs = false;
  plan.load.serves = true;
  plan.load.keepers = rng.among({1.0, 1.0, 0.7});
  plan.works_at_once = rng.among({1U, 1U, 3U});
  return plan;
}

Plan with_homes(Plan plan) {
  plan = with_excusals(std::move(plan));
  if (plan.storm.changes == 0) plan = with_changes(std::move(plan));
  plan.kind = Kind::kHomes;
  Rng rng(mix(plan.seed) + 61);
  plan.load.rehomings = rng.between(4, 24);
  plan.tuning.fails_over_early = rng.chance(0.9);
  return plan;
}

Plan with_upgrades(Plan plan) {
  Rng rng(mix(plan.seed) + 58);
  if (const double choice = rng.fraction(); choice < 0.2) {
    plan = with_changes(std::move(plan));
  } else if (choice < 0.25) {
    plan = with_disasters(std::move(plan));
  } else if (choice < 0.4) {
    plan = with_daemons(std::move(plan));
  } else if (choice < 0.5) {
    plan = with_wild_clocks(std::move(plan));
  } else if (choice < 0.7) {
    plan = with_excusals(std::move(plan));
  }
  plan.kind = Kind::kUpgrades;
  plan.storm.switches = rng.between(1, 4);
  // As with changes: the only copies of a decided map could lie there.
  plan.storm.memories_left_dead = 0;
  // A switch and its restart take several times the patience.
  plan.storm.length = std::max(plan.storm.length, plan.tuning.patience * 8);
  return plan;
}

Plan with_disasters(Plan plan) {
  plan = with_changes(std::move(plan));
  plan.kind = Kind::kForks;
  plan.storm.disasters = 2;
  plan.storm.length = std::max(plan.storm.length, plan.tuning.timeout * 40);
  if (plan.shape.shards < 1000) plan.shape.epoch = 5ms;
  return plan;
}

}  // namespace tenure::sim
