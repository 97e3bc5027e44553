#include "route.h"

#include <algorithm>
#include <utility>

namespace block {
namespace {

using namespace std::chrono_literals;

// Between two tries lies this fraction of the wait so far, within these bounds. A new primary may
// hear of its volume a moment after the gateway does.
constexpr int kWaitPerRetryPause = 32;
constexpr Route::Clock::duration kShortestRetryPause = 1ms;
constexpr Route::Clock::duration kLongestRetryPause = 50ms;
// Before it tries a new connection to a primary that stays silent and is not replaced.
constexpr auto kLongestSilence = 5s;
// Most replies come within this time, and so cost no alarm.
constexpr auto kQuickReply = 5ms;

}  // namespace

const char* lasting_refusal(Kind kind) {
  if (kind == Kind::kDeleted) {
    return "was deleted. To reach the one that has its number, give the configuration its `born`";
  }
  if (kind == Kind::kBeyondEnd) {
    return "is smaller at a daemon than here. Give it the same `bytes` in every configuration, and "
           "start the programs whose configuration you have changed again";
  }
  return nullptr;
}

std::optional<Message> Route::call(const Message& request,
                                   const std::function<bool(Clock::duration)>& wait) {
  const auto began = Clock::now();
  while (true) {
    if (auto reply = try_once(request)) return reply;
    const auto pause = (Clock::now() - began) / kWaitPerRetryPause;
    if (!wait(std::clamp(pause, kShortestRetryPause, kLongestRetryPause))) return std::nullopt;
  }
}

std::optional<Message> Route::try_once(Message request) {
  // While the pod names nobody, the last primary may still be obeyed. And a table that is behind,
  // or has ended, may never show the next. Either is one of the homes.
  const int32_t named = directory_.last_primary(volume_.id);
  const bool is_news = std::exchange(named_, named) != named;
  const bool is_known = named >= 0 && (is_news || directory_.is_current(volume_.id));
  const int32_t server = is_known ? named : guess();
  has_answered_ = false;
  if (std::exchange(server_, server) != server) connection_ = {};
  if (server >= std::ssize(config_.daemons)) {
    if (!std::exchange(has_complained_, true)) {
      log_("`daemons` has no address for server " + std::to_string(server) +
           ". Add it, and start this program again");
    }
    return std::nullopt;
  }
  if (connection_.broken()) {
    connection_ = Connection::dial(config_.daemons[server], config_.key_of(server));
  }
  // No table will say that a guess has been replaced, so a silent one is soon passed over.
  const auto began = Clock::now();
  patience_ = std::max<Clock::duration>(patience_, config_.keepalive_ttl + config_.copy_timeout);
  Clock::time_point deadline = began + kLongestSilence;
  if (!is_known) deadline = std::min(deadline, began + patience_);
  request.header.volume = volume_.id;
  request.header.born = volume_.born;
  connection_.send(request.header, request.data);
  auto reply = connection_.receive(began + kQuickReply);
  if (!reply && !connection_.broken()) {
    const Directory::Alarm alarm(directory_, volume_.id, named);
    reply = connection_.receive(deadline, alarm.descriptor());
  }
  if (connection_.met_stranger() && !std::exchange(has_complained_, true)) {
    log_(about_stranger(server));
  }
  // Or a late reply would be taken for that of the next request.
  if (!reply) connection_ = {};
  const auto ample = (Clock::now() - began) * 3 / 2;
  if (reply && reply->header.kind != Kind::kRefused) {
    patience_ = ample;
    has_answered_ = true;
    return reply;
  }
  if (!is_known) patience_ = std::max(patience_, ample);
  return std::nullopt;
}

// The last server that answered, or else the homes in turn. A call is also what makes a daemon
// without a process claim the volume.
int32_t Route::guess() {
  if (has_answered_) return server_;
  const std::vector<int32_t> homes = directory_.homes(volume_.id);
  const auto next = std::ranges::upper_bound(homes, server_);
  return next == homes.end() ? homes.front() : *next;
}

}  // namespace block
