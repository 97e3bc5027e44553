#pragma once

#include <google/protobuf/message_lite.h>
#include <grpcpp/generic/async_generic_service.h>

#include <optional>

#include "fabric/gauges/histogram.h"
#include "server/api/budget.h"
#include "server/api/rpc_loop.h"

namespace tenure::server {

// Calls that have ended, by status code.
using CallCounts = std::array<fabric::Counter, grpc::UNAUTHENTICATED + 1>;

// One gRPC call of any method. It keeps itself alive until the call has ended, so others hold it
// weakly or not for long. Only the RpcLoop's thread may use it.
class Rpc : public std::enable_shared_from_this<Rpc> {
 public:
  using Message = google::protobuf::MessageLite;
  using Handler = std::function<void(Rpc&)>;

  // Hands every call that arrives from now on to `handler`, before its request has been read.
  static void accept_all(grpc::AsyncGenericService& service, RpcLoop& loop, Handler handler);

  const std::string& method() const { return context_.method(); }
  std::string_view authorization() const;
  // When the client will give up, or kNever.
  Instant deadline() const;

  // Runs `then` with the next request. If there is none, ends the call with `if_none`; if it does
  // not parse, with INVALID_ARGUMENT.
  template <typename Request, typename Then>
  void read(Then then, grpc::StatusCode if_none = grpc::INVALID_ARGUMENT) {
    auto request = std::make_unique<Request>();
    Message& into = *request;
    read_into(into, if_none,
              [request = std::move(request), then = std::move(then)]() mutable { then(*request); });
  }

  // One at a time. `then` runs once the client's window has let it go, unless the call has ended.
  void write(const Message& response, RpcLoop::Task then);
  void write_encoded(std::string_view response, RpcLoop::Task then);
  void write_headers(RpcLoop::Task then);
  bool writing() const { return static_cast<bool>(on_write_); }

  // Before the call is ended: asks the client to send no more like it for this long.
  void push_back(Duration length);
  // These end the call, after any write that is under way. Only the first has any effect.
  void reply(const Message& response);
  void finish(grpc::StatusCode code, std::string why = {});
  bool finished() const { return finished_; }

  // Runs when the call has ended, with whether the client or the network cut it short.
  void on_end(absl::AnyInvocable<void(bool cancelled)> then) { after_end_ = std::move(then); }
  // Gives the share back when the call is gone.
  void hold(Budget::Share share) { share_ = std::move(share); }
  // Counts the call there when it ends.
  void count_in(CallCounts& counts) { counts_ = &counts; }

 private:
  void read_into(Message& request, grpc::StatusCode if_none, RpcLoop::Task then);
  void* after_write(RpcLoop::Task then);
  void* after_finish();
  // False if the call's outcome was known already.
  bool conclude(grpc::StatusCode code);

  grpc::GenericServerContext context_;
  grpc::GenericServerAsyncReaderWriter stream_{&context_};
  grpc::ByteBuffer incoming_;
  RpcLoop::Completion on_arrival_, on_read_, on_write_, on_finish_, on_end_;
  absl::AnyInvocable<void(bool)> after_end_;
  std::optional<grpc::Status> status_after_write_;
  bool finished_ = false;
  Budget::Share share_;
  CallCounts* counts_ = nullptr;
};

}  // namespace tenure::server
