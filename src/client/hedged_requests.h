#pragma once

#include "client/calls.h"
#include "client/hedge_budget.h"
#include "client/links.h"

namespace tenure::client {

// UNAVAILABLE may be the group's trouble, or only that of a server that is cut off from it. This
// puts the entries in question to another server, over the spare link.
class HedgedRequests {
 public:
  // Each may take as long as `patience`. With 0, none is sent.
  HedgedRequests(const Links& links, Duration patience)
      : links_(links), patience_(patience), calls_(links.servers, links.spare) {}

  // For proposals and reads. `done` gets `first`, with whatever the other server adds to it.
  template <typename Request>
  void seek(Method<Request, v1::Answers> method, const Request& request, Instant deadline,
            v1::Answers first, Done<v1::Answers> done);
  Calls& calls() { return calls_; }

 private:
  const Links& links_;
  const Duration patience_;
  Calls calls_;
  HedgeBudget hedge_budget_;
};

}  // namespace tenure::client
