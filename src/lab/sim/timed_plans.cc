// The plans whose runs are timed. plan.cc has those that look for races.

#include <algorithm>

#include "lab/sim/bounds.h"
#include "lab/sim/plan.h"
#include "lab/sim/rng.h"
#include "server/colocation/tuning.h"

namespace tenure::sim {
namespace {

// What `tenure init` assumes of a server that has a machine to itself.
constexpr uint32_t kCoresOfOwnMachine = 2;

struct Possibility {
  Trouble trouble;
  std::vector<Victims> victims;
};

using enum Victims;

// One that is listed twice is twice as likely.
const std::vector<Possibility> kInService = {
    {Trouble::kProcessesDie, {kOne, kLeader, kRack, kCell}},
    {Trouble::kProcessesDie, {kMajority, kMajority, kAllButOne}},
    {Trouble::kProcessesExit, {kOne, kLeader, kCell, kMajority, kAllButOne}},
    {Trouble::kMemoriesDie, {kOne, kLeader, kRack}},
    {Trouble::kServersDie, {kOne, kLeader, kRack, kCell}},
    {Trouble::kProcessesPause, {kOne, kLeader, kRack, kMajority}},
    {Trouble::kMachineStalls, {kOne, kLeader}},
    {Trouble::kMessagesCut, {kOne, kLeader, kRack, kCell}},
    {Trouble::kMemoriesCut, {kOne, kLeader, kRack}},
    {Trouble::kAllCut, {kOne, kLeader, kRack}},
    {Trouble::kPairsCut, {kOne, kLeader}},
    {Trouble::kSlowLinks, {kOne, kLeader, kRack}},
    {Trouble::kJitter, {kOne, kLeader, kRack}},
    {Trouble::kLoss, {kOne, kLeader, kRack}},
    {Trouble::kSlowDisks, {kOne, kLeader, kAll}},
    {Trouble::kOverload, {kAll}},
};

Incident draw_incident(Rng& rng, Plan& plan, const std::vector<Possibility>& among) {
  const Possibility drawn = rng.among(among);
  Incident incident{drawn.trouble, rng.among(drawn.victims)};
  if (drawn.trouble == Trouble::kSlowDisks) plan.sync_writes = true;
  const Duration timeout = plan.tuning.timeout;
  const bool may_be_brief =
      drawn.trouble == Trouble::kProcessesDie || drawn.trouble == Trouble::kProcessesExit ||
      drawn.trouble == Trouble::kProcessesPause || drawn.trouble == Trouble::kMachineStalls ||
      drawn.trouble >= Trouble::kDaemonsHang;
  incident.length = may_be_brief && rng.chance(0.3) ? rng.between(timeout / 8, 2 * timeout)
                                                    : rng.between(800ms, 1600ms);
  return incident;
}

// Faults of processes alone, which leave every memory's clock in the count.
const std::vector<Possibility> kOfProcesses = {
    {Trouble::kProcessesDie, {kOne, kLeader, kMajority, kAllButOne}},
    {Trouble::kProcessesPause, {kOne, kLeader}},
};

const std::vector<Possibility> kOfDaemons = {
    {Trouble::kDaemonsHang, {kOne, kLeader, kCell, kMajority, kMajority, kAllButOne}},
    {Trouble::kDaemonsExit, {kOne, kLeader, kRack, kMajority, kMajority, kAllButOne}},
    {Trouble::kDaemonsLeave, {kOne, kLeader, kRack, kMajority, kAllButOne}},
};

const std::vector<Possibility> kLasting = {
    {Trouble::kProcessClocksWrong, {kOne, kLeader, kMajority, kAll}},
    {Trouble::kHostClocksWrong, {kLeader, kAll}},
    {Trouble::kAllClocksAhead, {kAll}},
    {Trouble::kServersDie, {kMapReplica}},
    {Trouble::kBlackout, {kOne, kLeader, kMapReplica}},
    {Trouble::kProcessesDie, {kCell, kMajority, kAllButOne}},
    {Trouble::kMemoriesDie, {kOne, kRack}},
    {Trouble::kMessagesCut, {kOne, kLeader, kRack}},
    {Trouble::kMemoriesCut, {kOne, kLeader, kRack}},
    {Trouble::kPairsCut, {kOne, kLeader}},
    {Trouble::kJitter, {kLeader, kRack}},
    {Trouble::kLoss, {kLeader, kRack}},
    {Trouble::kSlowDisks, {kLeader, kMajority, kAll}},
};

void draw_lasting_incidents(Rng& rng, Plan& plan) {
  Incident incident = draw_incident(rng, plan, kLasting);
  const Trouble trouble = incident.trouble;
  if (trouble == Trouble::kServersDie) {
    // One after another, each with time for the pod to mend itself, while its cell has a spare.
    incident.for_good = true;
    incident.length = plan.tuning.replace_after + 10s;
    const uint32_t servers = plan.shape.racks.size();
    const uint32_t spares = servers / pod::cells_for(servers) - plan.shape.replicas;
    plan.incidents.assign(std::max(spares, 1U), incident);
  } else if (trouble == Trouble::kBlackout) {
    plan.sync_writes = true;
    plan.incidents = {incident};
  } else {
    incident.length = rng.between(65s, 130s);
    if (trouble >= Trouble::kProcessClocksWrong) {
      incident.meanwhile = {draw_incident(rng, plan, kOfProcesses)};
      incident.meanwhile.push_back(draw_incident(rng, plan, kOfProcesses));
    }
    plan.incidents = {incident};
  }
  plan.incidents.push_back(draw_incident(rng, plan, kOfProcesses));
}

}  // namespace

Plan shipped_plan(uint64_t seed, uint32_t servers, std::optional<Cpu> cpu) {
  Plan plan = calm_plan(seed, servers, servers < 5 ? 3 : 5, pod::Shape().shards);
  plan.kind = Kind::kShipped;
  plan.cpu = cpu.value_or(Cpu{.servers = 1, .cores = kCoresOfOwnMachine});
  plan.shape.candidates = 3;
  const uint32_t machines = (servers + plan.cpu.servers - 1) / plan.cpu.servers;
  plan.tuning = server::choose_tuning(servers, machines * plan.cpu.cores, plan.shape.epoch);
  plan.conditions.permission_delay = 250us;
  plan.conditions.attach_delay = 2ms;
  plan.load = {.calls_per_epoch = 2, .moves_per_epoch = plan.shape.shards / 100};
  return plan;
}

Plan draw_shipped_plan(uint64_t seed, std::optional<uint32_t> servers) {
  Rng rng(mix(seed));
  const uint32_t drawn = rng.chance(0.9) ? 48 : rng.among({104U, 200U, 200U, 400U, 1000U});
  const uint32_t size = servers.value_or(drawn);
  std::optional<Cpu> shared;
  if (rng.chance(0.5)) shared = rng.among({Cpu{8, 8}, Cpu{48, 32}, Cpu{48, 16}});

  Plan plan = shipped_plan(seed, size, shared);
  // A large pod has a group for each server if it is from before release 0.4, and a few in each
  // cell if it is from before 0.6.
  const uint32_t groups = pod::groups_for(size, plan.shape.shards);
  if (groups != 0 && mix(seed + 1) % 2) {
    plan.shape.groups_per_cell = std::max<size_t>(2, (groups - 1) / pod::cells_for(size) + 1);
  } else if (mix(seed + 2) % 2 == 0) {
    plan.shape.groups = groups;
  }
  plan.shape.candidates = rng.among({0, 3});
  plan.sync_writes = rng.chance(0.5);
  for (uint32_t count = rng.between(1, 3); count > 0; --count) {
    plan.incidents.push_back(draw_incident(rng, plan, kInService));
  }
  return plan;
}

Plan lasting_plan(uint64_t seed, uint32_t servers) {
  Plan plan = shipped_plan(seed, servers);
  plan.kind = Kind::kLasting;
  plan.cpu = {};
  plan.shape.shards = 4 * servers;
  plan.shape.candidates = 0;
  plan.load = {.calls_per_epoch = 1, .moves_per_epoch = 1};
  return plan;
}

Plan draw_lasting_plan(uint64_t seed, std::optional<uint32_t> servers) {
  Rng rng(mix(seed));
  const uint32_t drawn = rng.among({5, 6, 8, 8, 8, 16});
  Plan plan = lasting_plan(seed, servers.value_or(drawn));
  plan.sync_writes = rng.chance(0.5);
  if (rng.chance(0.7)) plan.tuning.replace_after = rng.between(2s, 10s);
  draw_lasting_incidents(rng, plan);
  if (rng.chance(0.3)) plan.tuning.failback_after = 1s;
  plan.shape.candidates = rng.among({0, 3});
  return plan;
}

Plan draw_pileup_plan(uint64_t seed, std::optional<uint32_t> servers) {
  Rng rng(mix(seed));
  const uint32_t drawn = rng.among({5, 6, 8, 8, 12, 16, 16, 24});
  Plan plan = lasting_plan(seed, servers.value_or(drawn));
  plan.kind = Kind::kPileups;
  plan.sync_writes = rng.chance(0.7);
  plan.shape.candidates = rng.among({0, 3});
  plan.tuning.replace_after = rng.between(1s, 4s);
  if (rng.chance(0.3)) {
    plan.shape.shards *= 100;
    plan.load.moves_per_epoch = plan.shape.shards / 2;
    plan.conditions.piece_delay = 50us;
  }
  for (uint32_t count = rng.between(2, 4); count > 0; --count) {
    plan.burdens.push_back(static_cast<Burden>(rng.below(kPlainBurdens)));
  }
  return plan;
}

Plan draw_standoff_plan(uint64_t seed, std::optional<uint32_t> servers) {
  Rng rng(mix(seed));
  const uint32_t drawn = rng.among({5, 9, 16, 16, 24, 32, 40});
  Plan plan = lasting_plan(seed, servers.value_or(drawn));
  plan.kind = Kind::kStandoffs;
  plan.sync_writes = rng.chance(0.7);
  plan.shape.candidates = rng.among({0, 3});
  plan.shape.shards *= 4;
  plan.tuning.replace_after = rng.between(1s, 4s);
  plan.load = {};
  for (uint32_t count = rng.between(1, 3); count > 0; --count) {
    const size_t first = rng.chance(0.75) ? kPlainBurdens : 0;
    plan.burdens.push_back(static_cast<Burden>(first + rng.below(kKindsOfBurden - first)));
  }
  return plan;
}

Plan draw_timed_daemons_plan(uint64_t seed, std::optional<uint32_t> servers) {
  Rng rng(mix(seed));
  const uint32_t drawn = rng.among({5, 8, 16, 48});
  Plan plan = lasting_plan(seed, servers.value_or(drawn));
  plan.kind = Kind::kDaemons;
  plan.tuning.keepalive = true;
  plan.shape.candidates = rng.among({0, 3});
  for (const auto* among : {&kOfDaemons, rng.among({&kOfProcesses, &kInService}), &kOfDaemons}) {
    plan.incidents.push_back(draw_incident(rng, plan, *among));
  }
  return plan;
}

}  // namespace tenure::sim
