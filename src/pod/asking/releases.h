#pragma once

#include "pod/asking/router.h"
#include "pod/core/daemon_monitor.h"

namespace tenure::pod {

// This server's side of a hand-over. While its storage daemon listens, leaders ask before a planned
// move takes a shard from it. See docs/protocol.md.
class Releases {
 public:
  using Listener = std::function<void(const ReleaseAsk&)>;
  struct Tenure {
    uint32_t shard = 0;
    Epoch token;
  };

  Releases(const Context& context, Router& router, DaemonMonitor& daemons)
      : context_(context), router_(router), daemons_(daemons) {}

  // With an empty listener, planned moves wait for nothing.
  void listen(Listener listener);
  void take(const ReleaseAsk& ask);
  // The daemon no longer acts in these tenures. Each will end, as a failover's does: if its move
  // has been called off, this server is given the shard anew.
  void release(std::span<const Tenure> tenures);

 private:
  const Context& context_;
  Router& router_;
  DaemonMonitor& daemons_;
  Listener listener_;
};

}  // namespace tenure::pod
