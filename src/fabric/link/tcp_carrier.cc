#include "fabric/link/tcp_carrier.h"

#include "fabric/socket.h"

namespace tenure::fabric {
namespace {

constexpr size_t kReadBytes = 64 << 10;
// One peer must not keep the loop from the others.
constexpr int kReadsPerTurn = 16;
constexpr Duration kCheckPeriod = 40ms;

}  // namespace

void TcpCarrier::send(Frame frame, Instant now) {
  const int flags = frame.is_followed ? MSG_MORE : 0;
  if (outflow_.push(std::move(frame), now)) flush(flags);
}

void TcpCarrier::on_socket_ready() {
  read();
  if (outflow_.blocked()) flush();
}

void TcpCarrier::read() {
  std::array<char, kReadBytes> bytes;
  for (int turn = 0; turn < kReadsPerTurn; ++turn) {
    const ssize_t size = recv(socket_.get(), bytes.data(), bytes.size(), 0);
    if (size < 0 && would_block()) return;
    if (size <= 0) return link_.close();
    const Result<> taken = link_.take({bytes.data(), static_cast<size_t>(size)});
    if (!taken) return link_.refuse(taken.error());
    if (static_cast<size_t>(size) < bytes.size()) return;
  }
}

void TcpCarrier::flush(int flags) {
  const auto write = [&](ByteView bytes) -> std::optional<size_t> {
    const ssize_t sent = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL | flags);
    if (sent < 0 && !would_block()) return std::nullopt;
    return std::max<ssize_t>(sent, 0);
  };
  if (!outflow_.flush(write)) return link_.close();
  link_.watch_socket(outflow_.blocked() ? Poller::Interest::kInputOrRoom
                                        : Poller::Interest::kInput);
}

bool TcpCarrier::close_if_silent(Instant now, Duration longest) {
  if (now - checked_at_ < kCheckPeriod) return false;
  checked_at_ = now;
  const TcpHealth health = tcp_health(socket_);
  if (!health.awaits_acknowledgement || all_acknowledged_at_ == kNever) all_acknowledged_at_ = now;
  const Duration silence = std::min(now - all_acknowledged_at_, health.since_acknowledgement);
  if (silence < longest + 4 * health.round_trip) return false;
  discard_on_close(socket_);
  link_.close();
  return true;
}

}  // namespace tenure::fabric
