#include "pod/asking/connection_checks.h"

namespace tenure::pod {
namespace {

// They are a timeout or more apart, so a process that is only busy has had time to answer
// something.
constexpr int kChecksUntilFailure = 3;

}  // namespace

void ConnectionChecks::check(ServerId process) {
  if (process == context_.self) return;
  const Instant now = context_.now();
  Doubt& doubt = doubts_.try_emplace(process, Doubt{.checked_at = now}).first->second;
  if (now - doubt.checked_at < context_.pace.between_checks()) return;
  if (now - doubt.checked_at > context_.pace.detour()) doubt.checks = 0;
  doubt = {now, std::min(doubt.checks + 1, kChecksUntilFailure)};
  // No open query has this id.
  batcher_.send({process}, encode(Item(Query{.request = MapRequest{}})));
}

bool ConnectionChecks::fails(ServerId process) const {
  const auto doubt = doubts_.find(process);
  return doubt != doubts_.end() && doubt->second.checks == kChecksUntilFailure &&
         context_.now() - doubt->second.checked_at <= context_.pace.detour();
}

}  // namespace tenure::pod
