#pragma once

#include "pod/core/pace.h"
#include "sim/cells_of_eight.h"

namespace tenure::sim {

// 48 servers with the waits of separate machines.
class LossyPod : public CellsOfEight {
 protected:
  static constexpr uint32_t kServers = 48;

  LossyPod() : CellsOfEight(with_default_timeout(plan(kServers))) {
    pod.wire.packets.emplace();
    run_for(2s);
  }
  static Plan with_default_timeout(Plan chosen) {
    chosen.tuning.timeout = 150ms;
    return chosen;
  }

  int64_t beats_in(Duration length) const { return length / pace.beat; }
  bool leads(ServerId id) const { return !pod.process(id).node().led_groups().empty(); }
  void lose(double share) {
    for (const Process& process : pod.processes) pod.wire.degrade(process.id(), {.loss = share});
  }
  PacketCount::Packets packets_in(Duration length) {
    for (const ServerId id : pod.servers()) pod.wire.packets->of(id) = {};
    run_for(length);
    return pod.wire.packets->sum();
  }

  // Loss uses up every process's burst, and then half of the pod dies. Counts the verdicts whose
  // judge had let a beat pass without probing the accused, and yet had not sent it a timeout's
  // worth of probes since it last heard an answer.
  int unasked_verdicts() {
    std::map<std::pair<ServerId, ServerId>, std::vector<Instant>> probes;  // By judge and accused.
    std::map<ServerId, Instant> followed_at;
    int verdicts = 0;
    int unasked = 0;
    const Hooks checks = pod.hooks;
    pod.hooks.sending = [&](Traffic, ServerId from, ServerId to, ByteView message) {
      if (!message.empty()) return;
      probes[{from, to}].push_back(harness.now());
      if (!leads(from)) followed_at[from] = harness.now();
    };
    pod.hooks.verdict = [&](const pod::Report& verdict) {
      const Instant heard_at = harness.now() - (harness.wall() - verdict.sign.stamp);
      const auto& times = probes[{verdict.judge, verdict.server}];
      const auto first = std::ranges::upper_bound(times, heard_at);
      const int64_t sent = times.end() - first;
      ++verdicts;
      // One that leads no group may rightly have left the probes to another for a while.
      if (sent > 0 && (!leads(verdict.judge) || followed_at[verdict.judge] > heard_at)) return;
      unasked += sent == 0 ||
                 (sent < pace.probes_before_verdict && sent < beats_in(harness.now() - *first));
    };
    lose(0.5);
    run_for(2s);
    for (const ServerId id : pod.servers()) {
      if (id.value % 2 == 1) pod.process(id).crash();
    }
    lose(0);
    run_for(2s);
    pod.hooks = checks;
    EXPECT_GE(verdicts, kServers / 2);
    return unasked;
  }

  const pod::Pace pace{harness.plan.tuning};
};

}  // namespace tenure::sim
