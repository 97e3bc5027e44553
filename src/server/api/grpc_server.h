#pragma once

#include "server/api/grpc_listener.h"
#include "server/api/methods.h"

namespace tenure::server {

// Serves proto/tenure.proto, with the standard health and reflection services, on one thread,
// over nghttp2 (journal/nghttp2.md). It lasts as long as the program.
class GrpcServer {
 public:
  struct Method {
    std::string_view path;
    std::optional<Role> needs;  // Empty: anyone may call it.
    void (*serve)(Api&, Rpc&);
    CallCounts counts;
  };

  static Result<std::unique_ptr<GrpcServer>> listen(Backend& backend);

  [[noreturn]] void run() { loop_.run(); }

  // These are for any thread.
  std::span<const Method> methods() const { return methods_; }
  // Runs the task on the server's thread, and so shows that it is running.
  void post(RpcLoop::Task task) { loop_.post(std::move(task)); }
  // After the keys have changed from `old`. Runs `then` once nobody is served by what is gone.
  void close_revoked(std::shared_ptr<const Keys> old, RpcLoop::Task then);

 private:
  static constexpr size_t kMaxStrangerCalls = 256;

  GrpcServer(Backend& backend, fabric::Poller poller, Descriptor doorbell);
  void admit(Rpc& rpc);
  Budget::Share place_for_stranger(Rpc& rpc);

  RpcLoop loop_;
  Buffers buffers_;
  Encodings encodings_{loop_, buffers_};
  Api api_;
  std::array<Method, 18> methods_;
  // Calls count from their arrival, whether or not a request ever follows. Strangers have a budget
  // of their own, so they cannot use up that of clients.
  Budget client_calls_{1 << 15};
  // It has room for those that have ended while the Node's thread still has work for them.
  Budget stranger_calls_{2 * kMaxStrangerCalls};
  std::deque<std::weak_ptr<Rpc>> strangers_;  // The oldest first.
  GrpcListener listener_{loop_, buffers_, api_.backend.keys, [this](Rpc& rpc) { admit(rpc); }};
};

}  // namespace tenure::server
