#pragma once

#include <netdb.h>

#include <string>

#include "client/wire/loop.h"

namespace tenure::client {

// The IP addresses of one "host:port". Names are looked up on a thread of their own, and the last
// answer stands until there is a new one, since the name server may fail together with the pod.
class Resolver {
 public:
  using Addresses = std::shared_ptr<const addrinfo>;

  // `looked_up` runs on the loop whenever a look-up has ended.
  Resolver(Loop& loop, const std::string& address, std::function<void()> looked_up);

  const std::string& host() const { return host_; }
  // Or else why there are none.
  const Result<Addresses>& addresses() const { return known_->addresses; }
  // It does nothing for a numeric host, or while a look-up is under way.
  void look_up();

 private:
  struct Known {
    Result<Addresses> addresses;
    std::function<void()> looked_up;
    bool is_looking = false;
  };

  Loop& loop_;
  std::string host_;
  std::string port_;
  std::shared_ptr<Known> known_;
  bool is_numeric_ = false;
};

}  // namespace tenure::client
