#include "fabric/poller.h"

#include <sys/eventfd.h>

#include <asio.hpp>
#include <vector>

namespace tenure::fabric {

struct Poller::State {
  struct Watch {
    asio::posix::stream_descriptor stream;
    Interest interest;
    Watcher* watcher;
    bool awaits_input = false;
    bool awaits_room = false;
  };

  void await(const std::shared_ptr<Watch>& watch, bool room) {
    if (!watch->watcher || (room && watch->interest != Interest::kInputOrRoom)) return;
    if (std::exchange(room ? watch->awaits_room : watch->awaits_input, true)) return;
    const auto what = room ? watch->stream.wait_write : watch->stream.wait_read;
    watch->stream.async_wait(what, [this, watch, room](std::error_code) {
      (room ? watch->awaits_room : watch->awaits_input) = false;
      if (!watch->watcher) return;
      const int descriptor = watch->stream.native_handle();
      eventfd_t rings = 0;
      if (watch->interest == Interest::kBell) eventfd_read(descriptor, &rings);
      any_ready = true;
      watch->watcher->on_ready(descriptor);
      await(watch, room);
    });
  }

  asio::io_context io{ASIO_CONCURRENCY_HINT_UNSAFE};
  asio::steady_timer timer{io};
  bool timer_set = false;
  bool any_ready = false;
  std::vector<std::shared_ptr<Watch>> watches;  // By descriptor.
};

Poller::Poller(std::unique_ptr<State> state) : state_(std::move(state)) {}
Poller::Poller(Poller&&) noexcept = default;

Poller::~Poller() {
  for (size_t descriptor = 0; state_ && descriptor < state_->watches.size(); ++descriptor) {
    forget(static_cast<int>(descriptor));
  }
}

Result<Poller> Poller::open() { return Poller(std::make_unique<State>()); }

bool Poller::watch(int descriptor, Interest interest, Watcher& watcher) {
  auto& watches = state_->watches;
  if (watches.size() <= static_cast<size_t>(descriptor)) watches.resize(descriptor + 1);
  std::shared_ptr<State::Watch>& watch = watches[descriptor];
  if (!watch) watch.reset(new State::Watch{{state_->io, descriptor}, interest, &watcher});
  watch->interest = interest;
  state_->await(watch, false);
  state_->await(watch, true);
  return true;
}

void Poller::forget(int descriptor) {
  auto& watches = state_->watches;
  if (static_cast<size_t>(descriptor) >= watches.size() || !watches[descriptor]) return;
  watches[descriptor]->watcher = nullptr;
  std::exchange(watches[descriptor], nullptr)->stream.release();
}

bool Poller::poll(Duration longest) {
  State& state = *state_;
  state.any_ready = false;
  if (longest > Duration::zero()) {
    // Setting the timer is a system call, so one that is about right is left alone.
    const Instant until = std::chrono::steady_clock::now() + longest;
    if (!state.timer_set || std::chrono::abs(state.timer.expiry() - until) > 10us) {
      state.timer.expires_at(until);
      state.io.poll();
      state.timer_set = true;
      state.timer.async_wait([&state](std::error_code) { state.timer_set = false; });
    }
    if (!state.any_ready) state.io.run_one();
  }
  state.io.poll();
  return state.any_ready;
}

}  // namespace tenure::fabric
