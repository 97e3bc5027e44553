#pragma once

#include <map>
#include <set>

#include "pod/core/membership.h"
#include "pod/status.h"

namespace tenure::pod {

// Which processes and memories have been heard since an operator's request came. A failure detector
// takes a timeout to miss a server, so its word alone would count on one that died before the
// request. A server is heard once a witness has had a sign of it that is later than that witness's
// first answer, so no two clocks are compared.
class RollCall {
 public:
  // Every status must have been asked for after the request came.
  void note(const PodStatus& status);
  // Whether any server seems to be up, and has yet to be heard.
  bool awaits_any(const PodStatus& status, const Membership& membership) const;
  // Of the first so many servers.
  std::vector<ServerId> unheard_processes(size_t servers) const;
  // Takes the memories that have not been heard out of a log's `voting` and `filled`. The subjects
  // of the request stay, since it is easier to take away one that is down.
  void strike_unheard(auto& log, std::span<const ServerId> subjects) const {
    const auto is_struck = [&](ServerId id) {
      return !memories_.contains(id) && !std::ranges::count(subjects, id);
    };
    std::erase_if(log.voting, is_struck);
    std::erase_if(log.filled, is_struck);
  }

 private:
  std::map<uint32_t, Duration> first_answers_;  // By witness.
  std::set<ServerId> processes_;
  std::set<ServerId> memories_;
};

}  // namespace tenure::pod
