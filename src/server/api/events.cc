#include "server/api/events.h"

#include <spdlog/spdlog.h>

#include "base/clock.h"

namespace tenure::server {
namespace {

spdlog::level::level_enum level_of(pod::Event event) {
  using enum pod::Event;
  switch (event) {
    case kRecordPosted:
    case kRecordDecided:
    case kSealed:
      return spdlog::level::trace;
    case kBallot:
      return spdlog::level::debug;
    case kLeading:
    case kDeposed:
    case kTornRecord:
    case kMembersChanged:
    case kMemoryWhole:
      return spdlog::level::info;
    case kRefusing:
    case kHistoryMended:
    case kResumedOnTrust:
    case kMemoryWentBack:
      return spdlog::level::warn;
    case kHistoryLost:
      break;
  }
  return spdlog::level::err;
}

std::string field_of(pod::Event event, std::string_view detail) {
  if (detail.empty()) return "";
  const bool is_ballot = event == pod::Event::kBallot || event == pod::Event::kLeading;
  return is_ballot ? fmt::format(" ballot={}", detail) : fmt::format(" detail={:?}", detail);
}

}  // namespace

void EventLog::on_event(pod::Event event, GroupId group, std::string_view detail) {
  const auto level = level_of(event);
  if (!spdlog::should_log(level)) return;
  if (event == pod::Event::kRefusing) {
    const Instant now = clock_now();
    Instant& quiet_until = refusal_quiet_until_[group];
    if (now < quiet_until) return;
    quiet_until = now + 10s;
  }
  spdlog::log(level, "event={} group={}{}", kEventNames.at(static_cast<size_t>(event)), group,
              field_of(event, detail));
}

void EventLog::on_verdict(const pod::Report& verdict) {
  const bool was_silent = verdict.health != pod::Health::kExited && verdict.sign.incarnation != 0;
  spdlog::warn(
      "event=verdict victim={} judge={} reason={}{}", verdict.server, verdict.judge,
      name(verdict.health),
      was_silent ? fmt::format(" silent_ms={}", (wall_now() - verdict.sign.stamp) / 1ms) : "");
}

void EventLog::on_death_news(const pod::Death& death) {
  spdlog::warn(
      "event=verdict{} victim={} judge={} reason={}{}", death.was_undone ? "_undone" : "",
      death.server, death.judge, death.reason(),
      death.was_undone ? fmt::format(" away_ms={}", (*death.ended - death.last_sign) / 1ms) : "");
}

}  // namespace tenure::server
