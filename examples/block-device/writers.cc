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
  const auto now = Clock::now();
  Writer& writer = writers_[report.writer];
  writer = {report.version.writes, std::min(writer.attached_by, attached_by(report)), now};
  std::erase_if(writers_,
                [&](const auto& any) { return now > any.second.heard_at + kLongestSilence; });
}

bool Writers::has_successor_of(const Header& asker) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(writers_, [&](const auto& any) {
    const auto& [id, writer] = any;
    return id != asker.writer && Clock::now() <= writer.heard_at + kLongestSilence &&
           writer.last_write > asker.version.writes &&
           (asker.version.writes > 0 || writer.attached_by > attached_by(asker));
  });
}

}  // namespace block
