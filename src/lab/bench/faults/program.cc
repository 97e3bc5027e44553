#include "lab/bench/faults/program.h"

#include <algorithm>
#include <csignal>

namespace tenure::bench {
namespace {

using scenario::Harm;

// When a hold that has caught no write pauses its process regardless. A leader writes after every
// tick, so a tick that comes in time is worth waiting for.
Instant end_of_waiting(const scenario::Fault& hold, Instant at, const Geometry& geometry) {
  const Instant tick = geometry.tick_of(geometry.epoch_at(at) + 1);
  if (hold.lasts && at + *hold.lasts <= tick) return at + *hold.lasts / 4;
  const Instant usual = tick + geometry.epoch / 2;
  // One that was picked for leading will write, however late a busy machine makes it.
  const bool leads = hold.pick.kind == scenario::Pick::Kind::kLeader;
  return leads && hold.lasts ? std::max(usual, at + *hold.lasts / 2) : usual;
}

int signal_for(const scenario::Fault& fault) {
  return fault.harm == Harm::kKill || fault.harm == Harm::kTear ? SIGKILL : SIGSTOP;
}

}  // namespace

void Program::strike(size_t strike, const scenario::Fault& fault, Instant at) {
  enqueue([=, this] { apply(strike, fault, at); });
}

void Program::stop_early(const scenario::Fault& fault) const {
  if (!busy_) context_.machines.signal(target_, signal_for(fault));
}

void Program::undo(size_t strike) {
  enqueue([=, this] { clear_trap(strike); });
  enqueue([=, this] { lift(strike); });
}

void Program::enqueue(std::function<void()> step) {
  if (busy_) return steps_.push_back(std::move(step));
  step();
}

void Program::in_background(std::function<void()> work, std::function<void()> then) {
  busy_ = true;
  context_.background(std::move(work), [this, then = std::move(then)] {
    busy_ = false;
    then();
    while (!busy_ && !steps_.empty()) {
      const auto step = std::move(steps_.front());
      steps_.pop_front();
      step();
    }
  });
}

void Program::apply(size_t strike, const scenario::Fault& fault, Instant at) {
  ++applied_;
  if (fault.kills()) {
    if (!death_) death_ = Death{.at = at};
    death_->lost_power |= fault.harm == Harm::kPower;
    // A stand-in daemon has no disk.
    if (fault.back != scenario::Back::kIntact && !target_.is_daemon) death_->back = fault.back;
  }
  // The other half of a server that tears or holds just dies or pauses.
  if (fault.harm == (target_.is_memory() ? Harm::kTear : Harm::kHold)) {
    if (const auto set = context_.machines.set_trap(target_); !set) context_.complain(set.error());
    traps_.push_back(
        {strike, target_.is_memory() ? kNever : end_of_waiting(fault, at, context_.geometry)});
  } else {
    context_.machines.signal(target_, signal_for(fault));
  }
}

bool Program::poll(Instant now) {
  if (busy_) return true;
  if (applied_ == 0) return false;
  for (Trap& trap : traps_) {
    if (trap.sprung) continue;
    const bool caught = context_.machines.trap_sprung(target_);
    if (caught) context_.on_caught_write(trap.strike);
    trap.sprung = caught || now >= trap.pause_at;
    if (trap.sprung && !target_.is_memory()) context_.machines.signal(target_, SIGSTOP);
  }
  if (target_.is_memory() && !silent_) {
    silent_ = context_.machines.state(target_) != Machines::State::kRunning;
  }
  return (target_.is_memory() && !silent_) || !std::ranges::all_of(traps_, &Trap::sprung);
}

bool Program::notice_crash() {
  if (!running() || context_.machines.state(target_) != Machines::State::kEnded) return false;
  broken_ = true;
  return true;
}

void Program::clear_trap(size_t strike) {
  if (std::erase_if(traps_, [&](const Trap& trap) { return trap.strike == strike; }) == 0) return;
  const auto caught = std::make_shared<bool>();
  in_background([=, this] { *caught = context_.machines.clear_trap(target_); },
                [=, this] {
                  if (*caught) context_.on_caught_write(strike);
                });
}

void Program::lift(size_t strike) {
  if (--applied_ > 0) return finish_undoing(strike);
  silent_ = false;
  context_.on_waking(target_, death_.has_value());
  if (!death_) {
    context_.machines.signal(target_, SIGCONT);
    return finish_undoing(strike);
  }
  // Sent from here, so that many programs die side by side however few workers there are.
  context_.machines.signal(target_, SIGKILL);
  const Death death = *std::exchange(death_, std::nullopt);
  const auto restarted = std::make_shared<Result<>>();
  in_background(
      [=, this] {
        Machines& machines = context_.machines;
        *restarted =
            machines.prepare_restart(target_, death.lost_power, death.back, death.at).and_then([&] {
              return machines.start(target_);
            });
      },
      [=, this] {
        broken_ = !*restarted;
        if (!*restarted) context_.complain(restarted->error());
        finish_undoing(strike);
      });
}

void Program::finish_undoing(size_t strike) {
  --claims_;
  context_.on_undone(target_, strike);
}

}  // namespace tenure::bench
