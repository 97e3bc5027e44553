#include "attachment.h"

#define NBDKIT_API_VERSION 2
#include <nbdkit-plugin.h>

#include <algorithm>
#include <cerrno>
#include <thread>
#include <utility>

namespace block {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A client that has had no request in hand for this long had none waiting in its socket.
constexpr auto kPause = 250ms;
// Between two tries lies this fraction of the wait so far, within these bounds. A new primary may
// hear of its volume a moment after the gateway does.
constexpr int kWaitPerRetryPause = 32;
constexpr Clock::duration kShortestRetryPause = 1ms;
constexpr Clock::duration kLongestRetryPause = 50ms;
// Before it tries a new connection to a primary that stays silent and is not replaced.
constexpr auto kLongestSilence = 5s;
constexpr auto kLongestAttaching = 1s;
constexpr auto kNever = Clock::time_point::max();
constexpr char kReplaced[] =
    "was written by another client while this one had requests waiting. Let one client write at a "
    "time, over one connection. Attach this one anew if it is to write again";

void raise_to(std::atomic<Clock::time_point>& most, Clock::time_point value) {
  for (Clock::time_point seen = most; seen < value && !most.compare_exchange_weak(seen, value);) {
  }
}

}  // namespace

// What it learns now is from before any request, so it holds even if the client leaves at once.
Attachment::Attachment(const Config& config, Export& shared, const tenure::client::Primaries& table)
    : export_(shared), route_(config, shared.volume, table) {
  const auto reply = call({{.kind = Kind::kClientArrival}}, Clock::now() + kLongestAttaching);
  if (reply) learn(reply->header);
  idle_since_ = {};  // Its first request has waited behind none.
}

std::optional<Message> Attachment::read(uint64_t offset, uint32_t length) {
  const Kind kind = begin_request() ? Kind::kClientArrival : Kind::kClientRead;
  return look({.kind = kind, .offset = offset, .length = length});
}

bool Attachment::write(uint64_t offset, const std::string& data) {
  begin_request();
  if (!is_overtaken_ && stays_for(0s)) raise_to(export_.writer_alive_at, alive_at_);
  if (is_current_ && !look({.kind = Kind::kClientArrival})) return false;
  is_current_ = false;
  if (std::exchange(is_successor_, false)) {
    // After this empty write, the last writer cannot take the next for its own, whatever its bytes.
    if (!write_in_turn(0, "")) return false;
    // If that client lives and awaits its turn, it will then have paused.
    stays_for(kPause);
  }
  return write_in_turn(offset, data);
}

// Returns whether the request ends a pause.
bool Attachment::begin_request() {
  const auto now = Clock::now();
  const bool has_paused = now - idle_since_ >= kPause;
  is_current_ |= has_paused;
  is_overtaken_ &= !has_paused;
  idle_since_ = now;
  if (is_current_) alive_at_ = now;
  return has_paused;
}

std::optional<Message> Attachment::look(const Header& request) {
  const auto is_from_its_lifetime = [&](const Header& reply) {
    return Clock::now() - std::chrono::milliseconds(reply.quiet_ms) < alive_at_ + kPause;
  };
  auto reply = call({request}, kNever);
  // The last write may seem newer than it is, because the reply was held up.
  if (reply && is_current_ && !is_from_its_lifetime(reply->header)) reply = call({request}, kNever);
  is_current_ &= reply && is_from_its_lifetime(reply->header);
  if (!reply) return std::nullopt;
  if (request.kind == Kind::kClientArrival) ++ticket_;  // Its own arrival does not shut it out.
  if (stays_for(0s)) learn(reply->header);
  return reply;
}

// A count that has risen during a wait may include a successor's writes, so the client keeps its
// own.
void Attachment::learn(const Header& reply) {
  ticket_ = reply.ticket;
  if (writes_ && !is_current_) return;
  is_successor_ |= reply.version.writes != writes_.value_or(0);
  writes_ = reply.version.writes;
}

bool Attachment::write_in_turn(uint64_t offset, const std::string& data) {
  const uint32_t length = data.size();
  Message request{{.kind = Kind::kClientWrite, .offset = offset, .length = length}, data};
  while (writes_) {
    request.header.version.writes = *writes_;
    request.header.ticket = ticket_;
    const auto reply = call(request, kNever);
    if (!reply) return false;
    const uint64_t since = reply->header.version.writes - *writes_;
    // A try that had no answer may have been done. No other can be, now that the count has risen.
    if (reply->header.kind == Kind::kDone || (since == 1 && reply->data == data)) {
      ++*writes_;
      return true;
    }
    if (!stays_for(0s)) break;
    is_overtaken_ = since > 0;
    ticket_ = reply->header.ticket;
  }
  fail("may have had another client since this one left");
  return false;
}

// A client that has left gets one try, since it may have left in good order.
std::optional<Message> Attachment::call(const Message& request, Clock::time_point deadline) {
  const auto began = Clock::now();
  std::unique_lock lock(export_.mutex);
  const Version seen = export_.newest;
  lock.unlock();
  std::optional<Message> reply;
  while (true) {
    if (request.header.kind == Kind::kClientWrite && is_replaced()) {
      is_overtaken_ = true;
      return fail(kReplaced);
    }
    reply = route_.try_once(request, std::min(deadline, Clock::now() + kLongestSilence));
    idle_since_ = Clock::now();
    if (reply) break;
    const auto pause = std::clamp((idle_since_ - began) / kWaitPerRetryPause, kShortestRetryPause,
                                  kLongestRetryPause);
    if (idle_since_ >= deadline) return std::nullopt;
    if (deadline != kNever) {
      std::this_thread::sleep_for(
          pause);  // nbdkit's own sleep fails until the client has attached.
    } else if (!stays_for(pause)) {
      return fail("does not answer, and its client has left");
    }
  }
  if (reply->header.kind == Kind::kDeleted) {
    return fail(
        "was deleted. To reach the one that has its number, start a gateway with its `born`");
  }
  const Version version = reply->header.version;
  const uint64_t kept = seen.epoch < version.epoch ? reply->header.inherited : version.writes;
  if (kept < seen.writes) export_.has_gone_back = true;
  if (export_.has_gone_back) {
    return fail("has lost writes that this gateway saw. Check it, and start the gateway again");
  }
  lock.lock();
  export_.newest = std::max(export_.newest, version);
  return reply;
}

// Sleeps, unless the client has closed its side of the socket or nbdkit is stopping.
bool Attachment::stays_for(Clock::duration time) {
  has_left_ = has_left_ || nbdkit_nanosleep(0, std::chrono::nanoseconds(time).count()) < 0;
  return !has_left_;
}

bool Attachment::is_replaced() const {
  return is_overtaken_ || alive_at_ < export_.writer_alive_at.load();
}

std::nullopt_t Attachment::fail(const char* why) const {
  nbdkit_error("volume %u %s", export_.volume.id, why);
  nbdkit_set_error(EIO);
  return std::nullopt;
}

}  // namespace block
