#include "pod/map/stand_in.h"

namespace tenure::pod {
namespace {

// A new process's pause, two looks that wait for the dead, and a repair.
constexpr int kPatiencesToLast = 3;
// One change of reconciler is no reason, and may take a few tries.
constexpr int kPatiencesToStandIn = kPatiencesToLast + 1;
// So many that some are likely to last, and so few that they leave each other time to lead.
constexpr uint32_t kStandIns = 8;

}  // namespace

bool StandIn::beat(const std::optional<MapStatus>& seen) {
  const Instant now = context_.now();
  const ServerId reconciler = ring_.proxy_for(CellId(0)).value_or(context_.self);
  const Run run{reconciler, membership_.incarnation_of(reconciler)};
  if (std::exchange(reconciler_, run) != run) {
    reconciler_since_ = now;
    tell_at_ = kLongAgo;
  }
  if (now - reconciler_since_ >= context_.tuning.patience * kPatiencesToLast) steady_at_ = now;
  if (now - steady_at_ < context_.tuning.patience * kPatiencesToStandIn) return false;
  if (!is_among_first()) return false;

  if (seen && now >= tell_at_) {
    tell_at_ = now + context_.tuning.timeout;
    batcher_.send({reconciler}, encode(Item(*seen)));
  }
  return true;
}

std::optional<MapStatus> StandIn::report() const {
  const auto& [seen, told_at] = report_;
  if (context_.now() - told_at > context_.tuning.patience) return std::nullopt;
  return seen;
}

bool StandIn::is_among_first() const {
  uint32_t before = 0;
  for (ServerId id; id < context_.self && before < kStandIns; ++id) {
    before += !membership_.is_dead(id);
  }
  return before < kStandIns;
}

}  // namespace tenure::pod
