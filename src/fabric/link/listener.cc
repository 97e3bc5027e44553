#include "fabric/link/listener.h"

#include "base/clock.h"
#include "fabric/crowd.h"

namespace tenure::fabric {
namespace {

constexpr int kAcceptsPerTurn = 16;
constexpr Duration kPauseWhenExhausted = 20ms;

// A route is the number of a link, and the low bits of a request's stamp, which last three days.
constexpr int kStampBits = 48;
constexpr uint64_t kStampMask = (uint64_t{1} << kStampBits) - 1;

uint64_t ns_of(Instant stamp) { return stamp.time_since_epoch().count(); }

}  // namespace

Listener::Listener(Context& context, std::function<void(Arrival, Instant now)> arrived)
    : context_(context),
      arrived_(std::move(arrived)),
      handlers_{.opened = std::bind_front(&Listener::on_opened, this),
                .arrived = std::bind_front(&Listener::on_arrival, this),
                .introduced = std::bind_front(&Listener::on_introduction, this)} {}

Listener::Port::Port(Listener& listener, Carrier carrier)
    : carrier(carrier),
      watch(listener.context_.loop.poller(), [&listener, this] { listener.accept_at(*this); }),
      pause(listener.context_.loop, [&listener, this] { listener.resume(*this); }) {}

Result<> Listener::listen() {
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
}

void Listener::on_arrival(Arrival arrival, Instant now) {
  Accepted& from = accepted_.at(arrival.from);
  from.last_stamp = std::max(from.last_stamp, arrival.frame.stamp);
  arrival.route = uint64_t{from.number} << kStampBits | (ns_of(arrival.frame.stamp) & kStampMask);
  arrived_(std::move(arrival), now);
}

void Listener::reply(ServerId process, uint64_t route, Bytes payload, Instant now) {
  const Accepted& to = accepted_.at(process);
  if (route >> kStampBits != to.number) return context_.gauges->frames_dropped.add();
  const Instant stamp = to.last_stamp - Duration((ns_of(to.last_stamp) - route) & kStampMask);
  to.link->send({.stamp = stamp, .payload = std::move(payload)}, now);
}

void Listener::accept_at(Port& port) {
  const Handshake::Terms terms{context_.config.pod, context_.config.self, context_.half,
                               port.carrier};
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

void Listener::on_opened(Link& link) {
  if (!link.peer_knows_introductions()) adopt(link);
}

void Listener::on_introduction(Link& link, Introduction introduction) {
  Directory& directory = context_.config.directory;
  if (context_.half == Half::kMemory && introduction.directory.version > directory.version) {
    directory = std::move(introduction.directory);
    review();
  }
  is_revoked(link) ? dismissal_timer_.set(clock_now()) : adopt(link);
}

bool Listener::is_revoked(const Link& link) const {
  const std::optional<Credentials>& credentials = link.credentials();
  if (!credentials) return false;
  if (credentials->are_revoked_by(context_.config.directory, link.peer())) return true;
  // That link may have ended long ago.
  const auto last = accepted_.find(link.peer());
  if (last == accepted_.end()) return false;
  const std::optional<Credentials>& latest = last->second.link->credentials();
  return latest && credentials->are_superseded_by(*latest);
}

// They are dismissed when they dial again.
void Listener::review() {
  for (const auto& [process, accepted] : accepted_) {
    if (is_revoked(*accepted.link)) accepted.link->close();
  }
}

// The link is left for the dialer to close, or the dismissal could be lost with it.
void Listener::dismiss_revoked() {
  const Instant now = clock_now();
  for (const auto& link : greeting_) {
    if (link->ended() || !link->credentials()) continue;
    context_.complain(fmt::format(
        "dismissed the process at {}: server {} has been replaced or removed; stop both daemons of "
        "that machine for good",
        link->credentials()->address, link->peer()));
    link->send({.stamp = now, .kind = Frame::Kind::kDismissal}, now);
  }
}

void Listener::adopt(Link& opened) {
  const auto found = std::ranges::find(greeting_, &opened, &std::unique_ptr<Link>::get);
  if (found == greeting_.end()) return;
  opened.admit();
  Accepted& accepted = accepted_[opened.peer()];
  accepted = {std::move(*found), static_cast<uint16_t>(accepted.number + 1)};
  greeting_.erase(found);
}

}  // namespace tenure::fabric
