#include "cli/local/interrupt.h"

#include <algorithm>
#include <atomic>
#include <csignal>
#include <thread>

#include "base/clock.h"

namespace tenure::cli {
namespace {

std::atomic<bool> interrupted = false;

}  // namespace

Interrupt::Interrupt() {
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    const auto before = std::signal(number, [](int) { interrupted = true; });
    if (number == SIGHUP && before == SIG_IGN) std::signal(number, SIG_IGN);  // Under nohup.
  }
}

bool Interrupt::came() const { return interrupted; }

bool Interrupt::sleep_until(WallTime time) const {
  while (!came()) {
    const Duration left = time - wall_now();
    if (left <= Duration::zero()) return true;
    std::this_thread::sleep_for(std::min<Duration>(left, 50ms));
  }
  return false;
}

}  // namespace tenure::cli
