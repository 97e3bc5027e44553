#pragma once

#include <netdb.h>

#include <chrono>
#include <memory>
#include <mutex>
#include <string>
#include <tl/expected.hpp>

namespace tenure::serve {

// The IP addresses of one host and port. The last answer stands until there is a new one, since the
// name server may fail together with the pod.
class Resolver {
 public:
  // Or the error of getaddrinfo().
  using Addresses = tl::expected<std::shared_ptr<const addrinfo>, int>;

  // Unless it `waits` for the first look-up, a name has no addresses at first.
  Resolver(std::string host, std::string port, bool waits);

  // Never waits. If the host is a name, and the last look-up is a second old, this begins another
  // for later calls. That has a thread, since getaddrinfo() cannot be polled.
  Addresses addresses();

 private:
  using Clock = std::chrono::steady_clock;

  // The thread shares this, because it cannot be cancelled and may outlive the link.
  struct Known {
    std::mutex mutex;
    Addresses addresses;
    Clock::time_point next_look_up = Clock::time_point::max();  // Never while one is under way.
  };

  static void look_up(const std::string& host, const std::string& port, Known& known);
  bool begin_look_up();

  const std::string host_;
  const std::string port_;
  const std::shared_ptr<Known> known_ = std::make_shared<Known>();
};

}  // namespace tenure::serve
