#include "fabric/peer_address.h"

#include <atomic>
#include <thread>

namespace tenure::fabric {
namespace {

constexpr Duration kAfterFailure = 1s;
constexpr Duration kAfterSuccess = 5s;

}  // namespace

struct PeerAddress::Lookup {
  Result<SocketAddress> found;
  std::atomic<bool> done = false;
};

PeerAddress::PeerAddress(const Endpoint& endpoint) : endpoint_(endpoint) {
  if (auto numeric = SocketAddress::resolve(endpoint, SocketAddress::Lookup::kNever)) {
    address_ = *numeric;
    next_lookup_ = kNever;
  }
}

const SocketAddress* PeerAddress::get(Instant now) {
  if (lookup_ && lookup_->done) {
    const Result<SocketAddress>& found = lookup_->found;
    if (found) address_ = *found;
    trouble_ = found ? "" : found.error();
    next_lookup_ = now + (found ? kAfterSuccess : kAfterFailure);
    lookup_.reset();
  }
  if (!lookup_ && now >= next_lookup_) {
    lookup_ = std::make_shared<Lookup>();
    // Detached, because a lookup cannot be cancelled and must not hold up a stop.
    std::thread([lookup = lookup_, endpoint = endpoint_] {
      lookup->found = SocketAddress::resolve(endpoint, SocketAddress::Lookup::kMayBlock);
      lookup->done = true;
    }).detach();
  }
  return address_ ? &*address_ : nullptr;
}

}  // namespace tenure::fabric
