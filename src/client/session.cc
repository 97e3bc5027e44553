#include "client/session.h"

#include <algorithm>
#include <future>

#include "base/clock.h"

namespace tenure::client {
namespace {

// In a pod that is cut in two, each side does better than the other for some groups.
constexpr Duration kLeastBetweenPromotions = 5s;

}  // namespace

Session::Session(Loop& loop, Options options, Access access, uint64_t seed)
    : options_(std::move(options)),
      loop_(loop),
      servers_(loop_, options_, std::move(access), seed),
      scout_(servers_, seed + 3),
      main_(servers_, scout_, options_, nullptr, seed + 1, [this] { on_main_moved(); }),
      spare_(servers_, scout_, options_, &main_, seed + 2, [this] { on_spare_moved(); }),
      links_{servers_, main_, spare_, [this](size_t server) { promote(server); }},
      calls_(servers_, main_),
      hedged_requests_(links_, scout_, options_, seed + 4) {}

void Session::close() {
  for (const auto& subscription : subscriptions_) subscription->stop();
  calls_.close();
  hedged_requests_.close();
  scout_.rest();
  main_.rest();
  spare_.rest();
  servers_.rest();
}

std::shared_ptr<void> Session::watch(v1::WatchRequest request, Watcher watcher,
                                     std::optional<Folding> folding) {
  const auto subscription = std::make_shared<Subscription>(links_, options_, std::move(request),
                                                           std::move(watcher), std::move(folding));
  loop_.post([this, subscription] { subscriptions_.push_back(subscription); });
  return {subscription.get(), std::bind_front(&Session::unwatch, this)};
}

std::optional<grpc::Status> Session::refusal(const Pushback* pushback, Instant called_at) const {
  constexpr size_t kLongQueue = 64;
  const Instant now = clock_now();
  if (pushback && pushback->holds(now)) {
    return {{grpc::RESOURCE_EXHAUSTED, "the pod is overloaded; send less, or retry after a pause"}};
  }
  if (queued_ < kLongQueue || now - called_at <= options_.longest_queueing) return std::nullopt;
  return {
      {grpc::RESOURCE_EXHAUSTED, "calls come faster than one client can send; make them larger"}};
}

// The callbacks go back to the caller's thread, since what they hold may wait for the client as it
// is destroyed.
void Session::unwatch(Subscription* subscription) {
  const auto stopped = std::make_shared<std::promise<Watcher>>();
  std::future<Watcher> future = stopped->get_future();
  loop_.post([this, subscription, stopped] {
    subscription->stop();
    stopped->set_value(subscription->take_watcher());
    std::erase_if(subscriptions_, [&](const auto& own) { return own.get() == subscription; });
  });
  if (on_own_thread()) return subscription->stop();
  future.get();
}

Stake Session::stake() const {
  if (options_.keeps_to_one_server()) return Stake::kNothing;
  if (!calls_.empty()) return Stake::kCalls;
  return subscriptions_.empty() ? Stake::kNothing : Stake::kWatches;
}

Instant Session::poll() {
  const Instant instant = clock_now();
  main_.set_watches(std::ranges::any_of(subscriptions_, &Subscription::has_every_group));
  main_.set_stake(stake());
  scout_.poll(instant);  // The links may be waiting for what it has found.
  Instant due = main_.poll(instant);
  for (const auto& subscription : subscriptions_) due = std::min(due, subscription->poll(instant));

  if (std::ranges::any_of(subscriptions_, &Subscription::needs_spare)) {
    promote_for_watches();
    due = std::min(due, spare_.poll(instant));
  } else {
    spare_.rest();
  }

  due = std::min({due, calls_.poll(instant), hedged_requests_.poll(instant), scout_.poll(instant)});
  // Handshakes with the standbys would only slow the first search down.
  return servers_.pod() ? std::min(due, servers_.poll(instant)) : due;
}

void Session::on_main_moved() {
  // The watches first: they tell of the failover, and should not queue behind the calls.
  for (const auto& subscription : subscriptions_)
    subscription->on_main_moved(spare_.server().has_value());
  calls_.send_again();
  if (options_.on_move) options_.on_move(*main_.server());
}

void Session::on_spare_moved() {
  for (const auto& subscription : subscriptions_) subscription->on_spare_moved();
}

// By all watches together, or each in turn would take the main link from the others.
void Session::promote_for_watches() {
  size_t groups = 0;
  size_t owed = 0;
  for (const auto& subscription : subscriptions_) {
    groups += subscription->groups();
    owed += subscription->groups_owed_to_spare();
  }
  if (owed * 2 > groups && spare_.server()) promote(*spare_.server());
}

void Session::promote(size_t server) {
  if (clock_now() < promoted_at_ + kLeastBetweenPromotions) return;
  promoted_at_ = clock_now();
  main_.move_to(server);
}

}  // namespace tenure::client
