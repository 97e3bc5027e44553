#include "lab/sim/daemon.h"

#include "lab/sim/trace_text.h"

namespace tenure::sim {

Daemon::Daemon(Harness& harness, Process& process) : harness_(harness), process_(process) {
  if (!harness.plan.tuning.keepalive) return;
  harness.scheduler.after(harness.rng.between(0ns, harness.plan.tuning.timeout),
                          [this] { call_again(); });
}

void Daemon::stop(Trouble how) {
  harness_.note("d{} stops: {}", process_.id(), name(how));
  harness_.on_fault();
  if (how == Trouble::kDaemonsLeave && is_well()) call(/*leaving=*/true);
  if (how == Trouble::kDaemonsHang) {
    ++hangs_;
  } else {
    running_ = false;
  }
}

void Daemon::undo(Trouble how) {
  harness_.note("d{} is back", process_.id());
  harness_.on_fault();
  if (how == Trouble::kDaemonsHang) {
    --hangs_;
  } else if (!std::exchange(running_, true)) {
    ++life_;
    started_at_ = harness_.now();
  }
}

void Daemon::call_again() {
  if (is_well()) call(/*leaving=*/false);
  const Duration period = harness_.plan.tuning.timeout / 4;
  harness_.scheduler.after(harness_.rng.between(period * 9 / 10, period), [this] { call_again(); });
}

void Daemon::call(bool leaving) {
  // The Serve streams of the ReplicaDaemons take the place of these calls.
  if (harness_.plan.kind == Kind::kReplicas) return;
  pod::KeepAliveCall call{harness_.plan.tuning.timeout, process_.id(), life_, leaving};
  call.keeps_sets = harness_.draws_keeper(process_.id(), life_);
  process_.call([this, call](pod::Node& node) {
    if (const auto taken = node.keep_alive(call); !taken) {
      harness_.fail("call", "a KeepAlive was rejected: {}", taken.error().message);
    }
  });
  harness_.scheduler.after(call.ttl, [this, number = ++calls_] {
    if (number == calls_) process_.call([](pod::Node& node) { node.note_daemon_silence(); });
  });
}

}  // namespace tenure::sim
