#include "lab/etcd/roll_call.h"

namespace tenure::etcd {

RollCall::RollCall(const Plan& plan, ServerId self, WallTime now)
    : timeout_(plan.timeout), self_(self), heard_(plan.servers()), listening_since_(now) {}

void RollCall::hear(const Beat& beat) {
  if (beat.from.value >= heard_.size()) return;
  WallTime& heard = heard_[beat.from.value];
  if (beat.from == self_ && beat.sent - heard > timeout_ / 2) listening_since_ = beat.sent;
  heard = std::max(heard, beat.sent);
}

std::optional<std::vector<bool>> RollCall::result(WallTime tick, WallTime now) const {
  if (now - heard_[self_.value] > timeout_ / 2) return std::nullopt;
  std::vector<bool> live;
  for (const WallTime heard : heard_) {
    const bool timed_out = now - std::max(heard, listening_since_) > timeout_;
    if (!timed_out && heard < tick) return std::nullopt;
    live.push_back(!timed_out);
  }
  return live;
}

}  // namespace tenure::etcd
