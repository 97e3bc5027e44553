#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/wire/rpc.h"
#include "client/wire/socket.h"

struct nghttp2_session;

namespace tenure::client {

// One HTTP/2 connection, by nghttp2. It takes calls from its channel's queue as fast as the socket
// has room. Once it has left its channel, it lasts only as long as its calls.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Loop& loop, Channel& channel, std::optional<TlsSession> tls);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  Result<> connect(const addrinfo& address) { return socket_.connect(address); }
  // Whether the server has sent its settings.
  bool is_greeted() const { return is_greeted_; }
  void leave_channel() { channel_ = nullptr; }
  void send_soon() { sender_.set_soon(); }

  // The call has more to send.
  void resume(const Rpc& rpc);
  void forget(const Rpc& rpc);

 private:
  struct Callbacks;

  void on_ready();
  void send();
  bool open_next_stream();
  void close(const std::string& why);
  Rpc* find(int32_t stream) const;

  Channel* channel_;
  Socket socket_;
  Loop::Timer sender_;
  nghttp2_session* session_;
  absl::flat_hash_map<int32_t, Rpc*> calls_;  // By stream.
  std::vector<std::weak_ptr<Rpc>> stirred_;
  bool is_greeted_ = false;
  bool is_dismissed_ = false;  // The server takes no more calls on this connection.
};

}  // namespace tenure::client
