#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "server/api/idle_frames.h"
#include "server/api/rpc.h"

struct nghttp2_session;

namespace tenure::server {

// The server's side of one HTTP/2 connection, by nghttp2: bytes in, bytes out, and an Rpc for each
// stream. It does no I/O.
class Http2Session {
 public:
  static constexpr size_t kMaxHeaderBytes = 8 << 10;
  static constexpr uint32_t kMaxStreams = 1 << 15;

  class Owner {
   public:
    // There is something to send, or a call has a turn due.
    virtual void on_work() = 0;
    // A request waits for `parse_next`.
    virtual void on_put_off() = 0;
    virtual void on_trusted() = 0;
    virtual Peer& peer() = 0;
    virtual SideThread& side_thread() = 0;

   protected:
    ~Owner() = default;
  };

  Http2Session(Owner& owner, RpcLoop& loop, Buffers& buffers);
  Http2Session(const Http2Session&) = delete;
  Http2Session& operator=(const Http2Session&) = delete;
  // Its calls end as cancelled.
  ~Http2Session();

  // False if the connection cannot go on.
  bool receive(std::string_view bytes);
  // Gives a turn to the calls that something has happened to. New ones go to `handler`.
  void run_calls(const Rpc::Handler& handler);
  // One of the requests that were put off.
  void parse_next();
  // Appends frames until `out` has about `most` bytes. False if the connection cannot go on.
  bool send(std::string& out, size_t most);

  bool has_calls_to_run() const { return !stirred_.empty(); }
  bool is_over() const;
  bool is_greeted() const { return greeted_; }
  // Those that are not data, and so are bounded by no window.
  size_t queued_frames() const;
  // Of requests and responses. It visits every call.
  size_t waiting_bytes() const;
  // Those that have begun, less those that have ended with OK.
  size_t fruitless_calls() const { return fruitless_calls_; }
  // Tells the client to make its further calls on another connection.
  void say_goodbye();

  // For its calls. `respond` sends whatever the call now has: headers, messages, its status.
  void respond(Rpc& rpc);
  void reset(Rpc& rpc, uint32_t code);
  void stir(std::shared_ptr<Rpc> rpc);
  void put_off(Rpc& rpc);
  void trust() { owner_.on_trusted(); }
  Peer& peer() { return owner_.peer(); }
  SideThread& side_thread() { return owner_.side_thread(); }

 private:
  struct Callbacks;

  Rpc* find(int32_t stream) const;
  // For a frame that makes nghttp2 visit every stream. False if such frames come too fast.
  bool pay_for_sweep();

  Owner& owner_;
  RpcLoop& loop_;
  Buffers& buffers_;
  nghttp2_session* session_ = nullptr;
  absl::flat_hash_map<int32_t, std::shared_ptr<Rpc>> calls_;
  std::vector<std::shared_ptr<Rpc>> stirred_;
  std::set<int32_t> put_off_;  // Streams.
  IdleFrames idle_frames_;
  bool greeted_ = false;
  size_t fruitless_calls_ = 0;
  size_t most_calls_ = 0;  // At one time. nghttp2's table never shrinks.
  Instant sweeps_paid_until_ = kLongAgo;
};

}  // namespace tenure::server
