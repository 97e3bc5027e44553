#include "client/search.h"

#include <algorithm>
#include <random>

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
constexpr Duration kLeastRoundPause = 40ms;
constexpr Duration kRoundPausePerServer = 500us;

}  // namespace

Search::Search(Servers& servers, Plan plan, uint64_t seed)
    : servers_(servers), plan_(plan), wave_at_(plan.start) {
  std::mt19937_64 random(seed);
  const auto add = [&](std::span<const size_t> some) {
    const auto added = order_.insert(order_.end(), some.begin(), some.end());
    std::shuffle(added, order_.end(), random);
  };
  add(servers.standbys());
  connected_ = order_.size();
  add(servers.others());
}

Instant Search::poll(Instant now) {
  if (now >= wave_at_) send_wave(now);
  return std::min(wave_at_, take_best_at_);
}

std::optional<size_t> Search::found(Instant now) const {
  return now >= take_best_at_ ? best_ : std::nullopt;
}

void Search::send_wave(Instant now) {
  const auto ping = [this](size_t server) {
    if (server == plan_.never || pings_.contains(server)) return;
    if (!first_round_) servers_.hurry(server);
    pings_[server] = servers_.ping(server, [this, server](auto reply) { on_reply(server, reply); });
  };
  if (plan_.first) {
    ping(*std::exchange(plan_.first, std::nullopt));
    wave_at_ = now + plan_.wave_gap * kGapsForFirstChoice;
    return;
  }

  const size_t limit = next_ < connected_ ? connected_ : order_.size();
  const size_t most = next_ < connected_ ? next_ * kWidening : next_ + kConnectedAtOnce;
  const size_t end = std::min(std::max(kFirstWave, most), limit);
  for (; next_ < end; ++next_) ping(order_[next_]);
  if (next_ < order_.size()) {
    wave_at_ = now + plan_.wave_gap * (next_ < connected_ ? 1 : kGapsBeforeConnecting);
    return;
  }
  next_ = 0;
  first_round_ = false;
  wave_at_ = now + std::max<Duration>(kLeastRoundPause, kRoundPausePerServer * order_.size());
}

void Search::on_reply(size_t server, const Reply<v1::PingResponse>& reply) {
  pings_.erase(server);
  if (!reply && is_transport_error(reply.error())) {
    last_error_ = reply.error().error_message();
    if (pings_.empty() && first_round_) wave_at_ = clock_now();
    return;
  }
  // A server that turns the ping away is alive, and will tell the caller what is wrong.
  const bool good =
      reply && reply->ready() && server != plan_.last_resort &&
      (!plan_.near_group || std::ranges::count(reply->near_groups(), *plan_.near_group));
  const bool asked_alone = first_round_ && next_ == 0;
  const Instant take_at = clock_now() + plan_.wave_gap * (good || asked_alone ? 0 : kGapsForBetter);
  if (take_at >= take_best_at_) return;
  best_ = server;
  take_best_at_ = take_at;
}

}  // namespace tenure::client
