#pragma once

#include <map>

#include "client/link.h"

namespace tenure::client {

// The calls in flight over one link. Each is sent again whenever the link moves, until it has an
// answer, an error that is not the transport's, or no time left. Every call is safe to repeat.
class Calls {
 public:
  Calls(Servers& servers, Link& link) : servers_(servers), link_(link) {}

  bool empty() const { return calls_.empty(); }

  template <typename Request, typename Response>
  void start(Method<Request, Response> method, std::shared_ptr<const Request> request,
             Instant deadline, Done<Response> done);
  void send_again();
  // Fails every call, and all that are started later.
  void close();

  // Returns when it is next due.
  Instant poll(Instant now);

 private:
  struct Call {
    Instant deadline;
    std::function<Attempt(size_t server)> send;
    std::function<void(grpc::Status)> fail;
    Attempt attempt;
    std::string last_error;  // Of a try that was given up for another server.
  };

  // An earlier try may lie in a paused process, and be taken once the refusal's cause has passed.
  static void withdraw_refusals(v1::Answers& answers);
  static void withdraw_refusals(v1::ChangeResponse& response);
  void add(uint64_t id, Call call);
  void on_error(uint64_t id, size_t server, const grpc::Status& status);
  void fail(uint64_t id, grpc::Status status);
  grpc::Status timed_out(uint64_t id) const;

  Servers& servers_;
  Link& link_;
  std::map<uint64_t, Call> calls_;  // In the order of their starts, which a move keeps.
  uint64_t next_id_ = 0;
  Instant expire_at_ = kLongAgo;
  bool closed_ = false;
};

template <typename Request, typename Response>
void Calls::start(Method<Request, Response> method, std::shared_ptr<const Request> request,
                  Instant deadline, Done<Response> done) {
  const uint64_t id = next_id_++;
  const auto finish = std::make_shared<Done<Response>>(std::move(done));
  const auto send = [=, this, sent = false](size_t server) mutable {
    const bool is_repeat = std::exchange(sent, true);
    Done<Response> on_reply = [this, id, server, is_repeat, finish](Reply<Response> reply) {
      if (!reply) return on_error(id, server, reply.error());
      link_.heard_from(server);
      calls_.erase(id);
      if constexpr (requires { withdraw_refusals(*reply); }) {
        if (is_repeat) withdraw_refusals(*reply);
      }
      (*finish)(std::move(reply));
    };
    return servers_.call(server, method, *request, deadline, std::move(on_reply));
  };
  add(id, {deadline, send, [finish](grpc::Status status) { (*finish)(tl::unexpected(status)); }});
}

}  // namespace tenure::client
