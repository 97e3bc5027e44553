#pragma once

#include "fabric/link/link.h"

namespace tenure::fabric {

// Gets frames to one peer. It has a link, or tries for one, only while there is something to send.
class Dialer {
 public:
  Dialer(Context& context, ServerId peer, Half half,
         std::function<void(Arrival, Instant now)> arrived);

  void send(Frame frame, Instant now);
  // Tells the peer of the context's directory, if there is a link. Every new link begins so.
  void introduce();
  // Takes the replies that were left without waking this program.
  void glance() {
    if (link_) link_->glance();
  }

 private:
  struct Attempt {
    std::unique_ptr<Link> link;
    Instant began = kLongAgo;
  };

  bool has_turn(const SocketAddress& address, Instant now);
  void pursue(Instant now);
  void review(Attempt& attempt, Duration patience, Instant now);
  void dial(Attempt& attempt, Instant now);
  void give_up(Instant until);
  void adopt(Link& opened);
  void close_if_idle();

  Context& context_;
  const ServerId peer_;
  const Half half_;
  const Link::Handlers handlers_;

  std::unique_ptr<Link> link_;
  Instant adopted_at_;
  Instant used_at_ = kLongAgo;
  bool is_redialing_ = false;    // The last attempt, or the last link, has had no answer.
  std::optional<Instant> turn_;  // For the next attempt then.
  Loop::Timer idleness_timer_;

  // When packets are being lost, the kernel repeats a SYN only after a second. So one attempt gives
  // a distant peer time to answer, while the other is made afresh every few tens of milliseconds.
  Attempt patient_;
  Attempt eager_;
  Instant next_dial_ = kLongAgo;
  Loop::Timer redial_timer_;
  Backlog waiting_;
};

}  // namespace tenure::fabric
