#include "client/servers.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/clock.h"

namespace tenure::client {
namespace {

constexpr Duration kGuessedPodTimeout = 60ms;
constexpr Duration kReconnectEvery = 200ms;
// Connecting to all standbys at once would hold the client's thread for tens of milliseconds.
constexpr Duration kBetweenGreetings = 2ms;
constexpr Duration kBetweenPingsOfCarrier = 500ms;

// The one by which `ahead` and `behind_ms` were measured.
Duration time_in(const v1::PingResponse& pod) {
  return Duration(std::max(pod.memories_time_unix_ns(), pod.guessed_time_unix_ns()));
}

}  // namespace

bool is_transport_error(const grpc::Status& status) {
  // A stream that was reset ends with one of the last three.
  const grpc::StatusCode code = status.error_code();
  return code == grpc::UNAVAILABLE || code == grpc::CANCELLED || code == grpc::INTERNAL ||
         code == grpc::UNKNOWN;
}

Servers::Servers(Loop& loop, const Options& options, Access access, uint64_t seed)
    : loop_(loop),
      options_(options),
      access_(std::move(access)),
      random_(seed),
      shuffled_(options.servers.size()),
      given_standbys_(std::min(options.standbys, options.servers.size())),
      standbys_(given_standbys_) {
  for (const std::string& address : options.servers) peers_.push_back({address});
  std::iota(shuffled_.begin(), shuffled_.end(), 0);
  std::shuffle(shuffled_.begin(), shuffled_.end(), random_);
}

std::optional<WallTime> Servers::pod_time(Instant now) const {
  const Duration ahead = pod_time_ahead_;
  if (ahead == Duration::zero()) return std::nullopt;
  return WallTime(now.time_since_epoch() + ahead);
}

// No ping is heard while the client's thread is in callbacks, and the log goes on meanwhile. Only a
// ping can tell that the time has caught up: the next may be in a queue, and name a later epoch.
uint64_t Servers::epoch_ahead(uint32_t group) const {
  if (!knows_of_skew_) return 0;
  const std::lock_guard lock(ahead_mutex_);
  const auto found = ahead_.find(group);
  if (found == ahead_.end() || time_told_at_.load() >= found->second.ticks_at) return 0;
  return found->second.epoch + (clock_now() - found->second.told_at) / found->second.pace;
}

Duration Servers::lag_of(uint32_t group) const {
  if (!knows_of_skew_) return 0ns;
  const std::lock_guard lock(ahead_mutex_);
  const auto found = behind_.find(group);
  if (found == behind_.end() || clock_now() >= found->second.lapses) return 0ns;
  const Lag& lag = found->second;
  // It was measured by its teller's time, and counts only as far as ours is late too.
  const Duration lead = std::max(lag.tellers_time_ahead - pod_time_ahead_.load(), 0ns);
  return std::max(lag.length - lead, 0ns);
}

// The server read the time at some moment since it was asked. A reply may have waited in the same
// queue as the epochs, and must not hide their age. So the estimate begins with the earliest such
// moment, and moves only as far as a reply proves it wrong. It goes by the server's uptime, since a
// leap of the pod's time would pass for a reply that had waited less.
Instant Servers::note_time(size_t server, const v1::PingResponse& pod, Instant asked_at) {
  const Duration time = time_in(pod);
  const Duration uptime(pod.uptime_ns());
  if (uptime == 0ns) return clock_now();
  const auto [known, is_first] = started_at_.try_emplace(pod.server(), asked_at - uptime);
  // A server's first ping may have waited long for its connection.
  if (is_first && pod_time()) return asked_at;
  Instant& started_at = known->second;
  const Instant told_at = std::clamp(started_at + uptime, asked_at, clock_now());
  started_at = told_at - uptime;
  if (time != 0ns && (server == timekeeper_ || !pod_time())) {
    const Duration ahead = time - told_at.time_since_epoch();
    if (pod.memories_time_unix_ns() != 0) sure_time_ahead_ = ahead;
    // A guess that set the time back could make an old table pass for current.
    pod_time_ahead_ = std::max(ahead, sure_time_ahead_);
    time_told_at_ = told_at;
  }
  return told_at;
}

void Servers::note_ahead(size_t server, const v1::PingResponse& pod, Instant told_at) {
  const Duration epoch_length = std::max(pod.epoch_ms(), 1U) * 1ms;
  const Duration time = time_in(pod);
  const std::lock_guard lock(ahead_mutex_);
  if (!pod.ahead().empty() || !pod.behind_ms().empty()) knows_of_skew_ = true;
  // With no time that could end an estimate, each ping does.
  if (time == 0ns && server == timekeeper_) ahead_.clear();
  for (const auto& one : pod.ahead()) {
    const Duration lead =
        Duration(pod.genesis_unix_ns()) - time + epoch_length * static_cast<int64_t>(one.second);
    Ahead& known = ahead_[one.first];
    // It may go on at full pace, since it may be on time by its own cell's clocks.
    if (one.second > known.epoch) known = {one.second, told_at, told_at + lead, epoch_length};
  }
  for (const auto& one : pod.behind_ms()) {
    behind_[one.first] = {static_cast<int64_t>(one.second) * 1ms, told_at + kPingTimeout,
                          time - told_at.time_since_epoch()};
  }
}

void Servers::note_carrier(uint32_t group, size_t server, Instant now) {
  carriers_[group] = {server, now + kPingTimeout};
  Peer& carrier = peers_[server];
  if (carrier.asking_time || now < carrier.pinged_at + kBetweenPingsOfCarrier) return;
  carrier.asking_time = ping(server, [&carrier](const auto&) { carrier.asking_time.reset(); });
}

// The lead is fixed as of this ping, so that a later leap of all clocks excuses nothing.
void Servers::note_carried(size_t server, const v1::PingResponse& pod, Instant told_at) {
  if (server == timekeeper_ || pod.memories_time_unix_ns() == 0 || !pod_time()) return;
  Duration lead = pod_time_ahead_.load() - (time_in(pod) - told_at.time_since_epoch());
  if (lead <= pod.epoch_ms() * 1ms && !knows_of_skew_) return;
  const std::lock_guard lock(ahead_mutex_);
  for (const auto& [group, carrier] : carriers_) {
    if (carrier.server != server || told_at >= carrier.lapses) continue;
    const auto own = pod.behind_ms().find(group);
    const int64_t own_ms = own == pod.behind_ms().end() ? 0 : own->second;
    behind_[group] = {lead + own_ms * 1ms, told_at + kPingTimeout, pod_time_ahead_};
    knows_of_skew_ = true;
  }
}

Duration Servers::pod_timeout() const {
  if (!pod_ || pod_->timeout_ms() == 0) return kGuessedPodTimeout;
  return std::chrono::milliseconds(pod_->timeout_ms());
}

Instant Servers::poll(Instant now) {
  if (now < reconnect_at_) return reconnect_at_;
  while (next_to_greet_ < standbys_) {
    const size_t server = shuffled_[next_to_greet_++];
    const Peer& peer = peers_[server];
    if (peer.greeting || (peer.is_greeted && is_connected(server))) continue;
    greet(server);
    return reconnect_at_ = now + kBetweenGreetings;
  }
  next_to_greet_ = 0;
  return reconnect_at_ = now + kReconnectEvery;
}

// A server counts a connection as a stranger's until a call on it has proved a role.
void Servers::greet(size_t server) {
  Peer& standby = peers_[server];
  Done<v1::PingResponse> done = [&standby](const Reply<v1::PingResponse>& reply) {
    standby.is_greeted = reply || reply.error().error_code() != grpc::DEADLINE_EXCEEDED;
    standby.greeting.reset();
  };
  standby.greeting = call(server, method::kPing, v1::PingRequest(), clock_now() + kPingTimeout,
                          std::move(done), Unconnected::kWait);
}

void Servers::rest() {
  for (Peer& peer : peers_) peer.greeting = peer.asking_time = nullptr;
}

void Servers::hurry(size_t server) { channel(server).hurry(); }

bool Servers::has_failed(size_t server) { return channel(server).has_failed(); }

bool Servers::is_connected(size_t server) const {
  const auto& channel = peers_[server].channel;
  return channel && channel->is_connected();
}

void Servers::make_standby(size_t server) {
  const auto place = std::ranges::find(shuffled_, server);
  if (place == shuffled_.end()) return;
  if (place - shuffled_.begin() >= static_cast<ptrdiff_t>(given_standbys_))
    given_standbys_ = std::min(given_standbys_ + 1, standbys_);
  std::rotate(shuffled_.begin(), place, place + 1);
}

void Servers::drop_others() {
  for (const size_t server : others()) peers_[server] = {peers_[server].address};
}

bool Servers::all_reject() const {
  return !rejection_.ok() &&
         std::ranges::all_of(shuffled_, [&](size_t id) { return peers_[id].rejects; });
}

Attempt Servers::ping(size_t server, Done<v1::PingResponse> done, Unconnected unconnected,
                      Duration timeout) {
  const Instant now = peers_[server].pinged_at = clock_now();
  Done<v1::PingResponse> on_reply = [this, server, now, done = std::move(done)](auto reply) {
    done(judge(server, std::move(reply), now));
  };
  v1::PingRequest request;
  if (options_.learn_servers && pod_) request.set_servers_from_map(next_map_version_);
  return call(server, method::kPing, request, now + timeout, std::move(on_reply), unconnected);
}

Reply<v1::PingResponse> Servers::judge(size_t server, Reply<v1::PingResponse> reply,
                                       Instant asked_at) {
  if (!reply) {
    const bool is_late = reply.error().error_code() == grpc::DEADLINE_EXCEEDED;
    if (is_late || is_transport_error(reply.error())) return reply;
    rejection_ = reply.error();
    peers_[server].rejects = true;
    return reply;
  }
  if (!pod_id().empty() && reply->pod_id() != pod_id())
    return tl::unexpected(grpc::Status(grpc::UNAVAILABLE, "it belongs to another pod"));
  peers_[server].rejects = false;
  rejection_ = grpc::Status::OK;
  if (!pod_) pod_ = *reply;
  const Instant told_at = note_time(server, *reply, asked_at);
  note_ahead(server, *reply, told_at);
  note_carried(server, *reply, told_at);
  learn_servers(*reply);
  return reply;
}

void Servers::learn_servers(const v1::PingResponse& pod) {
  if (pod.servers().empty() || pod.map_version() < next_map_version_) return;
  next_map_version_ = pod.map_version() + 1;

  // The caller's own addresses stay, whatever the pod says: they may lead through a proxy.
  std::set<std::string> unknown(pod.servers().begin(), pod.servers().end());
  std::erase_if(shuffled_, [&](size_t server) {
    Peer& known = peers_[server];
    const bool gone = unknown.erase(known.address) == 0 && server >= options_.servers.size();
    if (gone) known = {known.address};
    return gone;
  });
  for (const std::string& address : unknown) {
    shuffled_.push_back(peers_.size());
    peers_.push_back({address});
  }
  given_standbys_ = std::min(given_standbys_, shuffled_.size());
  std::shuffle(shuffled_.begin() + static_cast<ptrdiff_t>(given_standbys()), shuffled_.end(),
               random_);
  standbys_ = std::min(options_.standbys, shuffled_.size());
}

Attempt Servers::watch(size_t server, const v1::WatchRequest& request,
                       std::function<void(const v1::WatchResponse&)> received,
                       std::function<void(grpc::Status)> ended, Unconnected unconnected) {
  auto on_message = [this, received = std::move(received)](ByteView message) {
    if (!watched_.ParseFromArray(message.data(), static_cast<int>(message.size()))) return false;
    received(watched_);
    return true;
  };
  auto on_end = [ended = std::move(ended)](const Rpc::Ending& ending) { ended(ending.status); };
  const std::shared_ptr<Rpc> stream =
      channel(server).start(method::kWatch.path, {kNever, unconnected, pod_id()},
                            {std::move(on_message), std::move(on_end)});
  stream->write(request);
  stream->end_writes();
  return stream;
}

Channel& Servers::channel(size_t server) {
  Peer& peer = peers_[server];
  if (!peer.channel) peer.channel = std::make_shared<Channel>(loop_, access_, peer.address);
  return *peer.channel;
}

}  // namespace tenure::client
