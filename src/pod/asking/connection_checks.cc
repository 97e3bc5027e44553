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

void ConnectionChecks::on_response(ServerId from) {
  doubts_.erase(from);
  responded_at_[from] = context_.now();
}

bool ConnectionChecks::has_responded_since(ServerId process, Instant since) const {
  const auto last = responded_at_.find(process);
  return last != responded_at_.end() && last->second > since &&
         context_.now() < last->second + context_.pace.between_checks() * kChecksUntilFailure;
}

bool ConnectionChecks::fails(ServerId process) const {
  const auto doubt = doubts_.find(process);
  return doubt != doubts_.end() && doubt->second.checks == kChecksUntilFailure &&
         context_.now() - doubt->second.checked_at <= context_.pace.detour();
}

}  // namespace tenure::pod
