#include "base/poller.h"

#include <sys/epoll.h>

#include <array>
#include <vector>

#include "base/descriptor.h"

namespace tenure {

struct Poller::State {
  Descriptor epoll;
  std::vector<Watch*> watches;  // By descriptor.
};

Poller::Poller(std::unique_ptr<State> state) : state_(std::move(state)) {}
Poller::Poller(Poller&&) noexcept = default;
Poller::~Poller() = default;

Result<Poller> Poller::open() {
  Descriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  epoll_event event{};
  const timespec at_once{};
  if (!epoll || epoll_pwait2(epoll.get(), &event, 1, &at_once, nullptr) < 0) {
    return fail("cannot use epoll: {}; Tenure needs Linux 5.11 or later", last_error());
  }
  return Poller(std::make_unique<State>(State{std::move(epoll), {}}));
}

bool Poller::Watch::start(int descriptor, Interest interest) {
  if (descriptor_ != descriptor) stop();
  auto& [epoll, watches] = *poller_.state_;
  if (watches.size() <= static_cast<size_t>(descriptor)) watches.resize(descriptor + 1);

  epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
  if (interest == Interest::kInputOrRoom) event.events |= EPOLLOUT;
  if (interest == Interest::kDoorbell) event.events |= EPOLLET;
  const int change = descriptor_ ? EPOLL_CTL_MOD : EPOLL_CTL_ADD;
  if (epoll_ctl(epoll.get(), change, descriptor, &event) != 0) return false;
  descriptor_ = descriptor;
  watches[descriptor] = this;
  return true;
}

void Poller::Watch::stop() {
  if (!descriptor_) return;
  auto& [epoll, watches] = *poller_.state_;
  watches[*descriptor_] = nullptr;
  epoll_ctl(epoll.get(), EPOLL_CTL_DEL, *descriptor_, nullptr);
  descriptor_.reset();
}

bool Poller::poll(Duration longest) {
  const timespec timeout{.tv_sec = longest / 1s, .tv_nsec = (longest % 1s).count()};
  std::array<epoll_event, 256> events;
  const int ready =
      epoll_pwait2(state_->epoll.get(), events.data(), events.size(), &timeout, nullptr);
  // After a pause, what came meanwhile must be seen before any timeout is.
  if (ready < 0 && errno == EINTR) return poll(Duration::zero());
  is_behind_ = ready == std::ssize(events);
  for (int i = 0; i < ready; ++i) {
    if (const Watch* watch = state_->watches[events[i].data.fd]) watch->ready_();
  }
  return ready > 0;
}

}  // namespace tenure
