#include "fabric/path_trials.h"

namespace tenure::fabric {
namespace {

constexpr Duration kBetweenTrials = 2ms;
constexpr Duration kBetweenTrialProbes = 100ms;
// TCP sends its first packet again after a second.
constexpr Duration kLongestTrial = 1500ms;

}  // namespace

PathTrials::PathTrials(Context& context, SignalPort& signals)
    : context_(context), signals_(signals) {
  signals.on_other_reply = std::bind_front(&PathTrials::on_reply, this);
}

void PathTrials::try_paths(std::set<ServerId> servers, OnPathsTried done) {
  servers.erase(servers.lower_bound(ServerId(context_.servers())), servers.end());
  if (servers.empty()) return done({});
  // Each process begins at itself, so that they do not all call one server at once.
  std::vector<ServerId> order(servers.begin(), servers.end());
  std::ranges::rotate(order, std::ranges::lower_bound(order, context_.config.self));
  for (const ServerId server : order) {
    if (trials_.try_emplace(server).second) unbegun_.push_back(server);
  }
  callers_.push_back({.awaited = std::move(servers), .done = std::move(done)});
  if (!timer_.is_set()) timer_.set(clock_now() + kBetweenTrials);
}

void PathTrials::step() {
  const Instant now = clock_now();
  if (!unbegun_.empty()) {
    trials_.at(unbegun_.front()).began = now;
    unbegun_.pop_front();
  }
  for (auto next = trials_.begin(); next != trials_.end();) {
    auto& [server, trial] = *next++;
    if (trial.began == kNever || !pursue(server, trial, now)) continue;
    report(server, trial);
    trials_.erase(std::prev(next));
  }
  if (!trials_.empty()) timer_.set(now + kBetweenTrials);
}

bool PathTrials::pursue(ServerId server, Trial& trial, Instant now) {
  bool has_ended = true;
  for (size_t kind = 0; kind < trial.attempts.size(); ++kind) {
    Attempt& attempt = trial.attempts[kind];
    if (attempt.outcome) continue;
    attempt.outcome =
        pursue(server, static_cast<Kind>(kind), attempt, now - trial.began > kLongestTrial);
    has_ended &= attempt.outcome.has_value();
  }
  return has_ended;
}

std::optional<Result<>> PathTrials::pursue(ServerId server, Kind kind, Attempt& attempt,
                                           bool is_late) {
  const ServerId self = context_.config.self;
  const Half half = kind == BrokenPath::kMemory ? Half::kMemory : Half::kProcess;
  if (server == self && half == Half::kProcess) return Result<>();
  const Links links = half == Half::kMemory ? Links::kMemory : Links::kMessages;
  if (context_.faults.lost(self, server, links) || context_.faults.lost(server, self, links)) {
    return fail("`tenure fault` has cut it");
  }

  const Endpoint& endpoint = context_.config.servers[server.value].of(half);
  const Result<SocketAddress> address = context_.addresses.find(endpoint, clock_now());
  if (!address) {
    if (!is_late) return std::nullopt;
    return fail("it cannot resolve {}", endpoint.host);
  }
  std::optional<Result<>> outcome = kind <= BrokenPath::kMemory
                                        ? dial(server, half, *address, attempt)
                                        : probe(server, kind, *address, attempt);
  if (!outcome && is_late) outcome = fail("no answer");
  if (outcome && !*outcome) return fail("{}: {}", address->text(), outcome->error());
  return outcome;
}

std::optional<Result<>> PathTrials::dial(ServerId server, Half half, SocketAddress address,
                                         Attempt& attempt) {
  if (attempt.link) {
    switch (attempt.link->state()) {
      case Link::State::kOpen:
        return Result<>();
      case Link::State::kClosed:
        return fail("refused, or unreachable");
      case Link::State::kRefused:
        return fail("another program answers, or one with another key");
      default:
        return std::nullopt;
    }
  }
  const Config& config = context_.config;
  // Its own host is called by rings, which shows that it runs whatever the network does.
  const auto rings = server == config.self
                         ? SocketAddress::of_rings(config, config.servers[server.value].memory)
                         : std::nullopt;
  Descriptor socket = rings ? start_connecting(*rings) : Descriptor();
  if (rings && socket) address = *rings;
  if (!socket) socket = start_connecting(address, context_.listen_address);
  if (!socket) return fail("{}", last_error());
  discard_on_close(socket);
  const Handshake::Terms terms{config.pod, server, half,
                               address.is_unix() ? Carrier::kRings : Carrier::kTcp,
                               context_.protocol_with(half)};
  attempt.link = std::make_unique<Link>(context_, handlers_, std::move(socket), address,
                                        Handshake::as_dialer(context_.key, terms, config.self));
  return std::nullopt;
}

std::optional<Result<>> PathTrials::probe(ServerId server, Kind kind, const SocketAddress& address,
                                          Attempt& attempt) {
  const Instant now = clock_now();
  if (now < attempt.sent_at + kBetweenTrialProbes) return std::nullopt;
  attempt.sent_at = now;
  const Config& config = context_.config;
  Bytes datagram =
      Echo(context_.datagram_key(), config.self, config.machine, mark_ + kind).probe(server, now);
  // The peer reads no more than a probe's bytes, but gets those only if the whole has arrived.
  if (kind == BrokenPath::kLargeDatagrams) datagram.resize(SignalGuard::kMaxDatagramBytes);
  if (signals_.send_datagram(address, datagram) || would_block()) return std::nullopt;
  if (address.storage.ss_family == context_.listen_address.storage.ss_family)
    return fail("{}", last_error());
  return fail("the sender's address is of the other family, so it needs listen = \"::\"");
}

void PathTrials::on_reply(const Echo::Header& reply) {
  const uint64_t kind = reply.start - mark_;
  const auto trial = trials_.find(ServerId(reply.from));
  if (trial == trials_.end() || stamp_from(reply.stamp_ns) < trial->second.began) return;
  if (kind == BrokenPath::kDatagrams || kind == BrokenPath::kLargeDatagrams) {
    trial->second.attempts[kind].outcome = Result<>();
  }
}

void PathTrials::report(ServerId server, const Trial& trial) {
  std::vector<BrokenPath> broken;
  for (size_t kind = 0; kind < trial.attempts.size(); ++kind) {
    const Result<> outcome = trial.attempts[kind].outcome.value_or(Result<>());
    if (outcome) continue;
    const std::unique_ptr<Link>& link = trial.attempts[kind].link;
    broken.push_back({server, static_cast<Kind>(kind), outcome.error()});
    if (link) broken.back().protocol = link->refused_protocol();
    if (kind == BrokenPath::kDatagrams) break;  // Large ones are no news then.
  }
  callers_.remove_if([&](Caller& caller) {
    if (caller.awaited.erase(server) == 0) return false;
    caller.broken.insert(caller.broken.end(), broken.begin(), broken.end());
    if (caller.awaited.empty()) caller.done(std::move(caller.broken));
    return caller.awaited.empty();
  });
}

}  // namespace tenure::fabric
