#include "fabric/link/link.h"

#include "base/clock.h"

namespace tenure::fabric {
namespace {

constexpr size_t kBatchBytes = 64 << 10;
// Worth waking the peer for, which can take the waker tens of microseconds.
constexpr size_t kHeavyFrameBytes = 40 << 10;
// One peer must not keep the loop from the others.
constexpr int kBatchesPerTurn = 16;
// With thousands of links, a buffer that once held a burst is not kept.
constexpr size_t kKeptBufferBytes = 4 << 10;

constexpr Duration kCheckPeriod = 40ms;

}  // namespace

Link::Link(Context& context, const Handlers& handlers, Descriptor socket,
           const SocketAddress& address, Handshake handshake)
    : context_(context),
      handlers_(handlers),
      socket_(std::move(socket)),
      address_(address),
      dialed_(handshake.dialing()),
      same_machine_(context.on_this_machine(address)),
      handshake_(std::make_unique<Handshake>(std::move(handshake))),
      backlog_(kStaleAfter, context.gauges->frames_dropped) {
  if (!dialed_) state_ = State::kGreeting;
  watch_socket(dialed_ ? Poller::Interest::kInputOrRoom : Poller::Interest::kInput);
}

void Link::on_ready(int descriptor) {
  if (state_ != State::kOpen) return greet();
  if (!rings_) {
    read_socket();
    if (blocked()) flush();
    return;
  }
  start_polling();
  poll();
  char byte = 0;
  if (descriptor == socket_.get() && (recv(descriptor, &byte, 1, 0) >= 0 || !would_block())) {
    close();
  }
}

// ---- Opening and closing ----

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
    const bool said = say(handshake_->take_output());
    if (!heard) return refuse(heard.error());
    if (!said) return;
  }
  open();
}

// A handshake is so short that a new socket always has room for it.
bool Link::say(ByteView bytes) {
  if (bytes.empty()) return true;
  std::array<int, 3> offer{};
  const bool offering =
      dialed_ && handshake_->heard_hello() && handshake_->carrier() == Carrier::kRings;
  if (offering) {
    Result<Rings> rings = Rings::create();
    if (!rings) {
      context_.complain(rings.error());
      close();
      return false;
    }
    offer = rings_.emplace(std::move(*rings)).offer();
  }
  const ssize_t sent =
      send_with(socket_, bytes, std::span(offer).first(offering ? offer.size() : 0));
  if (offering) rings_->close_offer();
  if (sent != static_cast<ssize_t>(bytes.size())) close();
  return !ended();
}

void Link::open() {
  if (handshake_->carrier() == Carrier::kTcp) {
    writer_ = FrameWriter(handshake_->sending_key());
    reader_ = FrameReader(handshake_->receiving_key());
  } else if (!dialed_) {
    Result<Rings> rings = Rings::join(std::exchange(offer_, {}));
    if (!rings) return refuse(rings.error());
    rings_.emplace(std::move(*rings));
  }
  if (rings_) {
    if (!context_.loop.poller().watch(rings_->bell(), Poller::Interest::kBell, *this)) {
      return close();
    }
    start_polling();
  }
  peer_ = handshake_->peer();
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
  if (state_ == State::kOpen) count(-1);
  state_ = State::kClosed;
  if (polled_) context_.loop.forget(*this);
  if (rings_) context_.loop.poller().forget(rings_->bell());
  context_.loop.poller().forget(socket_.get());
  socket_ = {};
  rings_.reset();
  offer_.clear();
  backlog_.drop_all();
  Bytes().swap(stream_);
  reader_ = FrameReader();
}

bool Link::close_if_silent(Instant now, Duration longest) {
  if (state_ != State::kOpen || rings_ || now - checked_at_ < kCheckPeriod) return false;
  checked_at_ = now;
  const TcpHealth health = tcp_health(socket_);
  if (!health.awaits_acknowledgement || all_acknowledged_at_ == kNever) all_acknowledged_at_ = now;
  const Duration silence = std::min(now - all_acknowledged_at_, health.since_acknowledgement);
  if (silence < longest + 4 * health.round_trip) return false;
  discard_on_close(socket_);
  close();
  return true;
}

void Link::watch_socket(Poller::Interest interest) {
  if (std::exchange(interest_, interest) == interest) return;
  if (!context_.loop.poller().watch(socket_.get(), interest, *this)) close();
}

