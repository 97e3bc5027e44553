#include "pod/liveness/indirect_probes.h"

namespace tenure::pod {

bool IndirectProbes::is_asked_by(const CellRow& row, ServerId from, bool leads) const {
  const Layout& layout = context_.layout;
  if (row.cell == context_.home || row.judge == context_.self) return false;
  if (leads && (row.cell.value + 1) % layout.cells() == context_.home.value) return true;
  if (row.judge != from) return false;
  return (leads && open_.size() < kCellSize) ||
         (!row.has_sight && layout.cell_of(from) != row.cell);
}

void IndirectProbes::begin(std::span<const Report> suspicions) {
  for (const Report& suspicion : suspicions)
    open_[{suspicion.server, suspicion.judge}] = {suspicion,
                                                  context_.now() + context_.pace.timeout};
}

std::vector<Report> IndirectProbes::take_refuted() {
  std::vector<Report> refuted;
  std::erase_if(open_, [&](const auto& entry) {
    const auto& [suspicion, until] = entry.second;
    if (context_.now() >= until || membership_.is_dead(suspicion.server)) return true;
    // The judge may have missed only the last sign of one that has died.
    const WallTime stamp = membership_.report_of(suspicion.server).sign.stamp;
    if (!prober_.answers(suspicion.server) ||
        stamp < suspicion.sign.stamp + context_.pace.overdue) {
      prober_.probe_for_verdict(suspicion.server);
      return false;
    }
    refuted.push_back(suspicion);
    return true;
  });
  return refuted;
}

}  // namespace tenure::pod
