#pragma once

#include "fabric/context.h"
#include "fabric/inbox.h"
#include "fabric/link/handshake.h"
#include "fabric/link/ring_carrier.h"
#include "fabric/link/tcp_carrier.h"

namespace tenure::fabric {

// One connection between two programs, which carries frames in order, both ways, until it closes.
// Its handshake chooses the carrier: TCP, or rings.
class Link final : private CarrierOwner {
 public:
  enum class State { kConnecting, kGreeting, kOpen, kClosed, kRefused };

  // None may destroy this link, and only the first may send on it.
  struct Handlers {
    std::function<void(Link&)> opened;
    std::function<void(Arrival, Instant now)> arrived;
    std::function<void(Link&, Introduction)> introduced;  // A listener's.
  };

  // The handlers must outlive the link.
  Link(Context& context, const Handlers& handlers, Descriptor socket, const SocketAddress& address,
       Handshake handshake);
  ~Link() { close(); }

  State state() const { return state_; }
  bool ended() const { return state_ >= State::kClosed; }
  // Once it has opened.
  ServerId peer() const { return peer_; }
  const SocketAddress& address() const { return address_; }
  bool peer_knows_introductions() const { return peer_knows_introductions_; }
  // Once the dialer has introduced itself.
  const std::optional<Credentials>& credentials() const { return credentials_; }
  // Until then a listener's link drops all but introductions.
  void admit() { is_admitted_ = true; }

  // Never blocks. Drops the frame unless the link is open and its backlog has room.
  void send(Frame frame, Instant now);
  // Takes the frames that were left without waking this program.
  void glance();
  // Closes a TCP link whose peer's machine has stopped acknowledging, and says whether it did.
  bool close_if_silent(Instant now, Duration longest);
  void close() override;

 private:
  Result<> take(ByteView bytes) override;
  void watch_socket(Poller::Interest interest) override;
  void refuse(std::string_view why) override;

  CarrierOwner& owner() { return *this; }
  void on_ready();
  void greet();
  bool say(ByteView bytes);
  void open();
  void count(int change);
  void take(Frame frame);

  Context& context_;
  const Handlers& handlers_;
  Descriptor socket_;
  Poller::Watch watch_{context_.loop.poller(), [this] { on_ready(); }};
  SocketAddress address_;
  std::optional<Poller::Interest> interest_;
  State state_ = State::kConnecting;
  ServerId peer_;
  const bool dialed_;
  const bool same_machine_;
  bool is_admitted_ = dialed_;
  bool peer_knows_introductions_ = false;
  std::optional<Credentials> credentials_;

  std::unique_ptr<Handshake> handshake_;
  std::vector<Descriptor> offer_;

  Outflow outflow_;
  FrameReader reader_;
  Freshness freshness_;
  // An open link has one of these.
  std::optional<TcpCarrier> tcp_;
  std::optional<RingCarrier> rings_;
};

}  // namespace tenure::fabric
