#pragma once

#include <map>

#include "pod/core/membership.h"
#include "pod/delivery/batcher.h"
#include "pod/liveness/ring.h"

namespace tenure::pod {

// Which processes have proposals that wait for a seal. Those lie only in a leader's RAM, so it
// names their senders to whoever would follow it: its cell-mates, and the next cell's leader. The
// next leader then knows whom to wait for, and waits for nobody else.
class Proposers {
 public:
  struct Wait {
    Epoch epoch;  // The last for which it has proposed.
    Instant until = kNever;
  };
  using Waits = std::map<ServerId, Wait>;

  Proposers(const Context& context, const Membership& membership, const Ring& ring,
            Batcher& batcher)
      : context_(context), membership_(membership), ring_(ring), batcher_(batcher) {}

  // This process holds such a proposal.
  void hold(Proposer proposer);
  // Any bytes may have been decoded into it. Returns whether it is news.
  bool take(const Proposer& proposer);
  // For a new leader. A wait lasts for the timeout, and does not begin again with each term.
  Waits await(GroupId group);

  void beat() { has_told_in_beat_ = false; }
  // Sends the news, at most once in a beat.
  void advance();

 private:
  const Context& context_;
  const Membership& membership_;
  const Ring& ring_;
  Batcher& batcher_;
  std::map<GroupId, Waits> known_;
  std::map<std::pair<GroupId, ServerId>, Epoch> untold_;
  bool has_told_in_beat_ = false;
};

}  // namespace tenure::pod
