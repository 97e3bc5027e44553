#include "lab/sim/upgrades.h"

namespace tenure::sim {
namespace {

pod::Generation generation_in_map_of(const Process& process) {
  return process.node().layout().map().last_switch.generation;
}

}  // namespace

void Upgrades::begin_storm() {
  const Storm& storm = harness_.plan.storm;
  for (uint32_t i = 0; i < storm.switches; ++i)
    harness_.scheduler.after(rng_.between(0ns, storm.length / 2), [this] { upgrade(); });
  if (storm.switches > 0) heed_logs();
}

void Upgrades::upgrade() {
  const auto protocol = static_cast<uint16_t>(harness_.plan.shape.protocol + rng_.below(3));
  const double share = rng_.among({1.0, 1.0, 0.8, 0.3});
  harness_.note("the operator installs protocol {}", protocol);
  for (Process& process : pod_.processes) {
    if (rng_.chance(share)) process.launcher().install(protocol);
  }
  if (rng_.chance(0.1)) return harness_.count("releases installed and never switched to");
  harness_.scheduler.after(rng_.across(1ms, harness_.plan.tuning.timeout),
                           [=, this] { switch_to(protocol, harness_.plan.tuning.patience * 2); });
}

void Upgrades::switch_to(uint16_t protocol, Duration restart) {
  const auto decide_switch = [=, this] {
    const pod::ChangeCall call{
        .change =
            pod::Restart{.length = restart, .protocol = protocol, .format = pod::kNewestFormat},
        .made_on = harness_.layout.map().version};
    pod_.any_process().call([=, this](pod::Node& node) {
      std::ignore = node.change(call, [this](const pod::Changed& changed) {
        if (changed.verdict == pod::Changed::Verdict::kRefused) harness_.count("switches refused");
      });
    });
  };
  human_.change(pod_.any_process(), pod::Restart{restart}, [=, this](const pod::Changed&) {
    harness_.scheduler.after(harness_.plan.tuning.timeout, decide_switch);
  });
}

std::string Upgrades::complaint() const {
  for (Process& process : pod_.processes) {
    const bool differs = process.running() && process.generation() != generation_in_map_of(process);
    if (differs || process.is_between_programs() || process.launcher().is_waiting())
      return fmt::format("p{} does not run the pod's release", process.id());
  }
  return {};
}

// A process that waits says in its log which release to install.
void Upgrades::heed_logs() {
  const Duration timeout = harness_.plan.tuning.timeout;
  for (Process& process : pod_.processes) {
    Launcher& launcher = process.launcher();
    if (launcher.is_waiting() && pod_.wire.is_stormy() && rng_.chance(0.005)) launcher.take_back();
    if (launcher.has_waited_for(pod_.wire.is_stormy() ? 8 * timeout : timeout))
      launcher.install(launcher.awaited_protocol());
    // After taking the pod back, the operator has that noted in the map.
    if (!pod_.wire.is_stormy() && process.running() && harness_.now() >= note_after_ &&
        process.generation() > generation_in_map_of(process)) {
      note_after_ = harness_.now() + harness_.plan.tuning.patience * 2;
      human_.change(process, pod::Drain{});
    }
  }
  harness_.scheduler.after(timeout / 2, [this] { heed_logs(); });
}

}  // namespace tenure::sim
