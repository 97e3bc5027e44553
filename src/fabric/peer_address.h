#pragma once

#include <memory>
#include <optional>

#include "fabric/socket.h"

namespace tenure::fabric {

// Where a peer is. A name is looked up on a thread of its own, so that a slow name server delays no
// one, and again from time to time, since a machine that is replaced may get another address.
class PeerAddress {
 public:
  explicit PeerAddress(const Endpoint& endpoint);

  // The last address known. Null until there is one.
  const SocketAddress* get(Instant now);
  // Why the last lookup failed. Empty if it did not.
  const std::string& trouble() const { return trouble_; }

 private:
  struct Lookup;

  const Endpoint endpoint_;
  std::optional<SocketAddress> address_;
  std::string trouble_;
  Instant next_lookup_ = kLongAgo;
  std::shared_ptr<Lookup> lookup_;
};

}  // namespace tenure::fabric
