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
  // Whether a client that connected now might be turned away, or kept waiting for long.
  bool shuts_newcomers_out() const { return listener_.shuts_newcomers_out(); }
  // After the keys have changed. Runs `then` once nobody is served by what is gone.
  void close_revoked(RpcLoop::Task then);

 private:
  static constexpr size_t kMaxCalls = 1 << 15;
  static_assert(Places::most_for(kMaxCalls) <= Backend::kMaxKeepAlives);

  GrpcServer(Backend& backend, Poller poller, Descriptor doorbell);
  void admit(Rpc& rpc);

  RpcLoop loop_;
  Buffers buffers_{loop_};
  Encodings encodings_{loop_, buffers_};
  Api api_;
  std::array<Method, 25> methods_;
  // Calls count from their arrival, whether or not a request ever follows. Those that prove no role
  // count only on their own connection, so they take no other's place.
  Places client_calls_{kMaxCalls};
  Places daemon_calls_{kMaxCalls};  // No flood of other calls costs a daemon its stream.
  GrpcListener listener_{loop_, buffers_, api_.backend.keys, [this](Rpc& rpc) { admit(rpc); }};
};

}  // namespace tenure::server
