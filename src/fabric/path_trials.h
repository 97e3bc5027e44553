// Tries the ways to other servers, for `tenure doctor`. Most of them carry nothing until a failover
// needs them. A trial uses the addresses, ports and key that the real traffic would.
#pragma once

#include <deque>
#include <list>
#include <map>

#include "fabric/broken_path.h"
#include "fabric/link/link.h"
#include "fabric/signal/signal_port.h"

namespace tenure::fabric {

// There is at most one trial for each server, which all callers share, and they begin at a fixed
// pace. So no number of callers can take more than a small part of the loop's time.
class PathTrials {
 public:
  PathTrials(Context& context, SignalPort& signals);

  // Of its own server it tries only whether the memory host answers. Unknown servers are skipped.
  void try_paths(std::set<ServerId> servers, OnPathsTried done);

 private:
  using Kind = BrokenPath::Kind;
  struct Attempt {
    std::optional<Result<>> outcome;
    std::unique_ptr<Link> link;
    Instant sent_at = kLongAgo;
  };
  struct Trial {
    Instant began = kNever;
    std::array<Attempt, BrokenPath::kLargeDatagrams + 1> attempts;
  };
  struct Caller {
    std::set<ServerId> awaited;
    std::vector<BrokenPath> broken;
    OnPathsTried done;
  };

  void step();
  // Says whether the trial has ended.
  bool pursue(ServerId server, Trial& trial, Instant now);
  // These three return nothing while the outcome is open.
  std::optional<Result<>> pursue(ServerId server, Kind kind, Attempt& attempt, bool is_late);
  std::optional<Result<>> dial(ServerId server, Half half, SocketAddress address, Attempt& attempt);
  std::optional<Result<>> probe(ServerId server, Kind kind, const SocketAddress& address,
                                Attempt& attempt);
  void on_reply(const Echo::Header& reply);
  void report(ServerId server, const Trial& trial);

  Context& context_;
  SignalPort& signals_;
  // A probe bears this plus its kind in place of the process's start, so its reply comes here.
  const uint64_t mark_ = random_number();
  const Link::Handlers handlers_{.opened = [](Link&) {}, .arrived = [](const Arrival&, Instant) {}};
  Loop::Timer timer_{context_.loop, [this] { step(); }};
  std::map<ServerId, Trial> trials_;
  std::deque<ServerId> unbegun_;
  std::list<Caller> callers_;
};

}  // namespace tenure::fabric
