#include "attachment.h"

#define NBDKIT_API_VERSION 2
#include <nbdkit-plugin.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <random>
#include <thread>

namespace block {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A client that has had no request in hand for this long had none waiting in its socket.
constexpr auto kPause = 250ms;
// Ages pass from machine to machine, so times that are closer than this have no known order.
constexpr auto kBlur = 10ms;
// So many replies may fail to show whether the last write came before a request.
constexpr int kMostDoubts = 3;
// Between two tries lies this fraction of the wait so far, within these bounds. A new primary may
// hear of its volume a moment after the gateway does.
constexpr int kWaitPerRetryPause = 32;
constexpr Clock::duration kShortestRetryPause = 1ms;
constexpr Clock::duration kLongestRetryPause = 50ms;
// Before it tries a new connection to a primary that stays silent and is not replaced.
constexpr auto kLongestSilence = 5s;
constexpr auto kLongestLook = 1s;  // For a reply that the client can do without.
// How long the writes of a client that has left wait for their volume.
constexpr auto kLongestOutage = 30s;
constexpr auto kNever = Clock::time_point::max();
constexpr char kReplaced[] =
    "was written by another client while this one had requests waiting. Let one client write at a "
    "time, over one connection. Attach this one anew if it is to write again";
constexpr char kShutOut[] =
    "has had another writer since this connection last wrote or attached, so it writes no more. "
    "Attach it anew. Clients that take turns should each attach for their turn";
// A client that asks for its turn asks after each kReportPause. So many answers in a row that name
// no successor show that there is none, even to a primary that has just stalled or taken over.
constexpr int kAnswersToTakeTurn = 6;
// One whose gateway has just died is named in a few.
constexpr int kAnswersToShutOut = 12;

Clock::time_point ago(uint64_t age_ms, Clock::time_point from = Clock::now()) {
  return from - std::chrono::milliseconds(age_ms);
}

// Whether a network lies between the client and this gateway.
bool is_client_remote() {
  sockaddr address{};
  socklen_t length = sizeof address;
  return nbdkit_peer_name(&address, &length) < 0 || address.sa_family != AF_UNIX;
}

}  // namespace

// What it learns now is from before any request, so it holds even if the client leaves at once.
Attachment::Attachment(const Config& config, Export& shared, const tenure::client::Primaries& table)
    : export_(shared),
      route_(config, shared.volume, table),
      id_(std::random_device()() | 1),
      is_remote_(is_client_remote()),
      presence_({config, shared.volume, table}, shared.stalls, id_) {
  export_.stalls.attach();
  const auto reply =
      call({{.kind = Kind::kClientRead, .is_arrival = 1}}, Clock::now() + kLongestLook);
  attached_at_ = Clock::now();
  if (!reply) return;
  ticket_ = reply->header.ticket;
  predecessor_ = reply->header.last_writer;
  follow(reply->header);
}

std::optional<Message> Attachment::read(uint64_t offset, uint32_t length) {
  const bool has_paused = begin_request();
  auto reply = call(
      {{.kind = Kind::kClientRead, .offset = offset, .length = length, .is_arrival = has_paused}},
      kNever);
  if (reply && stays_for(0s)) {
    ticket_ = reply->header.ticket;
    if (has_lived_since(ago(reply->header.quiet_ms))) follow(reply->header);
  }
  end_request(reply && reply->header.version.writes == writes_);
  return reply;
}

bool Attachment::write(uint64_t offset, const std::string& data) {
  begin_request();
  if (is_shut_out_) {
    fail(kShutOut);
  } else if (stays_for(0s)) {
    ask_for_turn(/*may_take_back=*/false);
  }
  const bool is_done = !is_shut_out_ && write_in_turn(offset, data);
  end_request(is_done);
  return is_done;
}

// Returns whether the request ends a pause. A queue leaves the gateway no idle time, so a request
// may have waited for as long as the gateway has been more busy than idle since the last pause.
// A short pause will do for a client that has missed no write, since a mistake then admits only
// what others wrote in that moment.
bool Attachment::begin_request() {
  const auto now = Clock::now();
  const auto came = std::max({attached_at_, idle_since_, export_.stalls.unread_since(now)});
  const auto idle = came - idle_since_;
  const auto backlog = idle_since_ - alive_at_;
  const bool is_new = idle >= std::min<Clock::duration>(backlog, is_current_ ? kBlur : kPause);
  alive_at_ = is_new ? came : came - (backlog - idle);
  return now - idle_since_ >= kPause;
}

