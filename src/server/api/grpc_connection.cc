#include "server/api/grpc_connection.h"

#include "base/clock.h"
#include "server/api/grpc_listener.h"

namespace tenure::server {
namespace {

using Priority = RpcLoop::Priority;
using Interest = Poller::Interest;

// The lines of one address in the loop's backlog. A connection has one place in each, at most.
enum Line : uint64_t { kShortReads, kLongReads, kParses };

constexpr size_t kBytesInTurn = 4 * ClientSocket::kRecordBytes;
constexpr size_t kStrangerBytesInTurn = ClientSocket::kRecordBytes;
// A stranger may move a megabyte a second, and a quarter of that at once. A turn counts for some
// bytes even if it moves none, as when TLS takes them all.
constexpr Duration kStrangerTimePerByte = 1us;
constexpr Duration kStrangerCredit = 250ms;
constexpr size_t kBytesOfTurn = 512;
constexpr int kStrangerTimePerWork = 10;
// Enough for a handshake and a first call.
constexpr size_t kNewcomerTurns = 12;
constexpr size_t kNewcomerBytes = Http2Session::kMaxHeaderBytes;
// By HPACK a call may be 14 bytes, so a stranger's are judged a few at a time.
constexpr size_t kStrangerBytesInStep = 256;
constexpr size_t kMaxFruitlessCalls = 64;
constexpr size_t kMaxStrangerWaitingBytes = 24 << 10;
// To close with bytes unread resets the connection, and a client might never see its refusals.
constexpr Duration kTimeToLeave = 1s;
// A connection that keeps no more than this waiting is not to blame when there are too many.
constexpr size_t kBlamelessFrames = 64;
constexpr size_t kMaxQueuedFrames = 4 * Http2Session::kMaxStreams;

}  // namespace

GrpcConnection::GrpcConnection(GrpcListener& listener, uint64_t id, ClientSocket socket,
                               const fabric::SocketAddress& address)
    : listener_(listener),
      id_(id),
      opened_at_(clock_now()),
      socket_(std::move(socket)),
      peer_(address),
      watch_(listener.loop.poller(), [this] { on_ready(); }),
      paid_until_(opened_at_) {}

GrpcConnection::~GrpcConnection() {
  in_turn_ = true;
  session_.reset();
  listener_.queued_frames -= queued_frames_;
  listener_.stranger_turns.forget(peer_.source(), id_);
}

bool GrpcConnection::has_been_silent_for(Duration length) const {
  return !(session_ && session_->is_greeted()) && clock_now() - opened_at_ > length;
}

bool GrpcConnection::is_being_heard(Duration length) const {
  if (!first_turn_at_) return scheduled_ && clock_now() - opened_at_ < StrangerTurns::kLongestWait;
  return is_newcomer() && clock_now() - *first_turn_at_ < length;
}

bool GrpcConnection::stands_under(const Keys& keys) const {
  return socket_.keeps_its_authorities(keys) && peer_.keeps_its_roles(keys.secrets);
}

bool GrpcConnection::is_newcomer() const {
  return turns_ < kNewcomerTurns && bytes_read_ < kNewcomerBytes && !dismissed_;
}

void GrpcConnection::on_ready() {
  if (trusted_) {
    return has_backlog_ || listener_.loop.is_turn_spent() ? queue_behind_backlogs() : take_input();
  }
  readable_ = true;
  // A crowd of them that wait for their turns must not be reported again and again.
  if (scheduled_) watch(std::nullopt);
  schedule(Priority::kStranger);
}

void GrpcConnection::queue_behind_backlogs() {
  watch(std::nullopt);
  if (std::exchange(queued_to_read_, true)) return;
  RpcLoop::Task turn = [weak = weak_from_this()] {
    const auto self = weak.lock();
    if (!self) return;
    self->queued_to_read_ = false;
    self->take_input();
  };
  listener_.loop.put_in_backlog(peer_.path_to(has_backlog_ ? kLongReads : kShortReads),
                                std::move(turn));
}

void GrpcConnection::take_input() {
  readable_ = true;
  const Instant began = clock_now();
  RpcLoop& loop = listener_.loop;
  take_turn(Priority::kAtOnce);
  loop.note_work(clock_now() - began);
}

void GrpcConnection::on_work() {
  if (!in_turn_) schedule(trusted_ ? Priority::kAtOnce : Priority::kStranger);
}

// One request at a time, so that connections take turns.
void GrpcConnection::on_put_off() {
  if (std::exchange(queued_to_parse_, true)) return;
  RpcLoop::Task turn = [weak = weak_from_this()] {
    const auto self = weak.lock();
    if (!self) return;
    self->queued_to_parse_ = false;
    self->session_->parse_next();
  };
  listener_.loop.put_in_backlog(peer_.path_to(kParses), std::move(turn));
}

void GrpcConnection::on_trusted() {
  if (!std::exchange(trusted_, true)) listener_.trust(id_);
}

SideThread& GrpcConnection::side_thread() { return listener_.side_thread; }

void GrpcConnection::schedule(Priority priority) {
  if (std::exchange(scheduled_, true)) return;
  RpcLoop::Task turn = [weak = weak_from_this(), priority] {
    const auto self = weak.lock();
    if (!self) return;
    self->scheduled_ = false;
    self->trusted_ ? self->take_turn(priority) : self->take_strangers_turn();
  };
  if (trusted_) return listener_.loop.defer(std::move(turn), priority);
  queue_as_stranger(std::move(turn));
}

void GrpcConnection::queue_as_stranger(RpcLoop::Task turn) {
  StrangerTurns& turns = listener_.stranger_turns;
  const uint64_t source = peer_.source();
  if (turns_ == 0) return turns.add_first(source, id_, clock_now(), std::move(turn));
  if (is_newcomer()) return turns.add_newcomers(source, std::move(turn));
  if (paid_until_ - kStrangerCredit <= clock_now()) return turns.add_other(source, std::move(turn));
  watch(std::nullopt);
  listener_.loop.at(paid_until_, [&turns, source, turn = std::move(turn)]() mutable {
    turns.add_other(source, std::move(turn));
  });
}

void GrpcConnection::take_strangers_turn() {
  const Instant began = clock_now();
  if (turns_++ == 0) {
    first_turn_at_ = began;
    listener_.note_first_turn(id_);
  }
  paid_until_ = std::max(paid_until_, began) + kBytesOfTurn * kStrangerTimePerByte;
  take_turn(Priority::kStranger);
  paid_until_ += (clock_now() - began) * kStrangerTimePerWork;
}

void GrpcConnection::dismiss() {
  dismissed_ = true;
  session_->say_goodbye();
  listener_.loop.at(clock_now() + kTimeToLeave,
                    [&listener = listener_, id = id_] { listener.close(id); });
}

void GrpcConnection::take_turn(Priority priority) {
  const auto alive = shared_from_this();
  in_turn_ = true;
  bool goes_on = !std::exchange(readable_, false) || receive();
  const bool was_in_batch = in_batch_;
  if (goes_on && session_) {
    session_->run_calls(listener_.handler);
    goes_on = send();
  }
  in_turn_ = false;
  if (goes_on && in_batch_) {
    if (!was_in_batch) listener_.writes.add(alive, priority);
    return;
  }
  if (!goes_on || !await_next_turn()) listener_.close(id_);
}

bool GrpcConnection::receive() {
  std::array<char, kBytesInTurn> room;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const size_t most = trusted_ ? kBytesInTurn : kStrangerBytesInTurn;
  const std::optional<size_t> size = socket_.read({room.data(), most});
  has_backlog_ = size > kBytesInTurn - ClientSocket::kRecordBytes;
  if (!size || *size == 0) return size.has_value();
  if (has_backlog_) listener_.loop.note_unread_input();
  if (!session_) {
    // The handshake went by the keys of the moment at which it was accepted.
    if (!stands_under(*listener_.keys.get())) return false;
    peer_.certify(socket_.certified_name(), socket_.expiry());
    session_.emplace(static_cast<Http2Session::Owner&>(*this), listener_.loop, listener_.buffers);
  }
  const std::string_view bytes(room.data(), *size);
  return trusted_ ? session_->receive(bytes) : receive_from_stranger(bytes);
}

bool GrpcConnection::receive_from_stranger(std::string_view bytes) {
  bytes_read_ += bytes.size();
  paid_until_ += bytes.size() * kStrangerTimePerByte;
  while (!bytes.empty() && !dismissed_) {
    const std::string_view step = bytes.substr(0, kStrangerBytesInStep);
    bytes.remove_prefix(step.size());
    if (!session_->receive(step)) return false;
    session_->run_calls(listener_.handler);
    if (trusted_) return session_->receive(bytes);
    if (session_->fruitless_calls() > kMaxFruitlessCalls) dismiss();
  }
  return true;
}

bool GrpcConnection::send() {
  // Only what the socket would not take is kept with the connection.
  std::string& out = unsent_.empty() ? listener_.scratch : unsent_;
  more_to_send_ = true;
  if (unsent_.empty()) {
    out.clear();
    if (!session_->send(out, kBytesInTurn)) return false;
    more_to_send_ = out.size() >= kBytesInTurn;
    // A stream closes as its last frame is made, and a write is done as its last byte is taken.
    session_->run_calls(listener_.handler);
    if (!more_to_send_ && !session_->send(out, kBytesInTurn)) return false;
    more_to_send_ = out.size() >= kBytesInTurn;
  }
  if (!out.empty() && (in_batch_ || (trusted_ && listener_.is_crowded()))) {
    unsent_ = out;
    return in_batch_ = true;
  }
  const std::optional<size_t> size = out.empty() ? 0 : socket_.write(out);
  if (!size) return false;
  if (!trusted_) paid_until_ += *size * kStrangerTimePerByte;
  if (&out != &unsent_ || *size > 0) out.substr(*size).swap(unsent_);
  return true;
}

void GrpcConnection::write() { written_ = socket_.write(unsent_); }

void GrpcConnection::on_written() {
  in_batch_ = false;
  if (written_) unsent_.substr(*written_).swap(unsent_);
  if (!written_ || !await_next_turn()) listener_.close(id_);
}

bool GrpcConnection::await_next_turn() {
  if (!session_) return watch(Interest::kInput);
  const size_t queued = session_->queued_frames();
  listener_.queued_frames += queued - std::exchange(queued_frames_, queued);
  const bool blocked = !unsent_.empty();
  if (!trusted_ && (blocked || session_->waiting_bytes() > kMaxStrangerWaitingBytes)) return false;
  if (dismissed_) return watch(std::nullopt);
  if (!blocked && session_->is_over()) return false;
  if (queued > kBlamelessFrames && listener_.queued_frames > kMaxQueuedFrames) return false;
  if (!watch(blocked ? Interest::kInputOrRoom : Interest::kInput)) return false;
  if (session_->has_calls_to_run() || (more_to_send_ && !blocked)) {
    schedule(trusted_ ? Priority::kBulk : Priority::kStranger);
  }
  return true;
}

bool GrpcConnection::watch(std::optional<Interest> interest) {
  if (std::exchange(interest_, interest) == interest) return true;
  if (interest) return watch_.start(socket_.descriptor(), *interest);
  watch_.stop();
  return true;
}

}  // namespace tenure::server
