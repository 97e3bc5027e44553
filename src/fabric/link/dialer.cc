#include "fabric/link/dialer.h"

#include "base/clock.h"

namespace tenure::fabric {
namespace {

constexpr Duration kRedialPause = 10ms;
// The kernel repeats what a link has lost, and backs off by itself, so loss closes no link. After
// this long its next try may be far off, and a new link finds a peer that returns sooner.
constexpr Duration kLongestSilence = 500ms;
// A thread may repeat so many dials at once, and then one in each heartbeat.
constexpr int kRedialsAtOnce = 8;
constexpr Duration kPauseAfterStranger = 500ms;
constexpr Duration kEagerPatience = 25ms;
constexpr Duration kPatience = 2s;
constexpr Duration kLongestWaitForLink = 250ms;
constexpr Duration kLongestIdle = 30s;

bool greeting(const std::unique_ptr<Link>& link) {
  return link && link->state() == Link::State::kGreeting;
}

}  // namespace

Dialer::Dialer(Context& context, ServerId peer, Half half,
               std::function<void(Arrival, Instant now)> arrived)
    : context_(context),
      peer_(peer),
      half_(half),
      handlers_{.opened = [this](Link& link) { adopt(link); },
                .arrived = std::move(arrived),
                .introduced =
                    [this](Link& link, const Directory&) {
                      if (context_.is_for_pulses) link.make_quiet();
                      link.admit();
                    }},
      idleness_timer_(context.loop, [this] { close_if_idle(); }),
      redial_timer_(context.loop, [this] { pursue(clock_now()); }),
      waiting_(kLongestWaitForLink, context.gauges->frames_dropped) {}

void Dialer::send(Frame frame, Instant now) {
  used_at_ = now;
  if (link_) {
    is_redialing_ = link_->close_if_silent(now, kLongestSilence);
    // The peer may hang before it stops, and the address may lead to the right one by now.
    if (link_->is_dismissed() && now - adopted_at_ > kPatience) link_->close();
    if (!link_->ended()) return link_->send(std::move(frame), now);
    link_.reset();
  }
  // What waited in vain is dropped first, so that this frame gets an attempt of its own.
  review(patient_, kPatience, now);
  waiting_.push(std::move(frame), now);
  pursue(now);
}

void Dialer::introduce() {
  if (!link_) return;
  link_->introduce({.directory = half_ == Half::kMemory ? context_.config.directory : Directory(),
                    .is_for_pulses = context_.is_for_pulses});
}

// Turns are given out in the order of asking, so a peer that is down keeps no other waiting for
// long. What stays on this machine crosses no network.
bool Dialer::has_turn(const SocketAddress& address, Instant now) {
  if (!is_redialing_ || context_.on_this_machine(address)) return true;
  if (!turn_) {
    const Duration gap = context_.config.heartbeat;
    turn_ = std::max(context_.next_redial, now - gap * (kRedialsAtOnce - 1));
    context_.next_redial = *turn_ + gap;
  }
  return now >= *turn_;
}

void Dialer::pursue(Instant now) {
  review(patient_, kPatience, now);
  review(eager_, greeting(eager_.link) ? kPatience : kEagerPatience, now);
  waiting_.drop_old(now);
  if (waiting_.empty()) return;

  // A peer whose machine has answered is paused or busy, and more attempts would only pile up.
  const bool answered = greeting(patient_.link) || greeting(eager_.link);
  if (now >= next_dial_ && !answered) {
    if (!patient_.link) {
      dial(patient_, now);
    } else if (!eager_.link && now - patient_.began >= kEagerPatience) {
      dial(eager_, now);
    }
  }

  if (waiting_.empty() || answered || redial_timer_.is_set()) return;
  redial_timer_.set(now + kRedialPause);
}

void Dialer::review(Attempt& attempt, Duration patience, Instant now) {
  if (!attempt.link) return;
  if (attempt.link->ended()) {
    const bool stranger = attempt.link->state() == Link::State::kRefused;
    give_up(attempt.began + (stranger ? kPauseAfterStranger : kRedialPause));
  } else if (now - attempt.began >= patience) {
    attempt.link.reset();
  }
}

void Dialer::dial(Attempt& attempt, Instant now) {
  const Config& config = context_.config;
  const Endpoint& endpoint = config.servers[peer_.value].of(half_);
  const Result<SocketAddress> found = context_.addresses.find(endpoint, now);
  if (!found) {
    if (!found.error().empty()) context_.complain(found.error());
    return;
  }

  SocketAddress address = *found;
  if (!has_turn(address, now)) return;
  turn_.reset();
  is_redialing_ = true;
  Descriptor socket;
  if (const auto rings = SocketAddress::of_rings(config, endpoint);
      rings && context_.on_this_machine(address)) {
    socket = start_connecting(*rings);
    if (socket) address = *rings;
  }
  if (!socket) socket = start_connecting(address, context_.listen_address);
  if (!socket) return give_up(now + kRedialPause);

  const Handshake::Terms terms{config.pod, peer_, half_,
                               address.is_unix() ? Carrier::kRings : Carrier::kTcp,
                               context_.protocol_with(half_)};
  attempt = {std::make_unique<Link>(context_, handlers_, std::move(socket), address,
                                    Handshake::as_dialer(context_.key, terms, config.self)),
             now};
}

// The peer is down. When it is back, it has no use for what was meant for its last life.
void Dialer::give_up(Instant until) {
  patient_.link.reset();
  eager_.link.reset();
  waiting_.drop_all();
  next_dial_ = until;
}

void Dialer::adopt(Link& opened) {
  link_ = std::move(&opened == patient_.link.get() ? patient_.link : eager_.link);
  patient_.link.reset();
  eager_.link.reset();
  const Instant now = clock_now();
  adopted_at_ = now;
  turn_.reset();
  is_redialing_ = false;
  introduce();
  while (auto frame = waiting_.pop(now)) link_->send(std::move(*frame), now);
  idleness_timer_.set(used_at_ + kLongestIdle);
}

void Dialer::close_if_idle() {
  if (clock_now() < used_at_ + kLongestIdle) return idleness_timer_.set(used_at_ + kLongestIdle);
  link_.reset();
}

}  // namespace tenure::fabric
