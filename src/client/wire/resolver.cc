#include "client/wire/resolver.h"

#include "base/thread.h"

namespace tenure::client {
namespace {

Result<Resolver::Addresses> resolve(const std::string& host, const std::string& port, int flags) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int error = getaddrinfo(host.c_str(), port.c_str(), &hints, &found);
  if (error != 0) return fail("cannot look {} up: {}", host, gai_strerror(error));
  return std::shared_ptr<addrinfo>(found, freeaddrinfo);
}

}  // namespace

Resolver::Resolver(Loop& loop, const std::string& address, std::function<void()> looked_up)
    : loop_(loop),
      host_(address.substr(0, address.rfind(':'))),
      port_(address.substr(address.rfind(':') + 1)) {
  if (host_.starts_with('[') && host_.ends_with(']')) host_ = host_.substr(1, host_.size() - 2);
  known_ = std::make_shared<Known>(
      Known{resolve(host_, port_, AI_NUMERICHOST | AI_NUMERICSERV), std::move(looked_up)});
  is_numeric_ = known_->addresses.has_value();
}

void Resolver::look_up() {
  if (is_numeric_ || std::exchange(known_->is_looking, true)) return;
  const auto report = [inbox = loop_.inbox(),
                       weak = std::weak_ptr(known_)](Result<Addresses> found) {
    inbox->post([weak, found = std::move(found)] {
      const std::shared_ptr<Known> known = weak.lock();
      if (!known) return;
      if (found || !known->addresses) known->addresses = found;
      known->is_looking = false;
      known->looked_up();
    });
  };
  // A look-up cannot be cancelled, and must not hold up the client's end.
  const Result<> started =
      start_detached([report, host = host_, port = port_] { report(resolve(host, port, 0)); });
  if (!started) report(fail("cannot look {} up: {}", host_, started.error()));
}

}  // namespace tenure::client
