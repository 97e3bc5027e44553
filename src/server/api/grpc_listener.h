#pragma once

#include "server/api/crowds.h"
#include "server/api/grpc_connection.h"
#include "server/api/stranger_turns.h"
#include "server/config/address.h"

namespace tenure::server {

// Accepts clients' connections, and owns them. It leaves half of the descriptors to HTTP and the
// fabric. When there is no room a stranger of the largest crowd gives way, or else a client of
// the role that has the most.
//
// Strangers who wait for their first turn cost little, and have a room of their own. A flood whose
// connections are closed comes back at once, and then no newcomer is the last to come for long.
class GrpcListener {
 public:
  // The references must outlive it. `handler` gets every call, before its request is
  // read.
  GrpcListener(RpcLoop& loop, Buffers& buffers, const CurrentKeys& keys, Rpc::Handler handler)
      : loop(loop), buffers(buffers), keys(keys), handler(std::move(handler)) {}

  Result<> listen(const Config& config);
  // The keys have changed. Closes the connections that got in by what is now gone.
  void close_revoked();

  // Whether it has lately failed to hear a newcomer in time. For any thread.
  bool shuts_newcomers_out() const;

  // The rest is for each GrpcConnection.
  void note_first_turn(uint64_t id);
  void trust(uint64_t id);
  void close(uint64_t id);
  bool is_crowded() const { return clients_.size() >= kCrowd; }

  RpcLoop& loop;
  Buffers& buffers;
  const CurrentKeys& keys;
  const Rpc::Handler handler;
  size_t queued_frames = 0;  // In all sessions.
  std::string scratch;
  StrangerTurns stranger_turns{
      [this](RpcLoop::Task task) { loop.defer(std::move(task), RpcLoop::Priority::kStranger); },
      [this] { note_shut_out(); }};
  SideThread side_thread{loop};
  WriteBatch writes{loop};  // Used only while it is crowded.

 private:
  // One write to each of so many takes a few milliseconds.
  static constexpr size_t kCrowd = 256;

  using Table = std::map<uint64_t, std::shared_ptr<GrpcConnection>>;  // The oldest first.

  void on_ready();
  void admit(Descriptor socket, const fabric::SocketAddress& address);
  // False if nobody gives way.
  bool make_room();
  // Closes one of the largest crowd.
  void thin_out(const Crowds& crowds);
  Table::node_type extract_stranger(uint64_t id);
  void close_if(const std::function<bool(GrpcConnection&)>& is_over);
  void note_shut_out();
  void watch_listening();
  void sweep();

  Descriptor listening_;
  Poller::Watch watch_{loop.poller(), [this] { on_ready(); }};
  uint64_t last_id_ = 0;
  Table strangers_;
  Crowds unheard_;  // Those of them that have had no turn.
  Crowds heard_;    // The rest.
  Table clients_;
  bool sweeping_ = false;
  std::atomic<Instant> shut_until_ = kLongAgo;
};

}  // namespace tenure::server
