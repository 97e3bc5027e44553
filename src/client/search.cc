#include "client/search.h"

#include <algorithm>

#include "base/clock.h"

namespace tenure::client {
namespace {

// With half of a pod dead, the first wave finds nobody once in 65,536 times.
constexpr size_t kFirstWave = 16;
constexpr size_t kWidening = 4;
// Silence may mean a machine that is swamped, and hundreds of handshakes would keep it so.
constexpr size_t kConnectedAtOnce = 32;
// In wave gaps: how long to wait before opening new connections, for a better answer, and for the
// server that is asked alone.
constexpr int kGapsBeforeConnecting = 6;
constexpr int kGapsForBetter = 4;
constexpr int kGapsForFirstChoice = 20;
constexpr Duration kLongestHandshake = 1s;
constexpr Duration kLeastRoundPause = 40ms;
constexpr Duration kRoundPausePerServer = 500us;

}  // namespace

bool rescues(const v1::PingResponse& server, std::optional<uint32_t> group) {
  return group && std::ranges::count(server.rescued_groups(), *group) > 0;
}

Search::Search(Servers& servers, Plan plan, uint64_t seed)
    : servers_(servers), plan_(plan), random_(seed), wave_at_(plan.start) {
  begin_round();
}

void Search::begin_round() {
  const auto add = [&](std::span<const size_t> some) {
    const auto added = order_.insert(order_.end(), some.begin(), some.end());
    std::shuffle(added, order_.end(), random_);
  };
  order_.clear();
  add(servers_.standbys().first(servers_.given_standbys()));
  add(servers_.standbys().subspan(servers_.given_standbys()));
  standbys_ = order_.size();
  add(servers_.others());
  next_ = 0;
}

Instant Search::poll(Instant now) {
  if (now >= wave_at_) send_wave(now);
  return std::min(wave_at_, take_best_at_);
}

std::optional<size_t> Search::found(Instant now) const {
  return is_over(now) ? best_ : std::nullopt;
}

// The caller's own standbys are one tier, the other standbys another, and the rest a third.
size_t Search::end_of_tier() const {
  if (next_ >= standbys_) return order_.size();
  const size_t given = std::min(servers_.given_standbys(), standbys_);
  return next_ < given ? given : standbys_;
}

// A standby whose connection has closed has most likely exited, and costs twice as much to ask.
size_t Search::bring_connected_forward() {
  const std::span rest = std::span(order_).first(end_of_tier()).subspan(next_);
  const auto is_connected = [&](size_t server) { return servers_.is_connected(server); };
  return rest.size() - std::ranges::stable_partition(rest, is_connected).size();
}

void Search::send_wave(Instant now) {
  const auto ping = [this](size_t server) {
    if (server == plan_.never) return;
    // Nothing reconnects to a server that is no standby, so a failure of long ago would stand.
    const bool waits = !first_round_ || (next_ >= standbys_ && servers_.has_failed(server));
    if (waits) servers_.hurry(server);
    if (pings_.contains(server)) return;
    pings_[server] = servers_.ping(
        server, [this, server](auto reply) { on_reply(server, reply); },
        waits ? Unconnected::kWait : Unconnected::kFail);
  };
  if (plan_.first) {
    ping(*std::exchange(plan_.first, std::nullopt));
    wave_at_ = now + plan_.wave_gap * kGapsForFirstChoice;
    return;
  }

  const size_t connected = bring_connected_forward();
  const size_t limit = connected > 0 ? next_ + connected : end_of_tier();
  const size_t most = connected > 0 || next_ == 0 ? next_ * kWidening : next_ + kConnectedAtOnce;
  const size_t end = std::min(std::max(kFirstWave, most), limit);
  for (; next_ < end; ++next_) ping(order_[next_]);
  if (next_ < order_.size()) {
    const bool is_cheap = next_ < std::min(kFirstWave, standbys_) || bring_connected_forward() > 0;
    int gaps = is_cheap ? 1 : kGapsBeforeConnecting;
    if (plan_.prefers_given && next_ == servers_.given_standbys()) gaps = kGapsForFirstChoice;
    wave_at_ = pings_.empty() ? now : now + plan_.wave_gap * gaps;
    return;
  }
  if (plan_.is_thorough) {
    wave_at_ = kNever;
    take_best_at_ = std::min(take_best_at_, pings_.empty() ? now : now + kLongestHandshake);
    return;
  }
  begin_round();
  first_round_ = false;
  wave_at_ = now + std::max<Duration>(kLeastRoundPause, kRoundPausePerServer * order_.size());
}

void Search::on_reply(size_t server, const Reply<v1::PingResponse>& reply) {
  pings_.erase(server);
  if (pings_.empty() && first_round_ && (!reply || plan_.is_thorough)) wave_at_ = clock_now();
  if (!reply) {
    const std::string& error = reply.error().error_message();
    if (server == erring_server_ || is_tls_failure(error) || !is_tls_failure(last_error_)) {
      last_error_ = error;
      erring_server_ = server;
    }
    return;
  }
  if (is_good_) return;
  const bool is_rescuer = rescues(*reply, plan_.near_group);
  const bool is_ready = reply->ready() || is_rescuer;
  const bool is_near = !plan_.near_group || is_rescuer ||
                       std::ranges::count(reply->near_groups(), *plan_.near_group) > 0;
  is_good_ = is_ready && is_near && server != plan_.last_resort;
  if (plan_.is_thorough && !is_good_) {
    if (is_ready || !best_) best_ = server;
    is_ready_ = is_ready_ || is_ready;
    return;
  }
  const bool asked_alone = first_round_ && next_ == 0;
  const bool is_last_word = pings_.empty() &&
                            (!first_round_ || next_ >= servers_.given_standbys()) && is_ready &&
                            server != plan_.last_resort;
  const Instant take_at =
      clock_now() + plan_.wave_gap * (is_good_ || asked_alone || is_last_word ? 0 : kGapsForBetter);
  const bool is_readier = is_ready && !is_ready_ && server != plan_.last_resort;
  if (!is_good_ && !is_readier && take_at >= take_best_at_) return;
  best_ = server;
  is_ready_ = is_ready;
  take_best_at_ = std::min(take_best_at_, take_at);
}

}  // namespace tenure::client
