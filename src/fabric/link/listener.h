#pragma once

#include <absl/container/flat_hash_map.h>

#include "fabric/link/link.h"

namespace tenure::fabric {

// Takes links from the pod's processes: one from each at most, the newest. Those who have not yet
// proved themselves are few and cost little, and a newcomer pushes the oldest of them out.
class Listener final : private Poller::Watcher {
 public:
  // Beyond one for each server.
  static constexpr size_t kMaxGreeting = 128;

  // It must last for as long as the context's loop runs.
  Listener(Context& context, std::function<void(Arrival, Instant now)> arrived);
  ~Listener();

  Result<> listen();
  void glance();
  // Goes only over the link on which the request came. A later link may be from a later life of
  // that process, which could take it for the reply to a request of its own.
  void reply(ServerId process, uint64_t route, Bytes payload, Instant now);

 private:
  struct Accepted {
    std::unique_ptr<Link> link;
    uint16_t number = 0;  // Counts the links from one process.
    Instant last_stamp;
  };

  void on_ready(int descriptor) override;
  void on_arrival(Arrival arrival, Instant now);
  Result<> listen_at(const SocketAddress& address, Descriptor& socket);
  void pause(const Descriptor& socket);
  void adopt(Link& opened);

  Context& context_;
  const std::function<void(Arrival, Instant now)> arrived_;
  const Link::Handlers handlers_;
  Descriptor tcp_;
  Descriptor unix_;
  std::vector<std::unique_ptr<Link>> greeting_;  // Oldest first.
  absl::flat_hash_map<ServerId, Accepted> accepted_;
};

}  // namespace tenure::fabric
