#pragma once

#include "pod/delivery/batcher.h"

namespace tenure::pod {

// Which processes cannot be reached over a connection. Probes do not show that, being datagrams,
// and a late answer does not, since it may be the group that is late. So a process that is in doubt
// is sent a query that any process answers at once.
class ConnectionChecks {
 public:
  ConnectionChecks(const Context& context, Batcher& batcher)
      : context_(context), batcher_(batcher) {}

  // For as long as it matters, like a probe.
  void check(ServerId process);
  // Any response that came straight from it.
  void on_response(ServerId from);
  // Whether one has come since then, and lately enough to show that the connection still works.
  bool has_responded_since(ServerId process, Instant since) const;
  bool fails(ServerId process) const;

 private:
  struct Doubt {
    Instant checked_at;  // Or when the doubt arose.
    int checks = 0;
  };

  const Context& context_;
  Batcher& batcher_;
  std::map<ServerId, Doubt> doubts_;
  std::map<ServerId, Instant> responded_at_;
};

}  // namespace tenure::pod
