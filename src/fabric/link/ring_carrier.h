#pragma once

#include "fabric/link/carrier_owner.h"
#include "fabric/link/outflow.h"
#include "fabric/link/rings.h"
#include "fabric/loop/loop.h"

namespace tenure::fabric {

// Moves an open link's bytes through rings. The loop polls them while they are busy, and otherwise
// waits for their doorbell. The link's Unix socket only tells when the peer has died.
class RingCarrier final : private Loop::Polled {
 public:
  RingCarrier(CarrierOwner& link, Outflow& outflow, const Descriptor& socket, Loop& loop,
              Rings rings)
      : Polled(loop),
        link_(link),
        outflow_(outflow),
        socket_(socket),
        rings_(std::move(rings)),
        doorbell_watch_(loop.poller(), [this] { look(); }) {}

  // False if the kernel refuses to watch the doorbell.
  [[nodiscard]] bool start();
  // Gives the rings up. Nothing may be called afterwards.
  void stop();

  void send(Frame frame, Instant now);
  void on_socket_ready();
  // Takes the frames that were left without waking this program.
  void glance();

 private:
  bool poll() override;
  bool rest() override;

  void look();
  void start_polling();
  void leave(Frame frame, Instant now);
  bool flush();

  CarrierOwner& link_;
  Outflow& outflow_;
  const Descriptor& socket_;
  std::optional<Rings> rings_;  // Until it is stopped, which a flush or a poll may lead to.
  Poller::Watch doorbell_watch_;
  bool polled_ = false;
};

}  // namespace tenure::fabric
