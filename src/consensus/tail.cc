#include "consensus/tail.h"

#include "base/check.h"

namespace tenure::consensus {

std::vector<ServerId> holders_of(const Record& record, Findings findings) {
  std::vector<ServerId> holders;
  for (const Finding* finding : findings) {
    if (finding->newest && finding->newest->record.position == record.position) {
      holders.push_back(finding->memory);
    }
  }
  return holders;
}

FetchRequest request_for_tail(const Settings& settings, const Record& record, Findings findings) {
  FetchRequest request{{record.checkpoint, record.position}, holders_of(record, findings)};
  for (const Site& site : settings.cell) {
    if (!std::ranges::count(request.sources, site.memory)) request.sources.push_back(site.memory);
  }
  const std::vector<ServerId> members = memories_of(record);
  for (const Finding* finding : findings) {
    if (!finding->newest || !std::ranges::count(members, finding->memory)) continue;
    const Record& lagging = finding->newest->record;
    if (lagging.position >= record.checkpoint && lagging.end() <= record.position) {
      request.offer(lagging, is_shown_decided(lagging, findings));
    }
  }
  return request;
}

bool complete_tail(Bytes& tail, const Record& record, Findings findings) {
  const Position end = record.checkpoint + tail.size();
  TENURE_CHECK(end <= record.position);
  if (end == record.position) return true;
  const auto lagging = std::ranges::find_if(findings, [&](const Finding* finding) {
    return finding->newest && finding->newest->record.position == end &&
           record.names(finding->newest->record);
  });
  if (lagging == findings.end()) return false;
  tail.append((*lagging)->newest->record.entry);
  return true;
}

}  // namespace tenure::consensus
