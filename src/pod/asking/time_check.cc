#include "pod/asking/time_check.h"

namespace tenure::pod {
namespace {

constexpr int kTimeoutsBetweenChecks = 8;

}  // namespace

void TimeCheck::beat(bool is_held_back) {
  const Instant now = context_.now();
  if (now < ask_at_) return;
  if (open_) router_.withdraw(*std::exchange(open_, std::nullopt));
  if (!is_held_back) return;
  ask_at_ = now + context_.pace.timeout * kTimeoutsBetweenChecks;
  asked_ = GroupId((asked_.value + 1) % context_.layout.groups());
  open_ = router_.ask(asked_, StatusRequest{}, now, [this](Reply& reply) {
    // Epochs that were written off, or sealed at half pace, have not ticked.
    const auto* status = std::get_if<GroupStatus>(&reply);
    if (status && status->led && status->sealed)
      on_time_(context_.layout.tick_of(status->settled_epoch) - status->log_ahead);
    return true;
  });
}

}  // namespace tenure::pod
