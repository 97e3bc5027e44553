#include "client/link.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/clock.h"

namespace tenure::client {
namespace {

constexpr int kWavesPerSilence = 5;
// Even to a server that is never quiet, for the pod's time and for news of its servers.
constexpr Duration kMostBetweenPings = 250ms;
// The first search waits for handshakes.
constexpr Duration kFirstWaveGap = 25ms;
constexpr Duration kLeastPause = 2ms;
constexpr Duration kMostPause = 200ms;
// A server that has just been given all of a client's work is at its busiest. If it is left for
// that, the next will be too, so each move from a silent server doubles the wait, until pings have
// been prompt for this long.
constexpr Duration kCalmAfter = 1s;
constexpr int kMostLenience = 256;
constexpr int kMostLenienceInSearch = 16;
// It may be that no server is ready.
constexpr Duration kLeastBetweenUnready = 1s;

}  // namespace

Link::Link(Servers& servers, Scout& scout, const Options& options, const Link* apart_from,
           uint64_t seed, std::function<void()> moved)
    : servers_(servers),
      scout_(scout),
      options_(options),
      apart_from_(apart_from),
      random_(seed),
      moved_(std::move(moved)) {}

grpc::Status Link::trouble() const {
  if (server_ && !search_) return grpc::Status::OK;
  if (!servers_.rejection().ok()) return servers_.rejection();
  const bool knows_why = search_ && !search_->last_error().empty();
  const std::string why = knows_why ? search_->last_error() : "all are silent";
  const char* const next_step = is_tls_failure(why)
                                    ? "check the certificates, by docs/keys.md"
                                    : "check that the pod is running, and its addresses";
  return {grpc::UNAVAILABLE, fmt::format("no server answers ({}); {}", why, next_step)};
}

bool Link::knows_trouble() const {
  return !servers_.rejection().ok() || (search_ && !search_->last_error().empty());
}

void Link::heard_from(size_t server) {
  if (server != server_) return;
  heard_at_ = clock_now();
  was_silent_ = false;
  search_.reset();
}

void Link::leave(size_t server, std::optional<uint32_t> near_group) {
  if (server != server_) return;
  rest();
  const bool at_once = clock_now() - moved_at_ < patience().silence();
  pause_ = at_once ? std::clamp(pause_ * 2, kLeastPause, kMostPause) : Duration::zero();
  start(search_, {.last_resort = server, .near_group = near_group, .start = clock_now() + pause_});
}

void Link::rest() {
  server_.reset();
  poor_since_.reset();
  ping_.reset();
  search_.reset();
  search_for_ready_.reset();
}

Instant Link::poll(Instant now) {
  if (chosen_) settle_on(*std::exchange(chosen_, std::nullopt), now);
  if (search_ && search_->found(now)) take_found(*search_, now);
  if (search_for_ready_ && search_for_ready_->found(now)) take_if_ready(now);
  if (poor_since_ && *poor_since_ < scout_.finds()) leave(*server_);
  if (server_ && apart_from_ && server_ == apart_from_->server()) rest();
  if (!server_ && !search_) {
    start(search_, {.first = apart_from_ ? std::nullopt : options_.preferred, .start = now});
  }
  Instant due = server_ ? judge(now) : kNever;
  if (search_for_ready_) due = std::min(due, search_for_ready_->poll(now));
  return search_ ? std::min(due, search_->poll(now)) : due;
}

Patience Link::patience() const {
  const bool is_chosen = options_.silence > Duration::zero();
  return {.usual = is_chosen ? options_.silence : servers_.pod_timeout() * 2 / 5,
          .lenience = lenience_,
          .grace = servers_.grace(),
          .watches = watches_};
}

void Link::note_calm(Instant now) {
  if (ping_ && now - std::max(pinged_at_, heard_at_) > patience().usual) strained_at_ = now;
  if (!repeats_ && now - strained_at_ >= kCalmAfter) lenience_ = 1;
}

Instant Link::next_ping() const {
  const Instant latest = pinged_at_ + kMostBetweenPings;
  // The first after a move is prompt, since it brings that server's time and its list of servers.
  if (stake_ == Stake::kNothing && pinged_at_ != moved_at_) return latest;
  return std::min(heard_at_ + patience().quiet(stake_), latest);
}

Instant Link::judge(Instant now) {
  note_calm(now);
  if (!ping_) {
    if (const Instant ping_at = next_ping(); now < ping_at) return ping_at;
    pinged_at_ = now;
    ping_ = servers_.ping(
        *server_, [this, server = *server_](auto reply) { on_ping(server, reply); },
        Unconnected::kFail, kPingTimeout * std::max(lenience_ / 2, 1));
  }
  if (search_) return kNever;
  // Counted from the ping, so that a client that was held up does not blame the server.
  const Instant suspect_at =
      std::max(heard_at_ + patience().limit(), pinged_at_ + patience().for_answer());
  if (now < suspect_at) return suspect_at;
  was_silent_ = true;
  start(search_, {.start = now});
  return kNever;
}

void Link::on_ping(size_t server, const Reply<v1::PingResponse>& reply) {
  note_calm(clock_now());
  ping_.reset();
  if (!reply) return leave(server);
  heard_from(server);
  if (reply->ready() || rescues(*reply, near_group_)) return search_for_ready_.reset();
  // It is probably cut off, and would sit on its calls until its patience ran out.
  if (search_for_ready_ || clock_now() - sought_ready_at_ <= kLeastBetweenUnready) return;
  sought_ready_at_ = clock_now();
  start(search_for_ready_, {.start = sought_ready_at_});
}

void Link::start(std::optional<Search>& search, Search::Plan plan) {
  if (!plan.near_group) plan.near_group = near_group_;
  plan.prefers_given = apart_from_ != nullptr;  // Nothing waits for a spare in a failover.
  plan.never = apart_from_ ? apart_from_->server() : server_;
  plan.wave_gap =
      std::min(patience().silence(), patience().usual * kMostLenienceInSearch) / kWavesPerSilence;
  plan.wave_gap = std::min(plan.wave_gap, most_wave_gap_);
  if (!servers_.pod()) plan.wave_gap = std::max(plan.wave_gap, kFirstWaveGap);
  search.emplace(servers_, plan, random_.next());
}

void Link::take_if_ready(Instant now) {
  if (search_for_ready_->is_ready()) return take_found(*search_for_ready_, now);
  if (scouts_) scout_.send(search_for_ready_->plan());
  search_for_ready_.reset();
}

void Link::take_found(const Search& search, Instant now) {
  const bool wants_better = scouts_ && !search.is_good();
  if (wants_better) scout_.send(search.plan());
  settle_on(*search.found(now), now);
  // A move of the main link repeats everything, so that waits for a reason of its own.
  if (wants_better && apart_from_) poor_since_ = scout_.finds();
}

void Link::settle_on(size_t server, Instant now) {
  const bool restless =
      std::exchange(was_silent_, false) || (server_ && now - moved_at_ < kCalmAfter);
  lenience_ = restless ? std::min(lenience_ * 2, kMostLenience) : 2;
  rest();
  if (std::ranges::count(servers_.others(), server) > 0) servers_.make_standby(server);
  if (!apart_from_) servers_.take_time_from(server);
  server_ = server;
  moved_at_ = strained_at_ = heard_at_ = pinged_at_ = now;
  moved_();
}

}  // namespace tenure::client
