#include "writers.h"

namespace block {
namespace {

constexpr auto kLongestSilence = 4 * kReportPause;

std::chrono::steady_clock::time_point attached_by(const Header& request) {
  return std::chrono::steady_clock::now() - std::chrono::microseconds(request.version.epoch);
}

}  // namespace

void Writers::note(const Header& report) {
  const std::lock_guard lock(mutex_);
  Writer& writer = hear_of(report.writer, report.version.writes);
  writer.attached_by = std::min(writer.attached_by, attached_by(report));
  if (report.kind == Kind::kDetached) detached_.include(writer);
}

void Writers::note_write(uint32_t id, uint64_t count) {
  const std::lock_guard lock(mutex_);
  hear_of(id, count);
}

bool Writers::has_successor_of(const Header& asker) {
  const std::lock_guard lock(mutex_);
  sort_out_the_silent();
  const auto is_successor = [&](const Writer& writer) {
    return writer.last_write > asker.version.writes &&
           (asker.version.writes > 0 || writer.attached_by > attached_by(asker));
  };
  const bool is_remote = asker.version.set != 0;
  return is_successor(detached_) || (is_remote && is_successor(silent_)) ||
         std::ranges::any_of(attached_, [&](const auto& any) {
           return any.first != asker.writer && is_successor(any.second);
         });
}

void Writers::Writer::include(const Writer& other) {
  last_write = std::max(last_write, other.last_write);
  attached_by = std::max(attached_by, other.attached_by);
}

Writers::Writer& Writers::hear_of(uint32_t id, uint64_t count) {
  if (!attached_.contains(id)) sort_out_the_silent();
  Writer& writer = attached_[id];
  writer.last_write = std::max(writer.last_write, count);
  writer.heard_at = Clock::now();
  return writer;
}

void Writers::sort_out_the_silent() {
  const auto now = Clock::now();
  std::erase_if(attached_, [&](const auto& any) {
    const bool is_silent = now > any.second.heard_at + kLongestSilence;
    if (is_silent) silent_.include(any.second);
    return is_silent;
  });
}

}  // namespace block
