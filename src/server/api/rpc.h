#pragma once

#include <google/protobuf/message.h>
#include <grpcpp/support/status_code_enum.h>

#include <optional>
#include <span>

#include "fabric/gauges/histogram.h"
#include "server/api/buffers.h"
#include "server/api/peer.h"
#include "server/api/places.h"
#include "server/api/request_size.h"
#include "server/api/side_thread.h"

namespace tenure::server {

class Http2Session;

// Calls that have ended, by status code.
using CallCounts = std::array<fabric::Counter, grpc::UNAUTHENTICATED + 1>;

// One gRPC call of any method: the messages and the status of one HTTP/2 stream. It lives until the
// call has ended, so others hold it weakly or not for long. Only the RpcLoop's thread may use it.
// What it is given to run is run in its connection's next turn, and never from inside nghttp2.
class Rpc : public std::enable_shared_from_this<Rpc> {
 public:
  using Message = google::protobuf::Message;
  using Handler = std::function<void(Rpc&)>;

  // What serves a call of many messages. The call is its only owner, so it cannot outlive the call.
  // Whatever points to it must be kept by the call or by its own Timers, or be made by `while_open`
  // or `from_any_thread`.
  class Stream {
   public:
    Stream() = default;
    Stream(const Stream&) = delete;
    Stream& operator=(const Stream&) = delete;
    virtual ~Stream() = default;

    // The call has been cut short. This is the last whole request that was unread, or empty.
    virtual void on_last_unread(std::string_view /*body*/) {}
    // Of what waits behind the call's present write.
    virtual size_t share_of_buffers() const { return 0; }
  };

  // Room for a request with too many entries to be told so.
  static constexpr size_t kMaxRequestBytes = 16 << 20;

  Rpc(Http2Session& session, RpcLoop& loop, Buffers& buffers, int32_t stream)
      : session_(&session), buffers_(buffers), stream_(stream), deadline_timer_(loop) {}
  Rpc(const Rpc&) = delete;
  Rpc& operator=(const Rpc&) = delete;
  ~Rpc() { drop_buffers(); }

  const std::string& method() const { return method_; }
  std::string_view authorization() const { return authorization_; }
  // The id of the pod that the caller means, or empty.
  const std::string& pod_meant() const { return pod_meant_; }
  // Its user agent is that of some release of the C++ library: gRPC's own, or none.
  bool may_be_cpp() const { return may_be_cpp_; }
  // When the client will give up, or kNever. The call then ends, whatever the client does.
  Instant deadline() const { return deadline_; }
  // Until the call has ended.
  Peer& peer();
  // The caller has proved a role, so its connection is no stranger's.
  void trust(Role role);
  std::optional<Role> role() const { return role_; }
  // Whom it is counted against. Only for a call that has proved a role, and until it has ended.
  Caller account() { return {*role_, reinterpret_cast<uintptr_t>(&peer()), peer().source()}; }
  // Who made it, as pairs for the log. Only an admin's call has that.
  const std::string& caller() const { return caller_; }
  bool is_by_admin() const { return !caller_.empty(); }
  void set_caller(std::string pairs) { caller_ = std::move(pairs); }

  // Runs `then` with the next request. If there is none, ends the call with `if_none`; if it does
  // not parse or has too many entries, with INVALID_ARGUMENT.
  template <typename Request, typename Then>
  void read(Then then, grpc::StatusCode if_none = grpc::INVALID_ARGUMENT) {
    read_as<Request>([](Request& request) { return std::move(request); }, std::move(then), if_none);
  }
  // Likewise, with what `convert` makes of the request. That may run on any thread, and after the
  // call has ended.
  template <typename Request, typename Convert, typename Then>
  void read_as(Convert convert, Then then, grpc::StatusCode if_none = grpc::INVALID_ARGUMENT) {
    Parser parser = [this, convert, then](std::string_view body) -> RpcLoop::Task {
      Request request;
      const Result<> parsed = parse(body, request);
      if (!parsed) return [this, parsed] { finish(grpc::INVALID_ARGUMENT, parsed.error()); };
      return [then, made = convert(request)]() mutable { then(made); };
    };
    read_with(std::move(parser), *Request::descriptor(), if_none);
  }

  // Whether the next request has been asked for, and only the client can bring it nearer.
  bool awaits_client() const { return on_read_ && !is_put_off_; }
  size_t unread_bytes() const { return incoming_.size() - consumed_; }

  // One at a time. `then` runs once the client's window has let it go, unless the call has ended.
  void write(const Message& response, RpcLoop::Task then);
  // The pieces together are one encoded response.
  void write_encoded(std::vector<Buffers::Piece> pieces, RpcLoop::Task then);
  void write_headers(RpcLoop::Task then);
  bool writing() const { return static_cast<bool>(on_write_); }

