#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/clock.h"
#include "client/allowance.h"
#include "client/calls.h"
#include "client/loop.h"
#include "client/second_opinion.h"
#include "client/subscription.h"

namespace tenure::client {

// The inside of a Client. Its public methods are for any thread, and hand the work to the loop.
class Session {
 public:
  Session(Options options, uint64_t seed);
  ~Session();

  bool on_own_thread() const { return loop_.is_current(); }

  template <typename Request, typename Response>
  void call(Method<Request, Response> method, Request request, std::optional<Duration> timeout,
            Done<Response> done);
  template <typename Request>
  bool is_pushed_back() {
    return servers_.pushback_on<Request>()->holds(clock_now());
  }
  // The watch lasts as long as what this returns.
  std::shared_ptr<void> watch(v1::WatchRequest request, Watcher watcher);

 private:
  template <typename Request>
  void seek_second_opinion(Method<Request, v1::Answers> method, const Request& request,
                           Instant deadline, v1::Answers first, Done<v1::Answers> done);
  // Why a call should not even be sent.
  std::optional<grpc::Status> refusal(const Pushback* pushback, Instant called_at) const;
  void unwatch(const std::shared_ptr<Subscription>& subscription);
  Instant poll();
  void on_main_moved();
  void on_spare_moved();
  void promote_spare();

  const Options options_;
  std::atomic<size_t> in_flight_ = 0;
  std::atomic<size_t> queued_ = 0;  // Those of them that the loop has yet to see.
  Loop loop_;
  Servers servers_;
  Link main_;
  Link spare_;
  Routes routes_;
  Calls calls_;
  Calls second_opinions_;
  Allowance allowance_;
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
  Done<Response> finish = [=, this, done = std::move(done)](Reply<Response> reply) mutable {
    --in_flight_;
    if constexpr (std::is_same_v<Response, v1::Answers>) {
      if (reply) {
        return seek_second_opinion(method, *shared, deadline, std::move(*reply), std::move(done));
      }
    }
    done(std::move(reply));
  };
  ++queued_;
  loop_.post([=, this, finish = std::move(finish)]() mutable {
    --queued_;
    if constexpr (std::is_same_v<Response, v1::Answers>) servers_.add_burden(shared->shards_size());
    if (auto why = refusal(servers_.pushback_on<Request>(), called_at))
      return finish(tl::unexpected(*std::move(why)));
    calls_.start(method, shared, deadline, std::move(finish));
  });
}

template <typename Request>
void Session::seek_second_opinion(Method<Request, v1::Answers> method, const Request& request,
                                  Instant deadline, v1::Answers first, Done<v1::Answers> done) {
  if (!has_entries(first, request.shards_size())) {
    return done(tl::unexpected(grpc::Status(grpc::INTERNAL, "the answers do not fit the request")));
  }
  std::vector<int> places = unavailable(first);
  if (places.empty() || options_.second_opinion == 0s || servers_.size() < 2 ||
      servers_.pushback_on<Request>()->is_recent(clock_now()) || !allowance_.take(clock_now())) {
    return done(std::move(first));
  }
  auto part = std::make_shared<const Request>(narrow(request, places));
  ++in_flight_;
  Done<v1::Answers> finish = [this, first = std::move(first), places = std::move(places),
                              done = std::move(done)](Reply<v1::Answers> second) mutable {
    --in_flight_;
    const size_t merged = second ? merge(first, *second, places) : 0;
    if (merged > 0) allowance_.reward();
    if (merged * 2 > static_cast<size_t>(first.outcomes_size())) promote_spare();
    done(std::move(first));
  };
  second_opinions_.start(method, std::move(part),
                         std::min(deadline, clock_now() + options_.second_opinion),
                         std::move(finish));
}

}  // namespace tenure::client
