#pragma once

#include "server/api/client_socket.h"
#include "server/api/http2_session.h"
#include "server/api/write_batch.h"

namespace tenure::server {

class GrpcListener;

// One client's socket and its HTTP/2 session. A turn reads, runs and sends a bounded amount.
// Those that send more than that wait in the loop's backlog, and the rest go first, for as long as
// the loop's turn has time.
//
// Until a call on it has proved a role it is a stranger's: it waits in StrangerTurns for each
// turn, and rests when it has taken more bytes or time than it is allowed. It is closed if it does
// not read, or after a few calls that came to nothing. For its first few turns it is a newcomer.
class GrpcConnection : public std::enable_shared_from_this<GrpcConnection>,
                       public WriteBatch::Writer,
                       private Http2Session::Owner {
 public:
  GrpcConnection(GrpcListener& listener, uint64_t id, ClientSocket socket,
                 const fabric::SocketAddress& address);
  GrpcConnection(const GrpcConnection&) = delete;
  GrpcConnection& operator=(const GrpcConnection&) = delete;
  virtual ~GrpcConnection();

  // False if the kernel refuses.
  bool start() { return watch(Poller::Interest::kInput); }
  bool has_been_silent_for(Duration length) const;
  Instant opened_at() const { return opened_at_; }
  // A newcomer that will soon get its first turn, or had that less than `length` ago.
  bool is_being_heard(Duration length) const;
  // Whether all that it has shown would count for as much under these keys.
  bool stands_under(const Keys& keys) const;
  Peer& peer() override { return peer_; }

 private:
  void on_ready();
  void queue_behind_backlogs();
  void take_input();
  void on_work() override;
  void on_put_off() override;
  void on_trusted() override;
  SideThread& side_thread() override;
  void write() override;
  void on_written() override;

  void schedule(RpcLoop::Priority priority);
  bool is_newcomer() const;
  void queue_as_stranger(RpcLoop::Task turn);
  void take_strangers_turn();
  void dismiss();
  void take_turn(RpcLoop::Priority priority);
  // These return false if the connection is over.
  bool receive();
  bool receive_from_stranger(std::string_view bytes);
  bool send();
  bool await_next_turn();
  bool watch(std::optional<Poller::Interest> interest);

  GrpcListener& listener_;
  const uint64_t id_;
  const Instant opened_at_;
  ClientSocket socket_;
  Peer peer_;
  Poller::Watch watch_;
  std::optional<Http2Session> session_;  // From its first byte on.
  std::optional<Poller::Interest> interest_;
  std::string unsent_;
  bool in_batch_ = false;          // The listener's batch is to write what is unsent.
  std::optional<size_t> written_;  // By that.
  size_t queued_frames_ = 0;
  bool trusted_ = false;
  bool readable_ = false;
  bool has_backlog_ = false;  // Its last read took all that a turn may.
  bool queued_to_read_ = false;
  bool queued_to_parse_ = false;
  bool more_to_send_ = false;
  bool in_turn_ = false;
  bool scheduled_ = false;

  // The rest matters only while it is a stranger's.
  Instant paid_until_;  // When its budget will have covered all that it has cost.
  std::optional<Instant> first_turn_at_;
  size_t turns_ = 0;
  size_t bytes_read_ = 0;
  bool dismissed_ = false;  // It is read no more, and will soon be closed.
};

}  // namespace tenure::server
