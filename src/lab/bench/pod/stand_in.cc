#include "lab/bench/pod/stand_in.h"

#include <poll.h>

#include "base/clock.h"

namespace tenure::bench {
namespace {

// A real copy takes time to catch up, so sets grow no sooner after any news, and no faster.
constexpr Duration kCatchingUp = 100ms;
constexpr Duration kBetweenRefills = 10ms;
constexpr size_t kRefillsAtOnce = 256;

tenure_link* open_link(const server::LocalPod& pod, ServerId server, Duration ttl) {
  const std::string ca_file = pod.ca_file();
  const std::string& token = pod.tokens().write;
  const tenure_options options{.address = pod.servers().at(server.value).grpc.c_str(),
                               .server = server.value,
                               .ttl_ms = static_cast<uint32_t>(ttl / 1ms),
                               .token = token.empty() ? nullptr : token.c_str(),
                               .ca_file = ca_file.empty() ? nullptr : ca_file.c_str()};
  return tenure_open(&options);
}

}  // namespace

StandIn::StandIn(const server::LocalPod& pod, ServerId server, Duration ttl, bool keeps_sets)
    : homes_(pod.layout().candidates()),
      link_(open_link(pod, server, ttl), tenure_close),
      notes_{server} {
  if (keeps_sets) file_.emplace(pod, server);
}

Result<> StandIn::step() {
  pollfd ready{.fd = tenure_fd(link_.get()), .events = POLLIN};
  ::poll(&ready, 1, -1);
  tenure_event event{};
  int result = 0;
  do {
    while ((result = tenure_next(link_.get(), &event)) > 0) {
      if (event.kind == TENURE_RELEASE) tenure_release(link_.get(), event.shard, event.token);
      if (file_) keep_sets(event);
    }
  } while (result == 0 && drop_copies());
  if (result < 0) return fail("{}", tenure_error(link_.get()));
  if (!notes_.notes.empty()) {
    notes_.at = clock_now().time_since_epoch();
    file_->add(std::exchange(notes_, {notes_.server}));
  }
  refill_some();
  return {};
}

void StandIn::keep_sets(const tenure_event& event) {
  switch (event.kind) {
    case TENURE_SKIPPED:
      break;  // It takes each shard over as soon as it has gained it.
    case TENURE_GAINED:
    case TENURE_CHANGED:
    case TENURE_DECIDED:
    case TENURE_REFUSED:
      return take_set(event);
    case TENURE_LOST:
    case TENURE_RELEASE:
      return lose(event.shard);
    case TENURE_LOST_ALL:
      for (auto next = tenures_.begin(); next != tenures_.end();) lose((next++)->first);
      return;
    case TENURE_DEAD:
      is_dead_.at(event.server) = true;
      to_drop_.insert(event.server);
      return;
    case TENURE_ALIVE:
      is_dead_.at(event.server) = false;
      review_at_ = std::min(review_at_, clock_now() + kCatchingUp);
      return;
  }
}

void StandIn::take_set(const tenure_event& event) {
  const std::span servers(event.set.servers, event.set.count);
  Tenure& tenure = tenures_[event.shard];
  tenure = {Epoch(event.token), event.set.version, {servers.begin(), servers.end()}};
  notes_.notes.push_back(
      {event.shard, tenure.token, event.kind == TENURE_GAINED, false, tenure.set});
  if (event.kind == TENURE_GAINED) tenure_taken_over(link_.get(), event.shard, event.token);
  for (const uint32_t server : servers) {
    if (is_dead_.at(server)) to_drop_.insert(server);
  }
  if (servers.size() == homes_.count()) {
    short_sets_.erase(event.shard);
    return;
  }
  short_sets_.insert(event.shard);
  if (review_at_ == kNever) review_at_ = clock_now() + kCatchingUp;
}

bool StandIn::drop_copies() {
  for (const uint32_t server : to_drop_) tenure_out_of_sync(link_.get(), server);
  return !std::exchange(to_drop_, {}).empty();
}

void StandIn::lose(uint32_t shard) {
  const auto lost = tenures_.extract(shard);
  if (lost) notes_.notes.push_back({shard, lost.mapped().token, false, true, lost.mapped().set});
  short_sets_.erase(shard);
}

void StandIn::refill_some() {
  const Instant now = clock_now();
  if (now < refill_at_) return;
  refill_at_ = now + kBetweenRefills;
  if (to_refill_.empty() && now >= review_at_) {
    review_at_ = kNever;
    to_refill_.assign(short_sets_.begin(), short_sets_.end());
  }
  for (size_t asked = 0; asked < kRefillsAtOnce && !to_refill_.empty(); to_refill_.pop_front()) {
    const auto found = tenures_.find(to_refill_.front());
    if (found == tenures_.end()) continue;
    const auto& [shard, tenure] = *found;
    tenure_set set{.version = tenure.version};
    for (const ServerId home : homes_.of(shard)) {
      if (!is_dead_[home.value]) set.servers[set.count++] = home.value;
    }
    if (set.count <= tenure.set.size()) continue;
    tenure_change_set(link_.get(), shard, tenure.token.value, &set);
    ++asked;
  }
}

}  // namespace tenure::bench
