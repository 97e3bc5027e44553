#pragma once

#include "base/random.h"
#include "server/api/backend.h"
#include "server/api/rpc.h"

namespace tenure::server {

// Ends the call, and says so, if its caller may not speak for this server's storage.
bool refuse_foreign_daemon(const Backend& backend, Rpc& rpc);
// Likewise for an interim primary, which speaks for another server's storage, by this pod map.
// `machine` is the one that it has named.
bool refuse_foreign_interim(const Backend& backend, const pod::PodMap& map, ServerId claimant,
                            std::optional<uint64_t> machine, Rpc& rpc);
// The number of the machine that has replaced this server, if the caller is shown to run there.
// Otherwise 0. `process` is the host:port at which the caller looks for its own process.
uint64_t confirm_machine(const Backend& backend, ServerId claimant, std::string_view process,
                         Rpc& rpc);

// Passes the storage daemon's KeepAlive requests to the Node, over however many streams, and tells
// it when one is overdue. Only this thread can know that none is waiting in a socket.
class DaemonCalls {
 public:
  DaemonCalls(Backend& backend, RpcLoop& loop) : backend_(backend), loop_(loop) {}

  void serve(Rpc& rpc);
  // For Serve, whose requests go to the Node by themselves.
  void note_served_run(Peer& peer) { peer.daemon_life = life_ = mix(life_ + 1); }
  void expect_request_within(Duration ttl, Rpc& stream);
  // Whether that connection is of a run whose KeepAlive a newer run's has followed. This thread
  // hears of that before it hears of the newer run's tokens.
  bool is_replaced(const Peer& peer) const { return peer.daemon_life && peer.daemon_life != life_; }

 private:
  void pass_on(Rpc& rpc, const pod::KeepAliveCall& call);
  void set_alarm();
  bool is_stream_at_work();

  Backend& backend_;
  RpcLoop& loop_;
  size_t unanswered_ = 0;
  uint64_t life_ = 0;          // Of the last request that was taken.
  uint64_t stamp_ = 0;         // The last.
  Instant due_ = kNever;       // Of the next request.
  Instant alarm_at_ = kNever;  // The earliest that is set.
  RpcLoop::Timer alarm_{loop_};
  // The Serve stream on which the next request is due, if any.
  struct Stream {
    std::weak_ptr<Rpc> rpc;
    Duration ttl{};
    size_t unread_bytes = 0;  // At the last look.
  } stream_;
};

}  // namespace tenure::server