  // Before the call is ended: asks the client to send no more like it for this long.
  void push_back(Duration length) { push_back_ = length; }
  // These end the call, after any write that is under way. Only the first has any effect.
  void reply(const Message& response);
  // For a response that takes long to make. `make` may run on any thread.
  template <typename Make>
  void reply_aside(Make make) {
    set_aside([this, make = std::move(make)]() mutable -> SideThread::Work {
      return [this, make = std::move(make)]() -> RpcLoop::Task {
        return [this, bytes = encode(make())]() mutable { reply_encoded(std::move(bytes)); };
      };
    });
  }
  void finish(grpc::StatusCode code, std::string why = {});
  bool finished() const { return finished_; }
  // Ends it now, as RESOURCE_EXHAUSTED, and gives up all that it holds.
  void shed();
  // In bytes. What several calls hold is divided among them.
  size_t share_of_buffers() const;

  // Only once.
  template <typename Kind, typename... Args>
  Kind& make_stream(Args&... args) {
    served_by_ = std::make_unique<Kind>(args..., *this);
    return static_cast<Kind&>(*served_by_);
  }
  // A function for the loop's thread. It calls `then` unless the call has been finished, and keeps
  // the call in memory meanwhile.
  template <typename Then>
  auto while_open(Then then) {
    return [weak = weak_from_this(), then = std::move(then)]<typename... Args>(Args&&... args) {
      const auto self = weak.lock();
      if (self && !self->finished_) then(std::forward<Args>(args)...);
    };
  }
  // Likewise for any thread, which posts that to the loop.
  template <typename Then>
  auto from_any_thread(RpcLoop& loop, Then then) {
    return [&loop, guarded = while_open(std::move(then))](auto... args) {
      loop.post([guarded, ... args = std::move(args)]() mutable { guarded(std::move(args)...); });
    };
  }

  // Runs when the call has ended, with whether the client, the network or the deadline cut it
  // short.
  void on_end(absl::AnyInvocable<void(bool cancelled)> then) { after_end_ = std::move(then); }
  // Gives the share back when the call is gone, and so are those who have copied `share()`.
  void hold(Places::Share share) { share_ = std::move(share); }
  const Places::Share& share() const { return share_; }
  // Counts the call there when it ends.
  void count_in(CallCounts& counts) { counts_ = &counts; }

 private:
  // It hands over what arrives, takes what is to leave, and gives the call its turns.
  friend class Http2Session;

  // Takes a request's bytes, on any thread, and returns what the loop is to do with it.
  using Parser = absl::AnyInvocable<RpcLoop::Task(std::string_view body)>;

  // False if there are too many.
  bool take_header(std::string_view name, std::string_view value);
  void take_data(std::string_view bytes);
  size_t give_data(std::span<uint8_t> room);
  std::vector<std::pair<std::string_view, std::string>> trailers() const;
  void take_turn(const Handler& handler);
  void end();
  void expire();
  // Resets the stream with this code of HTTP/2, and gives up all that the call holds.
  void abort(uint32_t code);

  void read_with(Parser parser, const google::protobuf::Descriptor& type, grpc::StatusCode if_none);
  void deliver_request();
  std::string_view last_unread() const;
  // For the next request, which has come whole.
  void plan_parsing(size_t size);
  void parse_here();
  SideThread::Work take_request();
  static std::string encode(const Message& response);
  void reply_encoded(std::string bytes);
  // What the work returns is done only if the call has not been finished meanwhile.
  void set_aside(SideThread::Start start);
  void stir();
  void track_buffers();
  void drop_buffers();
  // False if the call's outcome was known already.
  bool conclude(grpc::StatusCode code);

  Http2Session* session_;  // Null once the call has ended.
  Buffers& buffers_;
  const int32_t stream_;
  bool stirred_ = false;  // It is down for a turn.
  bool handled_ = false;
  bool closed_ = false;  // Its stream is gone.

  std::string method_;
  std::string authorization_;
  std::string pod_meant_;
  std::string caller_;
  Instant deadline_ = kNever;
  RpcLoop::Timer deadline_timer_;
  size_t header_bytes_ = 0;
  bool is_grpc_ = false;
  bool may_be_cpp_ = true;
  std::optional<Role> role_;

  std::string incoming_;
  size_t consumed_ = 0;  // Of `incoming_`.
  size_t counted_ = 0;   // Its capacity and that of `outgoing_`, as Buffers knows them.
  bool requests_over_ = false;
  bool came_in_parts_ = false;  // The next request.
  bool is_put_off_ = false;     // Its parsing.
  bool takes_bulk_ = false;
  grpc::StatusCode if_none_ = grpc::OK;
  Parser on_read_;
  SideThread::Start aside_;  // While it waits for its turn.

  std::vector<Buffers::Piece> outgoing_;  // The next to leave is last.
  size_t given_ = 0;                      // Of that one.
  bool responding_ = false;               // The headers have been submitted.
  bool status_sent_ = false;
  RpcLoop::Task on_write_;
  std::optional<Buffers::Waiting::iterator> waiting_;

  bool finished_ = false;
  grpc::StatusCode code_ = grpc::OK;
  std::string why_;
  std::optional<Duration> push_back_;
  absl::AnyInvocable<void(bool)> after_end_;
  Places::Share share_;
  CallCounts* counts_ = nullptr;
  std::unique_ptr<Stream> served_by_;
};

}  // namespace tenure::server
