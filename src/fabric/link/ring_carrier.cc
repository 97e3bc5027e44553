#include "fabric/link/ring_carrier.h"

#include "fabric/socket.h"

namespace tenure::fabric {

bool RingCarrier::start() {
  if (!doorbell_watch_.start(rings_->doorbell(), Poller::Interest::kDoorbell)) return false;
  start_polling();
  return true;
}

void RingCarrier::stop() {
  leave_loop();
  doorbell_watch_.stop();
  rings_.reset();
}

void RingCarrier::send(Frame frame, Instant now) {
  if (frame.kind == Frame::Kind::kUnhurried && !outflow_.blocked())
    return leave(std::move(frame), now);
  const bool heavy = Outflow::is_heavy(frame);
  if (!outflow_.push(std::move(frame), now)) return;
  start_polling();
  flush();
  // For light frames the peer is woken from the loop, so that the stores to several rings overlap.
  // Heavy ones come in long steps, whose end it should not wait for.
  if (rings_ && heavy) rings_->notify();
}

// For the peer to find when it next looks.
void RingCarrier::leave(Frame frame, Instant now) {
  outflow_.push(std::move(frame), now);
  rings_->notify();
  flush();
  if (!rings_) return;
  // A reader whose ring is filling up must be woken after all.
  if (outflow_.blocked()) return start_polling();
  rings_->keep_quiet();
}

// Says whether anything came of it.
bool RingCarrier::flush() {
  const auto written = outflow_.flush([&](ByteView bytes) { return rings_->write(bytes); });
  if (!written) link_.close();
  return !written || *written > 0;
}

void RingCarrier::on_socket_ready() {
  look();
  char byte = 0;
  if (rings_ && (recv(socket_.get(), &byte, 1, 0) >= 0 || !would_block())) link_.close();
}

void RingCarrier::glance() {
  if (!polled_ && rings_->has_input()) look();
}

void RingCarrier::look() {
  start_polling();
  poll();
}

void RingCarrier::start_polling() {
  if (std::exchange(polled_, true)) return;
  rings_->wake();
  join_loop();
}

bool RingCarrier::poll() {
  Result<> taken;
  const std::optional<bool> came = rings_->read([&](ByteView bytes) {
    if (taken) taken = link_.take(bytes);
  });
  if (!came || !taken) {
    link_.refuse(taken ? "it damaged its rings" : taken.error());
    return true;
  }
  const bool wrote = outflow_.blocked() && flush();
  if (rings_) rings_->notify();
  return *came || wrote;
}

bool RingCarrier::rest() {
  polled_ = !rings_->sleep(outflow_.blocked());
  if (polled_) rings_->wake();
  return !polled_;
}

}  // namespace tenure::fabric
