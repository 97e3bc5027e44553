#include "fabric/link/listener.h"

#include "base/clock.h"
#include "fabric/crowd.h"

namespace tenure::fabric {
namespace {

constexpr int kAcceptsPerTurn = 16;
constexpr Duration kPauseWhenExhausted = 20ms;
constexpr Duration kLookAtDoubtsEvery = 10ms;
// A link from the server's own address waits no longer for the answer to a call back.
constexpr Duration kBenefitOfDoubtAfter = 100ms;
constexpr Duration kLongestDoubt = 2s;

bool comes_from(const Link& link, const SocketAddress& home) {
  return link.address().is_unix() || link.address().same_host(home);
}

// A route is the number of a link, and the low bits of a request's stamp, which last three days.
// Quiet links have the odd numbers.
constexpr int kStampBits = 48;
constexpr uint64_t kStampMask = (uint64_t{1} << kStampBits) - 1;

uint64_t ns_of(Instant stamp) { return stamp.time_since_epoch().count(); }

}  // namespace

Listener::Listener(Context& context, std::function<void(Arrival, Instant now)> arrived)
    : context_(context),
      arrived_(std::move(arrived)),
      handlers_{.opened = [](Link&) {},
                .arrived = std::bind_front(&Listener::on_arrival, this),
                .introduced = std::bind_front(&Listener::on_introduction, this)} {}

Listener::Port::Port(Listener& listener, Carrier carrier)
    : carrier(carrier),
      watch(listener.context_.loop.poller(), [&listener, this] { listener.accept_at(*this); }),
      pause(listener.context_.loop, [&listener, this] { listener.resume(*this); }) {}

Result<> Listener::listen() {
  // A link's source is compared with these.
  for (const ServerEndpoints& server : context_.config.servers) {
    if (!server.process.host.empty()) context_.addresses.expect(server.process.host);
  }
  // Rings first, or a neighbour that dials just now would settle for TCP. They are only a quicker
  // way, so a program can do without them.
  const auto address = SocketAddress::of_rings(context_.config, context_.endpoint());
  const Result<> rings = address ? listen_at(*address, unix_) : Result<>();
  const Result<> tcp = listen_at(context_.listen_address, tcp_);
  if (tcp && !rings) context_.complain(rings.error());
  return tcp;
}

Result<> Listener::listen_at(const SocketAddress& address, Port& port) {
  Result<Descriptor> listening = listen_on(address);
  if (!listening) return tl::unexpected(listening.error());
  port.socket = std::move(*listening);
  return watch_for_input(port.socket, port.watch);
}

void Listener::glance() {
  for (const auto& [process, accepted] : accepted_) accepted.link->glance();
  for (const auto& [process, quiet] : quiet_) quiet.link->glance();
}

void Listener::tell_of_exit() {
  const Instant now = clock_now();
  for (const auto& [process, accepted] : accepted_) {
    accepted.link->send({.stamp = now, .kind = Frame::Kind::kExit}, now);
  }
}

void Listener::on_arrival(Arrival arrival, Instant now) {
  Accepted& from = (arrival.is_on_quiet_link ? quiet_ : accepted_).at(arrival.from);
  from.last_stamp = std::max(from.last_stamp, arrival.frame.stamp);
  arrival.route = uint64_t{from.number} << kStampBits | (ns_of(arrival.frame.stamp) & kStampMask);
  arrived_(std::move(arrival), now);
}

void Listener::reply(ServerId process, uint64_t route, Bytes payload, Instant now) {
  const bool is_quiet = (route >> kStampBits) % 2 == 1;
  const Accepted& to = (is_quiet ? quiet_ : accepted_).at(process);
  if (route >> kStampBits != to.number) return context_.gauges->frames_dropped.add();
  const Instant stamp = to.last_stamp - Duration((ns_of(to.last_stamp) - route) & kStampMask);
  const Frame::Kind kind = is_quiet ? Frame::Kind::kUnhurried : Frame::Kind::kPlain;
  to.link->send({stamp, kind, std::move(payload)}, now);
}

void Listener::accept_at(Port& port) {
  const Handshake::Terms terms{context_.config.pod, context_.config.self, context_.half,
                               port.carrier, context_.protocol_with(context_.half)};
  std::erase_if(greeting_, [](const auto& link) { return link->ended(); });

  for (int accepted = 0; accepted < kAcceptsPerTurn; ++accepted) {
    SocketAddress address;
    Descriptor socket = accept_from(port.socket, address);
    if (!socket) {
      if (!would_block() && errno != ECONNABORTED) pause(port);
      return;
    }
    if (greeting_.size() >= kMaxGreeting + context_.servers()) {
      greeting_.erase(first_of_largest_crowd(
          greeting_, [](const auto& link) { return link->address().source(); }));
    }
    greeting_.push_back(std::make_unique<Link>(
        context_, handlers_, std::move(socket), address,
        Handshake::as_listener(context_.key, terms, context_.ids_admitted())));
  }
}

// The socket stays ready for as long as accepting fails, and would keep the loop from sleeping.
void Listener::pause(Port& port) {
  context_.complain(
      fmt::format("cannot accept a link: {}; raise the limit on open files", last_error()));
  greeting_.clear();
  port.watch.stop();
  port.pause.set(clock_now() + kPauseWhenExhausted);
}

void Listener::resume(Port& port) {
  if (!watch_for_input(port.socket, port.watch)) pause(port);
}

void Listener::on_introduction(Link& link, Directory directory) {
  if (link.claimant()->says.is_for_pulses) return adopt_quiet_link_of(link.peer());
  Directory& known = context_.config.directory;
  if (context_.half == Half::kMemory && directory.version > known.version) {
    known = std::move(directory);
    review();
  }
  const Claimant& claimant = *link.claimant();
  // In the second case this is the machine that has been replaced, as the dialer is about to say.
  if (claimant.says.asks_about != 0 || claimant.says.wanted_machine > context_.config.machine) {
    return;
  }
  if (auto dismissal = dismissal_by_map(claimant, known)) return link.dismiss(*dismissal);
  if (link.is_admitted()) return;

  const Instant now = clock_now();
  const Endpoint home = home_of(claimant);
  if (const auto last = accepted_.find(claimant.server); last == accepted_.end()) {
    const Result<SocketAddress> address = context_.addresses.find(home, now);
    if (link.address().is_unix() || (address && comes_from(link, *address))) return adopt(link);
  } else if (const Link& before = *last->second.link;
             before.is_admitted() && before.claimant()->host == claimant.host &&
             before.claimant()->says.start.id == claimant.says.start.id) {
    return adopt(link);
  }
  if (std::ranges::count(doubts_, claimant.says.link, &Doubt::link) > 0) return;
  const auto look_soon = [this] { doubts_timer_.set(kLongAgo); };
  doubts_.push_back({claimant.server, claimant.says.link, now,
                     std::make_unique<CallBack>(context_, claimant, home, look_soon)});
  look_soon();
}

// The claimant's own word counts only for a change of the map that has yet to be heard of here.
Endpoint Listener::home_of(const Claimant& claimant) const {
  const Config& config = context_.config;
  const Directory::Entry* entry = config.directory.find(claimant.server);
  const bool is_in_map = entry != nullptr && !entry->address.empty();
  const bool knows_more = claimant.says.directory.version > config.directory.version;
  if (!knows_more && !is_in_map && claimant.server.value < config.servers.size()) {
    return config.servers[claimant.server.value].process;
  }
  const std::string& text = knows_more || !is_in_map ? claimant.says.address : entry->address;
  return Endpoint::parse(text).value_or(Endpoint());
}

Link* Listener::link_of(const Doubt& doubt) const {
  const auto is_it = [&](const std::unique_ptr<Link>& link) {
    return link->claimant() && link->claimant()->says.link == doubt.link;
  };
  if (const auto found = std::ranges::find_if(greeting_, is_it); found != greeting_.end()) {
    return found->get();
  }
  const auto last = accepted_.find(doubt.server);
  return last != accepted_.end() && is_it(last->second.link) ? last->second.link.get() : nullptr;
}

// Says whether the doubt has ended.
bool Listener::settle(Doubt& doubt, Instant now) {
  Link* link = link_of(doubt);
  if (link == nullptr || link->ended() || link->is_dismissed()) return true;
  if (const Claimant* rightful = doubt.call_back->answer()) {
    doubt.call_back->is_vouched_for()
        ? adopt(*link)
        : link->dismiss(dismissal_of_clone(*link->claimant(), *rightful));
    return true;
  }
  // Neither a cut of messages nor a name server that is down may keep a process from its memories.
  const std::optional<SocketAddress> home = doubt.call_back->pursue(now);
  if (now - doubt.since > kBenefitOfDoubtAfter && (!home || comes_from(*link, *home))) adopt(*link);
  if (now - doubt.since < kLongestDoubt) return false;
  if (link->is_admitted()) return true;
  const std::string why =
      fmt::format("{} is not admitted as server {}, which does not answer at {}",
                  link->claimant()->describe(), doubt.server, home->text());
  if (context_.complain(
          why + "; stop it if it is a clone, and otherwise let that port be reached from here")) {
    context_.config.on_turning_away(why);
  }
  return false;
}

void Listener::settle_doubts() {
  const Instant now = clock_now();
  doubts_.remove_if([&](Doubt& doubt) { return settle(doubt, now); });
  if (!doubts_.empty()) doubts_timer_.set(now + kLookAtDoubtsEvery);
}

void Listener::review() {
  const auto review_one = [&](Link& link) {
    if (!link.claimant() || link.claimant()->says.asks_about != 0) return;
    if (auto dismissal = dismissal_by_map(*link.claimant(), context_.config.directory)) {
      link.dismiss(*dismissal);
    }
  };
  for (const auto& link : greeting_) review_one(*link);
  for (const auto& [process, accepted] : accepted_) review_one(*accepted.link);
  for (const auto& [process, quiet] : quiet_) review_one(*quiet.link);
}

void Listener::adopt(Link& opened) {
  const auto found = std::ranges::find(greeting_, &opened, &std::unique_ptr<Link>::get);
  if (found == greeting_.end()) return;
  Accepted& accepted = accepted_[opened.peer()];
  accepted = {std::move(*found), static_cast<uint16_t>(accepted.number + 2)};
  greeting_.erase(found);
  opened.admit();
  const auto quiet = quiet_.find(opened.peer());
  if (quiet != quiet_.end() && !is_beside_admitted_link(*quiet->second.link)) {
    quiet->second.link->close();
  }
  adopt_quiet_link_of(opened.peer());
}

void Listener::adopt_quiet_link_of(ServerId process) {
  const auto found = std::ranges::find_if(greeting_, [&](const std::unique_ptr<Link>& link) {
    return !link->ended() && link->claimant() && link->claimant()->says.is_for_pulses &&
           link->peer() == process && is_beside_admitted_link(*link);
  });
  if (found == greeting_.end()) return;
  Accepted& quiet = quiet_[process];
  quiet = {std::move(*found), static_cast<uint16_t>((quiet.number + 2) | 1)};
  greeting_.erase(found);
  quiet.link->make_quiet();
  quiet.link->admit();
}

bool Listener::is_beside_admitted_link(const Link& quiet) const {
  const auto accepted = accepted_.find(quiet.peer());
  if (accepted == accepted_.end() || !accepted->second.link->is_admitted()) return false;
  const Claimant& admitted = *accepted->second.link->claimant();
  return admitted.host == quiet.claimant()->host &&
         admitted.says.start.id == quiet.claimant()->says.start.id;
}

}  // namespace tenure::fabric
