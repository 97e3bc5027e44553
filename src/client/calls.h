#pragma once

#include <map>

#include "client/link.h"

namespace tenure::client {

// The calls in flight over one link. Each is sent again whenever the link moves, until it has an
// answer, an error that any server would give, or no time left. Every call is safe to repeat.
class Calls {
 public:
  Calls(Servers& servers, Link& link) : servers_(servers), link_(link) {}

  bool empty() const { return calls_.empty(); }
  // Whether one that was open at the last move still is.
  bool has_repeats() const { return !calls_.empty() && calls_.begin()->first < repeated_below_; }

  template <typename Request, typename Response>
  void start(Method<Request, Response> method, std::shared_ptr<const Request> request,
             Instant deadline, Done<Response> done);
  void send_again();
  void fail_all(const grpc::Status& status);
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
    std::function<std::optional<uint32_t>(size_t turn)> shard;  // One that it is about.
    Instant started_at = clock_now();
    size_t tries = 0;
    size_t refusals = 0;  // Tries that were turned away for their token, and so did nothing.
    bool was_denied = false;
  };

  // An earlier try may lie in a paused process, and be taken once the refusal's cause has passed.
  static void withdraw_refusals(v1::Answers& answers);
  static void withdraw_refusals(v1::ChangeResponse& response);
  void add(uint64_t id, Call call);
  void on_error(uint64_t id, size_t server, const grpc::Status& status);
  void send(Call& call);
  bool is_rejected(const Call& call, Instant now) const;
  void fail(uint64_t id, grpc::Status status);
  grpc::Status timed_out(uint64_t id) const;

  Servers& servers_;
  Link& link_;
  std::map<uint64_t, Call> calls_;  // In the order of their starts, which a move keeps.
  uint64_t next_id_ = 0;
  uint64_t repeated_below_ = 0;  // Calls with lower ids were open at the last move.
  Instant expire_at_ = kLongAgo;
  bool closed_ = false;
};

template <typename Request, typename Response>
void Calls::start(Method<Request, Response> method, std::shared_ptr<const Request> request,
                  Instant deadline, Done<Response> done) {
  const uint64_t id = next_id_++;
  const auto finish = std::make_shared<Done<Response>>(std::move(done));
  const auto send = [=, this](size_t server) {
    Done<Response> on_reply = [this, id, server, finish](Reply<Response> reply) {
      if (!reply) return on_error(id, server, reply.error());
      link_.heard_from(server);
      const Call call = std::move(calls_.extract(id).mapped());
      if constexpr (requires { withdraw_refusals(*reply); }) {
        if (call.tries > call.refusals + 1) withdraw_refusals(*reply);
      }
      (*finish)(std::move(reply));
    };
    return servers_.call(server, method, *request, deadline, std::move(on_reply));
  };
  const auto shard = [=](size_t turn) -> std::optional<uint32_t> {
    if constexpr (requires { request->shards(0); }) {
      if (request->shards_size() > 0) return request->shards(mix(turn) % request->shards_size());
    }
    return std::nullopt;
  };
  add(id, {.deadline = deadline,
           .send = send,
           .fail = [finish](grpc::Status status) { (*finish)(tl::unexpected(status)); },
           .shard = shard});
}

}  // namespace tenure::client
