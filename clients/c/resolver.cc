#include "resolver.h"

#include <csignal>
#include <system_error>
#include <thread>

namespace tenure::serve {
namespace {

constexpr std::chrono::seconds kBetweenLookUps{1};

Resolver::Addresses resolve(const std::string& host, const std::string& port, int flags) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | flags, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), port.c_str(), &hints, &found)) {
    return tl::unexpected(error);
  }
  return std::shared_ptr<const addrinfo>(found, freeaddrinfo);
}

}  // namespace

Resolver::Resolver(std::string host, std::string port, bool waits)
    : host_(std::move(host)), port_(std::move(port)) {
  known_->addresses = resolve(host_, port_, AI_NUMERICHOST);
  if (known_->addresses) return;
  if (waits) {
    look_up(host_, port_, *known_);
  } else {
    known_->addresses = tl::unexpected(EAI_AGAIN);
    known_->next_look_up = Clock::now();
  }
}

Resolver::Addresses Resolver::addresses() {
  const std::lock_guard lock(known_->mutex);
  if (const Clock::time_point now = Clock::now(); now >= known_->next_look_up) {
    known_->next_look_up = begin_look_up() ? Clock::time_point::max() : now + kBetweenLookUps;
  }
  return known_->addresses;
}

void Resolver::look_up(const std::string& host, const std::string& port, Known& known) {
  Addresses found = resolve(host, port, 0);
  const std::lock_guard lock(known.mutex);
  if (found || !known.addresses) known.addresses = std::move(found);
  known.next_look_up = Clock::now() + kBetweenLookUps;
}

// The thread inherits a mask that blocks every signal, so it takes none that is the daemon's.
bool Resolver::begin_look_up() {
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  bool has_begun = true;
  try {
    std::thread([host = host_, port = port_, known = known_] {
      look_up(host, port, *known);
    }).detach();
  } catch (const std::system_error&) {
    has_begun = false;
  }
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return has_begun;
}

}  // namespace tenure::serve
