#include "lab/sim/rollback.h"

namespace tenure::sim {

void Rollback::go_through() {
  Rng& rng = harness_.rng;
  const Duration timeout = harness_.plan.tuning.timeout;
  const bool logs_stay = rng.chance(0.25);
  simulation_.clients.start_load();
  harness_.scheduler.run_for(rng.between(0ns, 4 * timeout));
  for (Memory& memory : pod_.memories) memory.copy_disk();
  // The map's log may end with that change, which then lies in no log.
  if (!logs_stay && rng.chance(0.3)) {
    simulation_.human.change(pod_.any_process(), pod::Drain{{rng.among(pod_.servers())}});
  }
  let_every_group_settle();
  harness_.scheduler.run_for(rng.between(2 * timeout, 4 * timeout));
  put_copies_back(logs_stay);
}

void Rollback::put_copies_back(bool logs_stay) {
  Rng& rng = harness_.rng;
  const Duration timeout = harness_.plan.tuning.timeout;
  // Nothing could show a map that no process has heard of yet.
  for (const Instant deadline = harness_.now() + 5s;
       simulation_.map_auditor.newest_version() > harness_.layout.map().version &&
       !harness_.failure();) {
    harness_.scheduler.run_for(10us);
    if (harness_.now() > deadline) harness_.fail("stall", "a decided map is unknown");
  }
  harness_.note("FAULT every memory goes back to its copy{}",
                logs_stay ? ", but for its logs" : "");
  harness_.count(logs_stay ? "rollbacks that leave the logs" : "rollbacks under running processes");
  for (Memory& memory : pod_.memories) {
    memory.die(Death::kShutDown);
    if (logs_stay) memory.update_logs_of_copy();
    harness_.scheduler.after(rng.across(1us, timeout), [&memory] { memory.start(Back::kOld); });
  }
  restart_processes(/*spares_one_in_each_cell=*/!logs_stay);
  harness_.scheduler.run_for(rng.between(2 * timeout, 8 * timeout));
  simulation_.examine();
}

// An entry reaches the logs with the record after it, so each group needs a few.
void Rollback::let_every_group_settle() {
  const Epoch goal = harness_.epoch() + 4;
  const Instant deadline = harness_.now() + 5s;
  for (GroupId group; group.value < harness_.layout.groups(); ++group) {
    while (simulation_.auditor.settled(group) < goal && !harness_.failure()) {
      harness_.scheduler.run_for(harness_.plan.shape.epoch);
      if (harness_.now() > deadline) harness_.fail("stall", "group {} does not settle", group);
    }
  }
}

void Rollback::restart_processes(bool spares_one_in_each_cell) {
  Rng& rng = harness_.rng;
  const double share = spares_one_in_each_cell ? rng.among({0.0, 0.5, 1.0, 1.0}) : 1;
  const auto has_newest_map = [this](const Process& process) {
    return process.running() &&
           process.node().layout().map().version == harness_.layout.map().version;
  };
  for (CellId cell; cell.value < harness_.layout.cells(); ++cell) {
    const auto servers = harness_.layout.servers_in(cell);
    const ServerId spared = rng.among(servers);
    for (const ServerId id : servers) {
      if ((spares_one_in_each_cell && id == spared) || !rng.chance(share)) continue;
      Process& process = pod_.process(id);
      // These processes keep no map on disk, so the last that has it is all that could show it.
      if (spares_one_in_each_cell && has_newest_map(process) &&
          std::ranges::count_if(pod_.processes, has_newest_map) == 1)
        continue;
      process.crash();
      harness_.scheduler.after(rng.across(1us, harness_.plan.tuning.timeout),
                               [&process] { process.start(); });
    }
  }
}

}  // namespace tenure::sim
