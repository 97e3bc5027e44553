#include "fabric/link/link.h"

#include "base/clock.h"

namespace tenure::fabric {
namespace {

constexpr Duration kLongestWaitForAdmission = 250ms;

}  // namespace

Link::Link(Context& context, const Handlers& handlers, Descriptor socket,
           const SocketAddress& address, Handshake handshake)
    : context_(context),
      handlers_(handlers),
      socket_(std::move(socket)),
      address_(address),
      dialed_(handshake.dialing()),
      same_machine_(context.on_this_machine(address)),
      peer_half_(handshake.peer_half()),
      unadmitted_(kLongestWaitForAdmission, context.gauges->frames_dropped),
      handshake_(std::make_unique<Handshake>(std::move(handshake))),
      outflow_(*context.gauges) {
  if (!dialed_) state_ = State::kGreeting;
  watch_socket(dialed_ ? Poller::Interest::kInputOrRoom : Poller::Interest::kInput);
}

void Link::on_ready() {
  if (state_ != State::kOpen) return greet();
  rings_ ? rings_->on_socket_ready() : tcp_->on_socket_ready();
}

void Link::greet() {
  if (state_ == State::kConnecting) {
    state_ = State::kGreeting;
    if (say(handshake_->take_output())) watch_socket(Poller::Interest::kInput);
    return;
  }
  while (handshake_->wanted() > 0) {
    std::array<char, Handshake::kHelloBytes> bytes;
    const ssize_t size = receive_with(socket_, {bytes.data(), handshake_->wanted()}, offer_);
    if (size < 0 && would_block()) return;
    if (size <= 0) return close();

    const Result<> heard = handshake_->feed({bytes.data(), static_cast<size_t>(size)});
    refused_protocol_ = handshake_->refused_protocol();
    if (peer_half_ == Half::kMemory && handshake_->peer() == context_.config.self) {
      context_.gauges->memory_protocol.set(refused_protocol_);
    }
    const bool said = say(handshake_->take_output());
    if (!heard) return refuse(heard.error());
    if (!said) return;
  }
  open();
}

// A handshake is so short that a new socket always has room for it.
bool Link::say(ByteView bytes) {
  if (bytes.empty()) return true;
  ssize_t sent = 0;
  if (dialed_ && handshake_->heard_hello() && handshake_->carrier() == Carrier::kRings) {
    Result<Rings> rings = Rings::create();
    if (!rings) {
      context_.complain(rings.error());
      close();
      return false;
    }
    sent = send_with(socket_, bytes, rings->offer());
    rings->close_offer();
    rings_.emplace(owner(), outflow_, socket_, context_.loop, std::move(*rings));
  } else {
    sent = send_with(socket_, bytes, {});
  }
  if (sent != static_cast<ssize_t>(bytes.size())) close();
  return !ended();
}

void Link::open() {
  if (handshake_->carrier() == Carrier::kTcp) {
    tcp_.emplace(owner(), outflow_, socket_);
    outflow_.encrypt_with(handshake_->sending_key());
    reader_ = FrameReader(handshake_->receiving_key());
  } else if (!dialed_) {
    Result<Rings> rings = Rings::join(std::exchange(offer_, {}));
    if (!rings) return refuse(rings.error());
    rings_.emplace(owner(), outflow_, socket_, context_.loop, std::move(*rings));
  }
  if (rings_ && !rings_->start()) return close();
  peer_ = handshake_->peer();
  if (dialed_) context_.dialled_links.insert(name_);
  handshake_.reset();
  state_ = State::kOpen;
  count(+1);
  context_.gauges->links_opened.add();
  handlers_.opened(*this);
}

void Link::count(int change) {
  context_.gauges->links.set(context_.links += change);
  if (rings_) context_.gauges->ring_links.set(context_.ring_links += change);
}

void Link::refuse(std::string_view why) {
  context_.refuse(address_, why);
  close();
  state_ = State::kRefused;
}

void Link::close() {
  if (ended()) return;
  if (state_ == State::kOpen) {
    count(-1);
    context_.dialled_links.erase(name_);
    // The end of a call back, or of a clone, says nothing of the server.
    if (context_.half == Half::kProcess && is_admitted_) context_.closed.insert(peer_);
  }
  state_ = State::kClosed;
  if (rings_) rings_->stop();
  watch_.stop();
  socket_ = {};
  offer_.clear();
  unadmitted_.drop_all();
  outflow_.drop_all();
  reader_ = FrameReader();
}

bool Link::close_if_silent(Instant now, Duration longest) {
  return state_ == State::kOpen && tcp_ && tcp_->close_if_silent(now, longest);
}

void Link::watch_socket(Poller::Interest interest) {
  if (std::exchange(interest_, interest) == interest) return;
  if (is_quiet_ && tcp_ && interest == Poller::Interest::kInput) return watch_.stop();
  if (!watch_.start(socket_.get(), interest)) close();
}

void Link::make_quiet() {
  is_quiet_ = true;
  if (tcp_ && interest_ == Poller::Interest::kInput) watch_.stop();
}

void Link::glance() {
  if (state_ == State::kOpen && rings_) rings_->glance();
  if (state_ == State::kOpen && tcp_ && is_quiet_) tcp_->on_socket_ready();
}

Result<> Link::take(ByteView bytes) {
  return reader_.feed(bytes, [&](Frame frame) { take(std::move(frame)); });
}

void Link::take(Frame frame) {
  if (frame.kind == Frame::Kind::kDismissal) return take_dismissal(frame.payload);
  if (frame.kind == Frame::Kind::kExit) {
    if (context_.half == Half::kProcess) context_.closed.insert(peer_);
    return;
  }
  if (frame.kind == Frame::Kind::kIntroduction) {
    if (auto said = decode_known_fields<Introduction>(frame.payload))
      take_introduction(*std::move(said));
    return;
  }
  const Instant now = clock_now();
  // A dialer hears only replies. They bear its own stamp, and may be late for a good reason.
  if (dismissal_ || (!dialed_ && freshness_.stale(frame.stamp, frame.payload.size(), now))) {
    return context_.gauges->frames_dropped.add();
  }
  if (!is_admitted_) return unadmitted_.push(std::move(frame), now);
  handlers_.arrived({peer_, std::move(frame), dialed_ || same_machine_, is_quiet_}, now);
}

void Link::take_introduction(Introduction introduction) {
  if (dismissal_) return;
  if (!dialed_ && !claimant_) {
    const uint64_t asked = introduction.asks_about;
    send_soon(Frame::Kind::kIntroduction,
              introduction_with({.link = context_.dialled_links.contains(asked) ? asked : 0}));
  }
  Directory directory = std::exchange(introduction.directory, {introduction.directory.version});
  const std::string host = (address_.is_unix() ? context_.own_address : address_).numeric().host;
  claimant_ = {peer_, peer_half_, host, std::move(introduction), address_.is_unix()};
  if (const uint64_t machine = claimant_->says.machine; machine != 0)
    context_.addresses.note_meeting(peer_, machine, host);
  if (dialed_) {
    std::optional<Dismissal> dismissal = dismissal_by_map(*claimant_, context_.config.directory);
    if (!dismissal) dismissal = context_.starts_seen.note(*claimant_, began_, clock_now());
    if (dismissal) return dismiss(*std::move(dismissal));
  }
  handlers_.introduced(*this, std::move(directory));
}

// A dismissal is acknowledged by an empty one. Only then is it reported, since the link of a
// program that has just been restarted looks like a clone's.
void Link::take_dismissal(ByteView payload) {
  if (auto dismissal = decode_known_fields<Dismissal>(payload)) {
    received_dismissal_ = *std::move(dismissal);
    send_soon(Frame::Kind::kDismissal, {});
  } else if (dismissal_) {
    context_.config.on_dismissing(*dismissal_);
  }
}

Bytes Link::introduction_with(Introduction introduction) const {
  introduction.address = context_.introduced_as;
  introduction.machine = context_.config.machine;
  introduction.start = context_.start;
  introduction.directory.version = context_.config.directory.version;
  return encode(introduction);
}

void Link::introduce(Introduction introduction) {
  introduction.wanted_machine = context_.config.directory.machine_of(peer_);
  introduction.link = name_;
  const Instant now = clock_now();
  send({now, Frame::Kind::kIntroduction, introduction_with(std::move(introduction))}, now);
}

void Link::admit() {
  is_admitted_ = true;
  const Instant now = clock_now();
  while (auto frame = unadmitted_.pop(now)) {
    handlers_.arrived({peer_, *std::move(frame), dialed_ || same_machine_, is_quiet_}, now);
  }
}

void Link::dismiss(Dismissal dismissal) {
  if (dismissal_ || ended()) return;
  send_soon(Frame::Kind::kDismissal, encode(dismissal));
  dismissal_ = std::move(dismissal);
  is_admitted_ = false;
  unadmitted_.drop_all();
}

void Link::send_soon(Frame::Kind kind, Bytes payload) {
  own_frames_.push_back({clock_now(), kind, std::move(payload)});
  own_frames_timer_.set(kLongAgo);
}

// The program stops once it has its dismissal, so the acknowledgement goes first.
void Link::send_own_frames() {
  for (Frame& frame : std::exchange(own_frames_, {})) send(std::move(frame), clock_now());
  if (received_dismissal_) context_.dismissal = received_dismissal_;
}

void Link::send(Frame frame, Instant now) {
  if (frame.payload.size() > kMaxFrameBytes) {
    context_.complain(fmt::format("dropped a frame of {} bytes; the most is {}",
                                  frame.payload.size(), kMaxFrameBytes));
    return context_.gauges->frames_dropped.add();
  }
  if (state_ != State::kOpen || (dismissal_ && frame.kind < Frame::Kind::kIntroduction)) {
    return context_.gauges->frames_dropped.add();
  }
  rings_ ? rings_->send(std::move(frame), now) : tcp_->send(std::move(frame), now);
}

}  // namespace tenure::fabric
