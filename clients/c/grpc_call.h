#pragma once

#include <nghttp2/nghttp2.h>

#include <optional>

#include "connection.h"

namespace tenure::serve {

// One call at a time, on a connection of its own: gRPC's messages and status over nghttp2.
class GrpcCall {
 public:
  explicit GrpcCall(int poller) : connection_(poller) {}

  Tried<> open(const Endpoint& endpoint, size_t attempt);
  // These two begin a call, once any earlier one is over. `method` is its name in tenure.proto.
  Tried<> begin_stream(const Endpoint& endpoint, std::string_view method);
  Tried<> begin_single(const Endpoint& endpoint, std::string_view method, std::string_view request,
                       std::chrono::milliseconds timeout);
  void add(std::string_view request);
  Tried<> flush();
  bool has_unsent() const { return !requests_.empty() || connection_.has_unsent(); }
  // The next response, if one has come whole. It lasts until the next call. The socket is read only
  // when there is none at hand, so a slow reader holds the process back. Any end is trouble.
  Tried<std::optional<std::string_view>> read();
  bool has_ended_well() const { return is_over_ && status_ == "0"; }
  // Between two calls: whether the process has neither sent anything nor closed the connection.
  bool is_quiet();

 private:
  struct Callbacks;

  Tried<> begin(const Endpoint& endpoint, std::string_view method, const std::string& timeout);
  bool is_grpc() const;
  std::optional<std::string_view> take_response();
  Trouble outcome() const;

  Connection connection_;
  Owned<nghttp2_session> session_{nullptr, nghttp2_session_del};
  int32_t stream_ = 0;
  bool is_single_ = false;  // The call has only one request.
  std::string requests_;
  size_t requests_given_ = 0;
  std::string responses_;
  size_t responses_taken_ = 0;
  bool is_over_ = false;
  // A proxy that cannot reach the process answers with a page of its own.
  std::string http_status_;
  std::string content_type_;
  std::string status_;
  std::string message_;
};

}  // namespace tenure::serve
