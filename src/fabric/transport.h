#pragma once

#include "fabric/burst.h"
#include "fabric/link/dialer.h"
#include "fabric/link/listener.h"
#include "fabric/signal/signal_port.h"
#include "pod/world.h"

namespace tenure::fabric {

// A process's end of the fabric: it takes what a Node sends, and has what the Node is due. It adds
// the injected costs and faults, and measures what it really delivers.
class Transport final : public pod::Network {
 public:
  struct Receiver {
    absl::FunctionRef<void(ServerId memory, memory::Reply)> reply;
    absl::FunctionRef<void(ServerId process, ByteView)> message;
  };

  explicit Transport(Context& context);
  Result<> listen();
  // For a server that is known, or the next after them.
  void set_endpoints(ServerId server, const ServerEndpoints& endpoints);
  void set_directory(Directory directory);
  SignalPort& signals() { return signals_; }

  void post(ServerId memory, memory::Request request) override;
  void send(ServerId process, Bytes message) override {
    send_frame(process, {.payload = std::move(message)});
  }
  void leave(ServerId process, Bytes message) override {
    send_frame(process, {.kind = Frame::Kind::kUnhurried, .payload = std::move(message)});
  }
  // Looks for messages that were left.
  void glance() { listener_.glance(); }
  void signal(ServerId process, Bytes message) override;
  void probe(ServerId process) override;
  // Once it listens, for the PulseThread.
  Descriptor take_probe_socket() { return signals_.take_probe_socket(); }

  // Sets `stamp`, which must last until then, to the moment at which the next post begins.
  void stamp_next_post(Instant& stamp) { to_stamp_.push_back(&stamp); }

  // Hands over every reply that is due by `now` or follows hard on one, and then a millisecond's
  // worth of messages.
  void deliver(Instant now, Receiver receiver);
  Instant next_due() const { return std::min(replies_.next_due(), messages_.next_due()); }

 private:
  void deliver_replies(Instant now, Receiver receiver);
  void send_frame(ServerId process, Frame frame);
  void expect(const ServerEndpoints& server);
  Dialer& dialer_for(ServerId server, Half half);
  bool reaches(ServerId server, Links links) const;
  void on_reply(Arrival reply, Instant now);
  void on_message(Arrival message, Instant now);

  Context& context_;
  Gauges& gauges_;
  const ServerId self_;
  std::vector<Instant*> to_stamp_;
  Burst burst_;
  Inbox replies_;
  Inbox messages_;
  Listener listener_;
  SignalPort signals_;
  std::array<std::vector<std::unique_ptr<Dialer>>, 2> dialers_;  // By half and server.
};

}  // namespace tenure::fabric
