#include "consensus/throttle.h"

#include <utility>

namespace tenure::consensus {
namespace {

// A mend is urgent and short, so it may take this share of whatever is free.
constexpr uint64_t kFreePerShortCopy = 8;

}  // namespace

// The last info may be seconds old, and a copy moves hundreds of megabytes in that time.
bool Throttle::admits(uint64_t lacking_bytes) {
  const memory::HostInfo& last = environment_.last_info(memory_);
  const bool knows_its_room = last.disk.free_bytes > 0 || last.short_of_room;
  if (!knows_its_room) return true;
  const std::optional<memory::HostInfo> info = std::exchange(unused_, std::nullopt);
  if (info) {
    is_holding_back_ =
        info->short_of_room && lacking_bytes > info->disk.free_bytes / kFreePerShortCopy;
    if (!is_holding_back_) ask_after_ = kLongAgo;
  }
  if (environment_.now() >= ask_after_) ask();
  return info && !is_holding_back_;
}

void Throttle::ask() {
  ask_after_ = kNever;
  const memory::Read read{environment_.settings().address(memory::Region::kInfo),
                          memory::kInfoBytes};
  environment_.post(memory_, read, lifetime_.watch(), [this](Answer& answer) {
    if (answer.ok()) unused_ = memory::parse_info(answer.data);
    ask_after_ = environment_.now() + environment_.settings().retry_after;
  });
}

}  // namespace tenure::consensus
