#include "lab/sim/traffic.h"

#include "base/check.h"
#include "lab/sim/simulation.h"
#include "pod/core/messages.h"
#include "server/colocation/tuning.h"

namespace tenure::sim {
namespace {

bool has_dead_primary(Simulation& simulation) {
  for (GroupId group; group.value < simulation.harness.layout.groups(); ++group) {
    for (const ownership::Value value : simulation.auditor.values_in_force(group)) {
      if (value.primary == ownership::kNoPrimary ||
          !simulation.pod.process(ServerId(value.primary)).running()) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

MassFault count_mass_fault(uint32_t servers, uint64_t seed) {
  Plan plan = calm_plan(seed, servers, std::min(servers, 5U), servers * 4);
  plan.tuning = server::choose_tuning(1000, 32, plan.shape.epoch);
  MassFault result{.heartbeat = plan.tuning.heartbeat, .timeout = plan.tuning.timeout};
  Simulation simulation(plan);
  Harness& harness = simulation.harness;
  Pod& pod = simulation.pod;
  harness.run_until(Epoch(5), 195ms);

  Sent sent;
  const char round_tag = encode(pod::Item(pod::Round())).front();
  auto& sending = pod.hooks.sending;
  sending = [&, checks = sending](Traffic traffic, ServerId from, ServerId to, ByteView message) {
    checks(traffic, from, to, message);
    sent.messages += traffic == Traffic::kMessage;
    if (traffic != Traffic::kSignal) return;
    ++sent.datagrams;
    sent.rounds += message.starts_with(round_tag);
    sent.bytes += message.size();
  };
  harness.scheduler.run_for(1s);
  result.calm = std::exchange(sent, {});

  const std::vector<ServerId> victims = harness.rng.sample(pod.servers(), servers / 2 + 1);
  for (const ServerId id : victims) pod.process(id).crash();
  for (; result.failover < 1s && has_dead_primary(simulation); result.failover += 1ms) {
    harness.scheduler.run_for(1ms);
  }
  harness.scheduler.run_for(1s - result.failover);
  result.fault = std::exchange(sent, {});

  for (const ServerId id : victims) {
    harness.scheduler.after(1us * harness.rng.below(1'500'000),
                            [&pod, id] { pod.process(id).start(); });
  }
  harness.scheduler.run_for(3s);
  result.restart = sent;
  TENURE_CHECK(!harness.failure());
  return result;
}

}  // namespace tenure::sim