void Attachment::end_request(bool is_current) {
  // A reply that was held up says nothing of the writes since.
  if (is_current && Clock::now() - tried_at_ >= kPause) {
    const auto reply = route_.try_once({{.kind = Kind::kClientRead}}, Clock::now() + kLongestLook);
    is_current = reply && reply->header.version.writes == writes_;
  }
  idle_since_ = Clock::now();
  is_current_ = is_current;
}

void Attachment::follow(const Header& reply) {
  const bool is_earlier = reply.last_writer == predecessor_ || ago(reply.quiet_ms) <= attached_at_;
  if (is_earlier && !presence_.has_written()) writes_at_start_ = reply.version.writes;
  if (reply.version.writes == writes_) return;
  is_successor_ = reply.last_writer != id_;
  writes_ = reply.version.writes;
}

bool Attachment::has_lived_since(Clock::time_point then) const { return then < alive_at_ + kBlur; }

bool Attachment::write_in_turn(uint64_t offset, const std::string& data) {
  std::optional<uint64_t> asked_after;  // The count of writes when it last asked for its turn.
  for (int doubts = 0; doubts < kMostDoubts;) {
    const bool may_be_followed = is_successor_ && writes_ != writes_at_start_;
    if (may_be_followed && std::exchange(asked_after, writes_) != writes_ && !has_no_successor())
      return false;
    // A successor first writes no bytes, which stops the last writer's queue.
    Message request{{.kind = Kind::kClientWrite,
                     .offset = offset,
                     .ticket = ticket_,
                     .version = {.writes = writes_, .set = id_}},
                    is_successor_ ? "" : data};
    request.header.length = request.data.size();
    const auto reply = call(request, kNever);
    if (!reply) return false;
    const Header& found = reply->header;
    const bool has_risen = found.version.writes != writes_;
    const bool is_own = has_risen && found.last_writer == id_;
    // One that has hung up may have done so in good order, or have died and have a successor.
    const bool stays = stays_for(0s);
    const bool may_renew =
        stays || has_lived_since(ago(found.ticket_age_ms)) || Clock::now() < alive_at_ + kPause;
    if (may_renew) ticket_ = found.ticket;
    if (is_own) {
      // A power cut may have kept the version of a try that had no answer, and not its bytes.
      const bool is_done = !is_successor_ && (found.kind == Kind::kDone || reply->data == data);
      if (is_done) presence_.note_write(found.version.writes);
      // If the last writer lives and awaits its turn, it will then have paused.
      if (is_successor_) stays_for(kPause);
      follow(found);
      if (is_done) return true;
    } else if (has_risen ? !stays : !may_renew) {
      // A reply that was held up makes the ticket seem newer than it is.
      const bool may_be_older = !has_risen && has_lived_since(ago(found.ticket_age_ms, tried_at_));
      if (may_be_older && ++doubts < kMostDoubts) continue;
      fail("may have had another client since this one left");
      return false;
    } else if (has_risen && has_replaced(found.last_writer)) {
      follow(found);  // That try was already on its way.
    } else if (has_risen) {
      // The age was true at some time between the try and its reply, and either may have been held
      // up. If the doubt lasts, it is only as wide as the gateway is far from the primary.
      if (!has_lived_since(ago(found.quiet_ms, tried_at_))) break;
      const auto latest = ago(found.quiet_ms);
      if (has_lived_since(latest) || (++doubts == kMostDoubts && latest < alive_at_ + kPause)) {
        follow(found);
        doubts = 0;
      }
    }
  }
  fail(kReplaced);
  return false;
}

