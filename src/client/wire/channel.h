#pragma once

#include "base/token_source.h"
#include "client/reply.h"
#include "client/wire/resolver.h"
#include "client/wire/rpc.h"
#include "client/wire/tls.h"

namespace tenure::client {

// How a client and its servers know each other.
struct Access {
  // Fails on any options that cannot work.
  static Result<Access> from(const Options& options);

  TlsContext tls;  // Null: in the clear.
  std::string server_name;
  TokenSource::Shared token;
};

template <typename Request, typename Response>
struct Method {
  std::string_view path;
};

// Calls to one server. It connects when a call needs that, and lasts as long as its calls do. It
// belongs to its loop's thread.
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  Channel(Loop& loop, Access access, std::string address);
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel();

  bool is_connected() const;
  // Whether the last attempt to connect failed, however long ago.
  bool has_failed() const { return !connection_ && is_failing(); }
  // Ends the wait between two attempts to connect.
  void hurry();

  // To destroy what these return cancels the call, and silences its callbacks.
  std::shared_ptr<Rpc> start(std::string_view path, Rpc::Terms terms, Rpc::Listener listener);
  // `done` is given the reply, and Rpc::Ending::pushback.
  template <typename Request, typename Response, typename Finish>
  std::shared_ptr<Rpc> call(Method<Request, Response> method, const Request& request,
                            Rpc::Terms terms, Finish done);

 private:
  friend Connection;
  friend Rpc;

  // The last attempt to connect that has ended failed. Another may be under way.
  bool is_failing() const { return pause_ > 0ns; }
  void pursue();
  void dial(const addrinfo* address, std::string last_error);
  void on_looked_up();
  void on_greeted();
  void on_lost(const std::string& why);
  void give_up(const std::string& why);
  void fail_impatient();

  Loop& loop_;
  const Access access_;
  const std::string address_;
  Resolver resolver_{loop_, address_, [this] { on_looked_up(); }};
  Loop::Timer timer_;  // For the end of an attempt to connect, or of the pause after it.
  std::shared_ptr<Connection> connection_;
  Resolver::Addresses addresses_;      // Of this attempt.
  const addrinfo* dialled_ = nullptr;  // Among those.
  std::map<uint64_t, Rpc*> queue_;     // Calls that have no stream yet.
  uint64_t calls_ = 0;
  std::string trouble_;
  Duration pause_{};
  Instant retry_at_ = kLongAgo;
  Instant look_up_at_ = kLongAgo;
};

template <typename Request, typename Response, typename Finish>
std::shared_ptr<Rpc> Channel::call(Method<Request, Response> method, const Request& request,
                                   Rpc::Terms terms, Finish done) {
  const auto response = std::make_shared<std::optional<Response>>();
  const auto received = [response](ByteView message) {
    return response->emplace().ParseFromArray(message.data(), static_cast<int>(message.size()));
  };
  auto ended = [response, done = std::move(done)](const Rpc::Ending& ending) {
    const auto& [status, pushback] = ending;
    if (status.ok() && *response) return done(Reply<Response>(std::move(**response)), pushback);
    done(Reply<Response>(tl::unexpect, status.ok()
                                           ? grpc::Status(grpc::INTERNAL, "the answer is missing")
                                           : status),
         pushback);
  };
  std::shared_ptr<Rpc> rpc = start(method.path, std::move(terms), {received, std::move(ended)});
  rpc->write(request);
  rpc->end_writes();
  return rpc;
}

// Waits for the answer, with the calling thread as the loop's.
template <typename Request, typename Response>
Reply<Response> call_and_wait(Loop& loop, Channel& channel, Method<Request, Response> method,
                              const Request& request, Rpc::Terms terms) {
  std::optional<Reply<Response>> answer;
  const auto rpc =
      channel.call(method, request, std::move(terms),
                   [&](Reply<Response> reply, Duration) { answer = std::move(reply); });
  loop.run_until([&] { return answer.has_value(); });
  return *std::move(answer);
}

// The same over a connection of its own, which is tried once.
template <typename Request, typename Response>
Reply<Response> call_once(const Options& options, const std::string& address,
                          Method<Request, Response> method, const Request& request,
                          Rpc::Terms terms) {
  const auto loop = Loop::open();
  const Result<Access> access = Access::from(options);
  if (!loop || !access)
    return tl::unexpected(grpc::Status(grpc::UNAVAILABLE, loop ? access.error() : loop.error()));
  const auto channel = std::make_shared<Channel>(**loop, *access, address);
  return call_and_wait(**loop, *channel, method, request, std::move(terms));
}

}  // namespace tenure::client
