#pragma once

#include "base/bytes.h"
#include "base/poller.h"

namespace tenure::fabric {

// What a carrier needs of its link. Closing the link does not destroy the carrier.
class CarrierOwner {
 public:
  // Bytes have come. After a failure the stream is of no more use.
  virtual Result<> take(ByteView bytes) = 0;
  virtual void watch_socket(Poller::Interest interest) = 0;
  virtual void close() = 0;
  // Closes it, because the peer has broken the rules.
  virtual void refuse(std::string_view why) = 0;

 protected:
  ~CarrierOwner() = default;
};

}  // namespace tenure::fabric