// ---- Rings ----

void Link::start_polling() {
  if (std::exchange(polled_, true)) return;
  rings_->wake();
  context_.loop.start_polling(*this);
}

void Link::glance() {
  if (state_ != State::kOpen || !rings_ || polled_ || !rings_->has_input()) return;
  start_polling();
  poll();
}

bool Link::poll() {
  const std::optional<bool> came = rings_->read([&](ByteView bytes) { take(bytes); });
  if (!came || !input_) {
    refuse(input_ ? "it damaged its rings" : input_.error());
    return true;
  }
  const bool wrote = blocked() && flush();
  if (rings_) rings_->notify();
  return *came || wrote;
}

bool Link::rest() {
  polled_ = !rings_->sleep(blocked());
  if (polled_) rings_->wake();
  return !polled_;
}

// ---- Receiving ----

void Link::read_socket() {
  std::array<char, kBatchBytes> bytes;
  for (int batch = 0; batch < kBatchesPerTurn; ++batch) {
    const ssize_t size = recv(socket_.get(), bytes.data(), bytes.size(), 0);
    if (size < 0 && would_block()) return;
    if (size <= 0) return close();
    take({bytes.data(), static_cast<size_t>(size)});
    if (!input_) return refuse(input_.error());
    if (static_cast<size_t>(size) < bytes.size()) return;
  }
}

void Link::take(ByteView bytes) {
  if (!input_) return;
  input_ = reader_.feed(bytes, [&](Frame frame) {
    const Instant now = clock_now();
    // A dialer hears only replies. They bear its own stamp, and may be late for a good reason.
    if (!dialed_ && freshness_.stale(frame.stamp, frame.payload.size(), now)) {
      return context_.gauges->frames_dropped.add();
    }
    handlers_.arrived({peer_, std::move(frame), dialed_ || same_machine_}, now);
  });
}

// ---- Sending ----

void Link::send(Frame frame, Instant now) {
  if (frame.payload.size() > kMaxFrameBytes) {
    context_.complain(fmt::format("dropped a frame of {} bytes; the most is {}",
                                  frame.payload.size(), kMaxFrameBytes));
    return context_.gauges->frames_dropped.add();
  }
  if (state_ != State::kOpen) return context_.gauges->frames_dropped.add();
  const bool heavy = frame.payload.size() > kHeavyFrameBytes;
  if (frame.kind == Frame::Kind::kUnhurried && rings_ && !blocked()) return leave(frame);
  if (blocked()) {
    backlog_.push(std::move(frame), now);
    if (!heavy) return;
  } else {
    writer_.append(frame, stream_);
  }
  if (rings_) start_polling();
  flush();
  // For light frames the peer is woken from the loop, so that the stores to several rings overlap.
  // Heavy ones come in long steps, whose end it should not wait for.
  if (rings_ && heavy) rings_->notify();
}

void Link::leave(const Frame& frame) {
  writer_.append(frame, stream_);
  rings_->notify();
  flush();
  if (!rings_) return;
  // A reader whose ring is filling up must be woken after all.
  if (blocked()) return start_polling();
  rings_->keep_quiet();
}

// Says whether any bytes left.
bool Link::flush() {
  size_t total = 0;
  while (blocked() && total < kBatchesPerTurn * kBatchBytes) {
    const ByteView rest = ByteView(stream_).substr(sent_, kBatchesPerTurn * kBatchBytes);
    std::optional<size_t> size;
    if (rings_) {
      size = rings_->write(rest);
    } else {
      const ssize_t sent = ::send(socket_.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
      if (sent >= 0 || would_block()) size = std::max<ssize_t>(sent, 0);
    }
    if (!size) {
      close();
      return true;
    }
    total += *size;
    sent_ += *size;
    if (sent_ < stream_.size()) break;

    sent_ = 0;
    stream_.clear();
    while (!backlog_.empty() && stream_.size() < kBatchBytes) {
      if (const auto frame = backlog_.pop(clock_now())) writer_.append(*frame, stream_);
    }
  }
  context_.gauges->bytes_sent.add(total);
  if (!blocked() && stream_.capacity() > kKeptBufferBytes) stream_.shrink_to_fit();
  if (!rings_) watch_socket(blocked() ? Poller::Interest::kInputOrRoom : Poller::Interest::kInput);
  return total > 0;
}

}  // namespace tenure::fabric
