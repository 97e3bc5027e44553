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
    std::function<void(Link&, Directory)> introduced = [](Link&, const Directory&) {};
  };

  // The handlers must outlive the link.
  Link(Context& context, const Handlers& handlers, Descriptor socket, const SocketAddress& address,
       Handshake handshake);
  ~Link() { close(); }

  State state() const { return state_; }
  bool ended() const { return state_ >= State::kClosed; }
  uint16_t refused_protocol() const { return refused_protocol_; }  // As in Handshake.
  // Once it has opened.
  ServerId peer() const { return peer_; }
  const SocketAddress& address() const { return address_; }
  // Once the peer has introduced itself. Its directory has no entries here.
  const std::optional<Claimant>& claimant() const { return claimant_; }

  // Sends this program's introduction, with the dialer's own fields as given. Only from `opened`,
  // or from outside the handlers. A listener's link answers the first one by itself.
  void introduce(Introduction introduction);
  // Frames from the peer wait for this. A dialer's link has judged it before `introduced`.
  void admit();
  bool is_admitted() const { return is_admitted_; }
  // Tells the peer to stop, and carries nothing more. The link is left for the peer to close, or
  // the dismissal could be lost with it.
  void dismiss(Dismissal dismissal);
  bool is_dismissed() const { return dismissal_.has_value(); }

  // Never blocks. Drops the frame unless the link is open and its backlog has room.
  void send(Frame frame, Instant now);
  // From now on unhurried frames wake nobody at this end, even over TCP.
  void make_quiet();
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
  void take_introduction(Introduction introduction);
  void take_dismissal(ByteView payload);
  Bytes introduction_with(Introduction introduction) const;
  void send_soon(Frame::Kind kind, Bytes payload);
  void send_own_frames();

  Context& context_;
  const Handlers& handlers_;
  Descriptor socket_;
  Poller::Watch watch_{context_.loop.poller(), [this] { on_ready(); }};
  SocketAddress address_;
  std::optional<Poller::Interest> interest_;
  State state_ = State::kConnecting;
  uint16_t refused_protocol_ = 0;
  ServerId peer_;
  const bool dialed_;
  const bool same_machine_;
  const Half peer_half_;
  const Instant began_ = clock_now();
  const uint64_t name_ = random_number() | 1;
  std::optional<Claimant> claimant_;
  bool is_admitted_ = false;
  bool is_quiet_ = false;
  Backlog unadmitted_;
  std::optional<Dismissal> dismissal_;  // Of the peer.
  std::optional<Dismissal> received_dismissal_;
  // Sending may close the link, so what is said in answer to a frame waits until all are read.
  std::vector<Frame> own_frames_;
  Loop::Timer own_frames_timer_{context_.loop, [this] { send_own_frames(); }};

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
