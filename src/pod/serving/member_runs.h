#pragma once

#include "pod/core/context.h"
#include "pod/core/membership.h"

namespace tenure::pod {

// The newest run of each server's storage daemon, and when it can first have answered a primary.
class MemberRuns {
 public:
  struct Run {
    ownership::RunName name = ownership::kNoRun;
    bool goes_on = false;
    Instant began = kLongAgo;
    Instant heard_of_at = kLongAgo;
    Instant seen_until = kLongAgo;  // When this process found that it did not go on.
    // Until then an earlier run may have answered in its place. Long ago if none is known.
    Instant earlier_until = kLongAgo;
  };

  MemberRuns(const Context& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  // Returns the servers whose daemons have begun a run since the last call.
  std::vector<ServerId> review();
  Run of(ServerId server) const {
    return server.value < runs_.size() ? runs_[server.value] : Run();
  }

 private:
  const Context& context_;
  const Membership& membership_;
  std::vector<Run> runs_;                   // By server.
  std::optional<uint64_t> reviewed_under_;  // A version of the membership view.
};

}  // namespace tenure::pod
