#include "pod/asking/horizon.h"

namespace tenure::pod {
namespace {

// The next epoch's failovers come ahead of its tick, and this clock may be a little behind.
constexpr uint64_t kNearEpochs = 2;

}  // namespace

GroupSet Horizon::near(Epoch epoch, const GroupSet& groups) {
  if (epoch <= context_.current_epoch() + kNearEpochs) return groups;
  GroupSet ahead;
  if (epoch <= furthest()) {
    for (const GroupId group : groups.list()) {
      if (epoch <= groups_[group.value].settled + kNearEpochs) ahead.add(group);
    }
  }
  watched_ |= groups - ahead;
  return ahead;
}

Epoch Horizon::furthest() const {
  return std::max(context_.current_epoch(), most_settled_) + kNearEpochs;
}

bool Horizon::advance() {
  for (const GroupId group : watched_.list()) {
    if (groups_[group.value].ask_at <= context_.now()) ask(group);
  }
  has_moved_ |= std::exchange(current_, context_.current_epoch()) != context_.current_epoch();
  return std::exchange(has_moved_, false);
}

void Horizon::ask(GroupId group) {
  groups_[group.value].ask_at = kNever;
  router_.ask(
      group, StatusRequest{}, kLongAgo, [this, &known = groups_[group.value]](Reply& reply) {
        const Tuning& tuning = context_.tuning;
        const Duration epoch = context_.layout.shape().epoch;
        known.ask_at = context_.now() + std::max(std::min(epoch, tuning.patience), tuning.timeout);
        const auto* status = std::get_if<GroupStatus>(&reply);
        if (!status || status->settled_epoch <= known.settled) return true;
        known.settled = status->settled_epoch;
        most_settled_ = std::max(most_settled_, known.settled);
        has_moved_ |= known.settled > context_.current_epoch();
        return true;
      });
}

}  // namespace tenure::pod
