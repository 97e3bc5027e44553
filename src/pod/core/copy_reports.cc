#include "pod/core/copy_reports.h"

#include "pod/status.h"

namespace tenure::pod {

bool CopyReports::take(GroupId group, ConfirmRequest report) {
  const ServerId primary = report.primary;
  if (primary.value >= layout_.servers() ||
      report.incarnation != membership_.incarnation_of(primary))
    return false;
  Group& own = groups_[group];
  own.confirmations.resize(layout_.servers());
  own.newest.resize(layout_.servers());
  auto& [incarnation, number] = own.newest[primary.value];
  if (incarnation == report.incarnation && number >= report.number) return true;
  incarnation = report.incarnation;
  number = report.number;
  own.confirmations[primary.value] = std::move(report.confirmations);
  return true;
}

ownership::CopyEvidence CopyReports::evidence(GroupId group, std::vector<Life> lives,
                                              std::span<const ownership::RunName> heard) const {
  ownership::CopyEvidence found{.lives = std::move(lives),
                                .late_before = layout_.epoch_at(clock_.time() - kLateTakeover),
                                .keeps_sets = layout_.shape().keeps_sets};
  if (const auto own = groups_.find(group); own != groups_.end())
    found.confirmations = own->second.confirmations;
  found.runs.reserve(layout_.servers());
  for (ServerId id; id.value < layout_.servers(); ++id) {
    const ownership::RunName run = membership_.report_of(id).sign.daemon.run;
    found.runs.push_back(run);
    if (ownership::is_on_serve(run) && id.value < heard.size() && id.value < found.lives.size() &&
        heard[id.value] != run)
      found.lives[id.value] = std::max(found.lives[id.value], Life::kDoubtful);
  }
  return found;
}

}  // namespace tenure::pod
