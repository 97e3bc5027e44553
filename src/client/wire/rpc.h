#pragma once

#include <google/protobuf/message_lite.h>
#include <grpcpp/support/status.h>

#include "base/bytes.h"
#include "client/wire/loop.h"

namespace tenure::client {

class Channel;
class Connection;

// What a call does if its server cannot be reached.
enum class Unconnected { kFail, kWait };

// One gRPC call: its messages, its deadline and its status. A Channel makes it.
class Rpc : public std::enable_shared_from_this<Rpc> {
 public:
  struct Terms {
    Instant deadline = kNever;
    Unconnected unconnected = Unconnected::kFail;
    std::string pod_id;  // Servers of any other pod refuse the call, unless this is empty.
  };
  struct Ending {
    grpc::Status status;
    Duration pushback{};  // For so long the server wants no more such calls.
  };
  // They run on the loop, and never inside a call of the caller's.
  struct Listener {
    std::function<bool(ByteView message)> received;  // False if it cannot be parsed.
    std::function<void(const Ending&)> ended;
  };

  Rpc(Loop& loop, std::shared_ptr<Channel> channel, uint64_t number, std::string_view path,
      Terms terms, Listener listener);

  void write(const google::protobuf::MessageLite& message);
  void end_writes();

 private:
  friend Channel;
  friend Connection;

  // These four only take notes, since they run inside nghttp2.
  void take_header(std::string_view name, std::string_view value);
  void take_last_frame();
  void take_reset(uint32_t code);
  void take_status(grpc::Status status);
  // Tells the listener what has been noted.
  void deliver();
  void fail_soon(grpc::Status status);
  // It leaves its queue or its stream, and the listener hears no more.
  void cancel();

  std::shared_ptr<Channel> channel_;        // Null once the call is over.
  std::shared_ptr<Connection> connection_;  // Null while it queues.
  const uint64_t number_;                   // In its channel.
  int32_t stream_ = 0;
  const std::string_view path_;
  const Terms terms_;
  const Listener listener_;
  Loop::Timer timer_;

  Bytes outgoing_;
  size_t sent_ = 0;  // Of that.
  bool has_written_all_ = false;
  Bytes incoming_;
  std::string http_status_;
  std::optional<grpc::StatusCode> code_;
  std::string message_;
  Duration pushback_{};
  std::optional<grpc::Status> status_;
};

}  // namespace tenure::client
