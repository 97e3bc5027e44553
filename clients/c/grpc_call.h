#pragma once

#include <nghttp2/nghttp2.h>

#include <optional>

#include "connection.h"

namespace tenure::serve {

// One call of Serve, on a connection of its own: gRPC's messages and status over nghttp2.
class GrpcCall {
 public:
  explicit GrpcCall(int poller) : connection_(poller) {}

  Tried<> open(const Endpoint& endpoint, size_t attempt);
  void add(std::string_view request);
  Tried<> flush();
  bool has_unsent() const { return !requests_.empty() || connection_.has_unsent(); }
  // The next response, if one has come whole. It lasts until the next call. The socket is read only
  // when there is none at hand, so a slow reader holds the process back. Any end is trouble.
  Tried<std::optional<std::string_view>> read();
  bool has_ended_well() const { return is_over_ && status_ == "0"; }

 private:
  struct Callbacks;

  bool is_grpc() const;
  std::optional<std::string_view> take_response();
  Trouble outcome() const;

  Connection connection_;
  Owned<nghttp2_session> session_{nullptr, nghttp2_session_del};
  int32_t stream_ = 0;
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
