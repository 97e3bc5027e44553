#pragma once

#include "fabric/link/link.h"

namespace tenure::fabric {

// Asks the process at a server's address whether it has dialled a certain link. A clone has all of
// that server's files, and perhaps its RAM, but it does not get what is sent to the address.
class CallBack {
 public:
  // `answered` may neither destroy this nor close a link.
  CallBack(Context& context, const Claimant& claimant, Endpoint home,
           std::function<void()> answered);

  // Dials, if it is time to. Says whether the address is known.
  std::optional<SocketAddress> pursue(Instant now);
  // The process that has answered, if it may speak for the server.
  const Claimant* answer() const;
  bool is_vouched_for() const { return answer() != nullptr && answer()->says.link == asks_about_; }

 private:
  Context& context_;
  const ServerId server_;
  const uint64_t machine_;
  const uint64_t asks_about_;
  const Endpoint home_;
  const Link::Handlers handlers_;
  std::unique_ptr<Link> link_;
  Instant dialled_at_ = kLongAgo;
};

}  // namespace tenure::fabric
