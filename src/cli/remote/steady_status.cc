#include "cli/remote/steady_status.h"

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "server/diagnosis/diagnosis.h"

namespace tenure::cli {
namespace {

// Long enough for a takeover. A real emergency is reported that much later, so it has a limit.
Duration time_to_settle(const v1::StatusResponse& status) {
  constexpr Duration kLongest = 2s;
  return std::min<Duration>(2us * status.timeout_us() + 1ms * status.epoch_ms(), kLongest);
}

// Only a leader's try shows that a memory which answers takes no write, and so that the others need
// a vouch. Between two tries, and early in each, the group names no need.
bool has_yet_to_say_why(const v1::StatusResponse& status, const v1::StatusResponse::Group& group) {
  const auto answers = [&](const v1::StatusResponse::Server& server) {
    return server.memory_up() && !server.memory_hangs() &&
           std::ranges::count(group.memories(), server.id()) > 0;
  };
  return !group.led() && !group.needs_recovery() && group.awaiting_vouch().empty() &&
         std::ranges::count_if(status.servers(), answers) > group.memories_size() / 2;
}

// A leader waits for a write for 2 s, or ten timeouts.
Duration time_for_a_try(const v1::StatusResponse& status) {
  return std::max<Duration>(3s, 15us * status.timeout_us());
}

bool may_pass(const v1::StatusResponse& status, client::Client& client, Duration waited) {
  const auto is_unexplained = [&](const auto& group) { return has_yet_to_say_why(status, group); };
  if (waited < time_for_a_try(status) && std::ranges::any_of(status.groups(), is_unexplained))
    return true;
  if (waited >= time_to_settle(status)) return false;
  const auto awaits_leader = [](const v1::StatusResponse::Group& group) {
    return group.leader() < 0 && !group.needs_recovery();
  };
  if (std::ranges::any_of(status.groups(), awaits_leader)) return true;
  const auto answerer = client.ping(time_to_settle(status));
  return answerer && Duration(answerer->uptime_ns()) < time_to_settle(status);
}

}  // namespace

client::Reply<v1::StatusResponse> steady_status(client::Client& client) {
  constexpr Duration kLookEvery = 100ms;
  for (const Instant began = clock_now();; std::this_thread::sleep_for(kLookEvery)) {
    auto status = client.status();
    if (!status) return status;
    const Duration waited = clock_now() - began;
    const bool has_time = waited < client.options().call_timeout;
    if (!diagnose(*status).empty()) {
      if (has_time && may_pass(*status, client, waited)) continue;
      return status;
    }
    // All is not well until the map's log has been looked at, which takes a new reconciler a
    // moment.
    if (status->has_map_log()) return status;
    if (has_time) continue;
    status->mutable_map_log()->set_trouble("nobody has looked at it yet; ask again");
    return status;
  }
}

}  // namespace tenure::cli
