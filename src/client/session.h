#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/clock.h"
#include "client/calls.h"
#include "client/hedged_requests.h"
#include "client/subscription.h"
#include "client/wire/loop.h"

namespace tenure::client {

// Calls and watches over one list of servers. Its public methods are for any thread, and hand the
// work to the loop.
class Session {
 public:
  Session(Loop& loop, Options options, Access access, uint64_t seed);

  // These two are for the loop's own thread. The first returns when it is next due.
  Instant poll();
  void close();

  bool on_own_thread() const { return loop_.is_current(); }
  const Options& options() const { return options_; }
  std::optional<WallTime> pod_time(Instant now = clock_now()) const {
    return servers_.pod_time(now);
  }
  uint64_t epoch_ahead(uint32_t group) const { return servers_.epoch_ahead(group); }
  Duration lag_of(uint32_t group) const { return servers_.lag_of(group); }

  template <typename Request, typename Response>
  void call(Method<Request, Response> method, Request request, std::optional<Duration> timeout,
            Done<Response> done);
  template <typename Request>
  bool is_pushed_back() {
    return servers_.pushback_on<Request>()->holds(clock_now());
  }
  // The watch lasts as long as what this returns.
  std::shared_ptr<void> watch(v1::WatchRequest request, Watcher watcher,
                              std::optional<Folding> folding = {});

 private:
  // Why a call should not even be sent.
  std::optional<grpc::Status> refusal(const Pushback* pushback, Instant called_at) const;
  void unwatch(Subscription* subscription);
  Stake stake() const;
  void on_main_moved();
  void on_spare_moved();
  void promote_for_watches();
  void promote(size_t server);

  const Options options_;
  std::atomic<size_t> in_flight_ = 0;
  std::atomic<size_t> queued_ = 0;  // Those of them that the loop has yet to see.
  Loop& loop_;
  Servers servers_;
  Scout scout_;
  Link main_;
  Link spare_;
  Links links_;
  Calls calls_;
  HedgedRequests hedged_requests_;
  // Their only owner, so that no thread but the loop's destroys a stream.
  std::vector<std::shared_ptr<Subscription>> subscriptions_;
  Instant promoted_at_ = kLongAgo;
};

template <typename Request, typename Response>
void Session::call(Method<Request, Response> method, Request request,
                   std::optional<Duration> timeout, Done<Response> done) {
  if (in_flight_++ >= options_.max_calls) {
    --in_flight_;
    const grpc::Status full(grpc::RESOURCE_EXHAUSTED, "too many calls in flight; wait for some");
    return loop_.post([done, full] { done(tl::unexpected(full)); });
  }
  const Instant called_at = clock_now();
  const Instant deadline =
      called_at + std::min<Duration>(timeout.value_or(options_.call_timeout), 24h);
  const auto shared = std::make_shared<const Request>(std::move(request));
  Done<Response> finish = [this, done = std::move(done)](Reply<Response> reply) {
    --in_flight_;
    done(std::move(reply));
  };
  if constexpr (Hedged<Request, Response>) {
    finish = [=, this, last = std::move(finish)](Reply<Response> reply) mutable {
      if (!reply) return last(std::move(reply));
      hedged_requests_.seek(method, *shared, deadline, std::move(*reply), std::move(last));
    };
  }
  ++queued_;
  loop_.post([=, this, finish = std::move(finish)]() mutable {
    --queued_;
    if constexpr (std::is_same_v<Response, v1::Answers>)
      servers_.add_recent_load(shared->shards_size());
    if (auto why = refusal(servers_.pushback_on<Request>(), called_at))
      return finish(tl::unexpected(*std::move(why)));
    calls_.start(method, shared, deadline, std::move(finish));
  });
}

}  // namespace tenure::client
