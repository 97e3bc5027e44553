#pragma once

#include <map>

#include "pod/core/membership.h"
#include "pod/core/routes.h"
#include "pod/delivery/batcher.h"
#include "pod/liveness/beat.h"
#include "pod/liveness/ring.h"

namespace tenure::pod {

// Which processes have proposals that wait for a seal. Those lie only in a leader's RAM, so it
// names their senders to whoever would follow it: its cell-mates, and the next cell's leader. The
// next leader then knows whom to wait for, and waits for nobody else. One that may not have been
// told waits until all that live have shown it, and have had time to send. Messages may be lost,
// so they are numbered, and their sender's beats say how many there have been.
class Proposers {
 public:
  struct Wait {
    Epoch epoch;  // The last for which it has proposed.
    Instant until = kNever;
  };
  struct Waits {
    std::map<ServerId, Wait> named;
    Instant for_all_until = kLongAgo;
  };

  Proposers(const Context& context, const Membership& membership, const Routes& routes,
            const Ring& ring, Batcher& batcher)
      : context_(context),
        membership_(membership),
        routes_(routes),
        ring_(ring),
        batcher_(batcher) {}

  // This process holds such a proposal.
  void hold(Proposer proposer);
  // Any bytes may have been decoded into it.
  void take(ServerId from, const Proposer& proposer);
  // The newest of another process.
  void take(const Beat& beat);
  // For this process's beats. It counts those that are about to be sent.
  uint32_t told() const { return told_ + untold_.size(); }
  // For a new leader. A wait lasts for the timeout, and does not begin again with each term.
  Waits await(GroupId group);
  // Whether any of those keeps it from sealing the epochs after `settled`.
  bool holds_up(const Waits& waits, Epoch settled) const;

  void beat(bool leads_cell);
  // Sends the news, at most once in a beat. It wakes nobody, since it matters only in a takeover.
  void advance();

 private:
  // How much has arrived of what one run of a process has told.
  struct Teller {
    uint32_t incarnation = 0;
    uint32_t heard = 0;
    uint32_t announced = 0;
    Instant announced_at = kLongAgo;
    Instant gap_at = kLongAgo;

    Instant last_loss() const { return announced > heard ? announced_at : gap_at; }
  };

  // Returns whether it is news.
  bool note(const Proposer& proposer);
  Teller& teller(ServerId process, uint32_t incarnation);
  // Of some that the group's last leader held.
  bool may_be_untold(GroupId group) const;
  bool misses_any() const;

  const Context& context_;
  const Membership& membership_;
  const Routes& routes_;
  const Ring& ring_;
  Batcher& batcher_;
  std::map<GroupId, Waits> known_;
  std::map<std::pair<GroupId, ServerId>, Epoch> untold_;
  uint32_t told_ = 0;
  std::map<ServerId, Teller> tellers_;
  Instant runs_since_ = context_.now();
  Instant leads_since_ = context_.now();
  Instant awaits_all_since_ = kLongAgo;
  Instant missed_at_ = kLongAgo;
  bool has_told_in_beat_ = false;
};

}  // namespace tenure::pod
