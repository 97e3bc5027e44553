#pragma once

#include "fabric/context.h"
#include "fabric/inbox.h"
#include "fabric/link/backlog.h"
#include "fabric/link/framing.h"
#include "fabric/link/handshake.h"
#include "fabric/link/rings.h"

namespace tenure::fabric {

// One connection between two programs, which carries frames in order, both ways, until it closes.
// They go over its TCP socket, or through rings, whose Unix socket only tells when the peer dies.
class Link final : private Poller::Watcher, private Loop::Polled {
 public:
  enum class State { kConnecting, kGreeting, kOpen, kClosed, kRefused };

  // Neither may destroy this link, and `arrived` must not send on it.
  struct Handlers {
    std::function<void(Link&)> opened;
    std::function<void(Arrival, Instant now)> arrived;
  };

  // The handlers must outlive the link.
  Link(Context& context, const Handlers& handlers, Descriptor socket, const SocketAddress& address,
       Handshake handshake);
  ~Link() { close(); }

  State state() const { return state_; }
  bool ended() const { return state_ >= State::kClosed; }
  // Once it has opened.
  ServerId peer() const { return peer_; }

  // Never blocks. Drops the frame unless the link is open and its backlog has room.
  void send(Frame frame, Instant now);
  // Takes the frames that were left without waking this program.
  void glance();
  // Closes the link if the peer's machine has stopped acknowledging. TCP would go on trying at ever
  // longer intervals, and deliver what it had when that was of no use any more.
  bool close_if_silent(Instant now, Duration longest);
  void close();

 private:
  void on_ready(int descriptor) override;
  bool poll() override;
  bool rest() override;

  void greet();
  bool say(ByteView bytes);
  void open();
  void count(int change);
  void refuse(std::string_view why);
  void watch_socket(Poller::Interest interest);
  void start_polling();

  void read_socket();
  void take(ByteView bytes);
  void leave(const Frame& frame);
  bool flush();
  bool blocked() const { return !stream_.empty(); }

  Context& context_;
  const Handlers& handlers_;
  Descriptor socket_;
  SocketAddress address_;
  std::optional<Poller::Interest> interest_;
  State state_ = State::kConnecting;
  ServerId peer_;
  const bool dialed_;
  const bool same_machine_;

  std::unique_ptr<Handshake> handshake_;
  std::vector<Descriptor> offer_;
  std::optional<Rings> rings_;
  bool polled_ = false;

  Backlog backlog_;
  FrameWriter writer_;
  Bytes stream_;  // Frames that are on their way out, of which the first sent_ bytes have left.
  size_t sent_ = 0;
  Instant checked_at_ = kLongAgo;
  Instant all_acknowledged_at_ = kNever;

  FrameReader reader_;
  Freshness freshness_;
  Result<> input_;
};

}  // namespace tenure::fabric