std::optional<Message> Attachment::call(const Message& request, Clock::time_point deadline) {
  const auto began = Clock::now();
  std::unique_lock lock(export_.mutex);
  const Version seen = export_.newest;
  lock.unlock();
  std::optional<Message> reply;
  const bool is_write = request.header.kind == Kind::kClientWrite;
  while (true) {
    if (is_write && is_replaced()) return fail(kReplaced);
    tried_at_ = Clock::now();
    reply = route_.try_once(request, std::min(deadline, tried_at_ + kLongestSilence));
    if (reply) break;
    const auto now = Clock::now();
    const auto pause =
        std::clamp((now - began) / kWaitPerRetryPause, kShortestRetryPause, kLongestRetryPause);
    if (now >= deadline) return std::nullopt;
    if (deadline != kNever) {
      std::this_thread::sleep_for(
          pause);  // nbdkit's own sleep fails until the client has attached.
    } else if (!stays_for(pause) && !(is_write && sits_out_outage())) {
      return fail("does not answer, and its client has left");
    }
  }
  if (reply->header.kind == Kind::kDeleted) {
    return fail(
        "was deleted. To reach the one that has its number, start a gateway with its `born`");
  }
  if (reply->header.ticket == 0) {
    return fail("has a primary of an earlier release. Upgrade the daemons before the gateways");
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

// A local client may take the volume back from a successor whose gateway has died under it.
bool Attachment::has_no_successor() {
  const uint64_t known = std::max(writes_at_start_, presence_.last_write());
  uint64_t epoch = 0;
  for (int named = 0, unnamed = 0; named < kAnswersToShutOut;
       std::this_thread::sleep_for(kReportPause)) {
    Message request = presence_.request(Kind::kAskForTurn, attached_at_);
    request.header.version.set = is_remote_;
    const auto reply = call(request, kNever);
    if (!reply) return false;
    const Header& found = reply->header;
    // A primary cannot speak for those who wrote before its tenure.
    if (found.inherited > known) break;
    if (std::exchange(epoch, found.version.epoch) != found.version.epoch) unnamed = 0;
    if (found.kind != Kind::kDone) {
      ++named;
      unnamed = 0;
    } else if (++unnamed == kAnswersToTakeTurn) {
      if (stays_for(0s)) ask_for_turn(/*may_take_back=*/true);
      return true;
    }
  }
  is_shut_out_ = true;
  fail(kShutOut);
  return false;
}

// For a client that has left, perhaps in good order. Returns true a while after the volume takes
// writes again, so that any successor that has been waiting goes first.
bool Attachment::sits_out_outage() {
  give_up_at_ = std::min(give_up_at_, Clock::now() + kLongestOutage);
  const Message never_written{{.kind = Kind::kClientWrite, .version = {.writes = kNoCount}}};
  for (bool is_back = false; !is_back; std::this_thread::sleep_for(kPause)) {
    if (Clock::now() >= give_up_at_ || export_.stalls.is_stopping()) return false;
    is_back = route_.try_once(never_written, Clock::now() + kLongestSilence).has_value();
  }
  // While the pod names nobody, a successor may be waiting at a home that is silent.
  return route_.primary() >= 0;
}

// Sleeps, unless the client has closed its side of the socket or nbdkit is stopping.
bool Attachment::stays_for(Clock::duration time) {
  has_left_ = has_left_ || nbdkit_nanosleep(0, std::chrono::nanoseconds(time).count()) < 0;
  return !has_left_;
}

// A request that the network has held looks new, and must not fail those of a successor.
void Attachment::ask_for_turn(bool may_take_back) {
  const std::lock_guard lock(export_.mutex);
  const bool is_behind = presence_.has_written() || attached_at_ < export_.writer_attached_at;
  if (alive_at_ <= export_.writer_alive_at) return;
  if (export_.writer != id_ && is_behind && !may_take_back) {
    // The client that has the turn must not follow this write, which is newer than its own.
    if (export_.former_writer == id_) export_.former_writer.reset();
    return;
  }
  if (export_.writer != id_ && export_.writer != 0) export_.former_writer = export_.writer;
  export_.writer = id_;
  export_.writer_attached_at = attached_at_;
  export_.writer_alive_at = alive_at_;
}

bool Attachment::is_replaced() const {
  const std::lock_guard lock(export_.mutex);
  return alive_at_ < export_.writer_alive_at;
}

bool Attachment::has_replaced(uint32_t writer) const {
  const std::lock_guard lock(export_.mutex);
  return export_.writer == id_ && export_.former_writer == writer;
}

std::nullopt_t Attachment::fail(const char* why) const {
  nbdkit_error("volume %u %s", export_.volume.id, why);
  nbdkit_set_error(EIO);
  return std::nullopt;
}

}  // namespace block
