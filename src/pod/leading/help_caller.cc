#include "pod/leading/help_caller.h"

#include "pod/leading/patrol.h"

namespace tenure::pod {

void HelpCaller::beat(std::vector<ServerId> needed) {
  const Instant now = context_.now();
  const Duration timeout = context_.pace.timeout;
  call_at_ = needed.empty() ? kNever : std::min(call_at_, now + timeout * Patrol::kHeadStart);
  if (now < call_at_) return;
  call_at_ = now + timeout * Patrol::kHeadStart;
  const Layout& layout = context_.layout;
  for (uint32_t tried = 0; tried < layout.servers(); ++tried) {
    called_ = ServerId((called_.value + 1) % layout.servers());
    if (called_ == context_.self || membership_.is_dead(called_) ||
        layout.cell_of(called_) == cell_) {
      continue;
    }
    return batcher_.leave({called_}, encode(Item(CallForHelp{cell_, std::move(needed)})));
  }
}

}  // namespace tenure::pod
