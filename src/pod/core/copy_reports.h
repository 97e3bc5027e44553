#pragma once

#include <map>

#include "pod/core/membership.h"
#include "pod/core/tenure_messages.h"

namespace tenure::pod {

// What the primaries' processes have reported to this one, as the leader of some groups. No log
// keeps the reports, since each process sends its own again to every new leader.
class CopyReports {
 public:
  CopyReports(const Layout& layout, const Clock& clock, const Membership& membership)
      : layout_(layout), clock_(clock), membership_(membership) {}

  // False unless it is from the run of its process that this one knows. It must then be sent again.
  bool take(GroupId group, ConfirmRequest report);

  // `lives` are by server, and so are `heard`, if a roll call has been made. A sign of life may be
  // older than the operator's request, so a daemon then counts only in the run that has answered.
  ownership::CopyEvidence evidence(GroupId group, std::vector<Life> lives,
                                   std::span<const ownership::RunName> heard = {}) const;

 private:
  // Both are by server.
  struct Group {
    std::vector<ownership::Confirmations> confirmations;
    std::vector<std::pair<uint32_t, uint64_t>> newest;  // A report's incarnation and number.
  };

  const Layout& layout_;
  const Clock& clock_;
  const Membership& membership_;
  std::map<GroupId, Group> groups_;
};

}  // namespace tenure::pod
