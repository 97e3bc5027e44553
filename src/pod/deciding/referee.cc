#include "pod/deciding/referee.h"

#include "base/planted.h"

namespace tenure::pod {
namespace {

using ownership::Assignment;
using Source = ownership::CandidateStore::Source;

// Each stays in the checkpoints until its epoch has settled.
constexpr size_t kMostRefusals = 1 << 16;

}  // namespace

bool Referee::is_too_far(Epoch epoch) const {
  return epoch > std::max(ticks_.furthest(), table_.settled());
}

bool Referee::awaits_roster(const ProposeRequest& request) const {
  return request.map_version > table_.roster().map_version;
}

bool Referee::may_decide_at_once(const ProposeRequest& request, uint32_t entry) const {
  const Assignment proposal = request.proposals[entry];
  if (awaits_roster(request) || table_.is_refused(request.epoch, proposal)) return false;
  if (is_passed_over(request, entry)) return false;
  const ServerId server(proposal.value.primary);
  if (is_outsider(proposal)) {
    const bool has_set = table_.chosen().version_of(proposal.index) > 0;
    return planted(has_set ? Bug::kAtOnceIgnoresSet : Bug::kAtOnceIgnoresList);
  }
  return planted(Bug::kGoByOldMap) ? layout_.is_serving(server) : table_.roster().serves(server);
}

std::vector<std::span<const Assignment>> Referee::admitted(const ProposeRequest& request) const {
  const std::span proposals(request.proposals);
  if (!table_.last_loss() && !table_.registry().has_bars() && request.born.empty() &&
      !request.is_far)
    return {proposals};
  std::vector<std::span<const Assignment>> runs;
  for (uint32_t first = 0, end = 0; first < proposals.size(); first = ++end) {
    while (end < proposals.size() && !is_passed_over(request, end)) ++end;
    if (end > first) runs.push_back(proposals.subspan(first, end - first));
  }
  return runs;
}

// Where somebody has set the candidates, the server may have been one when an earlier try came, and
// may be one again at the tick. A recovery can lose a refusal, and writes off only the epochs that
// were near. So a proposal for a far epoch is never refused, unless that epoch never comes.
std::optional<std::vector<Assignment>> Referee::refusals_in(const ProposeRequest& request) const {
  std::vector<Assignment> refusals;
  for (const Assignment proposal : request.proposals) {
    if (can_never_win(request.epoch, proposal)) continue;
    if (is_too_far(request.epoch) || !is_outsider(proposal)) return std::nullopt;
    if (table_.early_value(request.epoch, proposal.index) || planted(Bug::kRefuseWhilePending)) {
      continue;
    }
    if (table_.chosen().source_of(proposal.index) != Source::kDrawn) return std::nullopt;
    refusals.push_back(proposal);
  }
  return refusals;
}

bool Referee::has_room_for_refusals(size_t count) const {
  return table_.refusal_count() + count <= kMostRefusals;
}

std::vector<uint32_t> Referee::refused(const ProposeRequest& request, const Values& answer) const {
  std::vector<uint32_t> entries;
  for (uint32_t entry = 0; entry < request.proposals.size(); ++entry) {
    const Assignment proposal = request.proposals[entry];
    const bool is_refused = std::ranges::binary_search(answer.undecided, entry)
                                ? can_never_win(request.epoch, proposal) ||
                                      (planted(Bug::kRefuseWhilePending) && is_outsider(proposal))
                                : answer.values[entry] != proposal.value && is_outsider(proposal);
    if (is_refused) entries.push_back(entry);
  }
  return entries;
}

bool Referee::overlooks_loss(const ProposeRequest& request, uint32_t entry) const {
  return table_.is_withheld(request.proposals[entry].index) &&
         request.known_loss(entry) != table_.last_loss()->lost_through;
}

// No bar reaches as far as a proposal that was made for a far epoch, and has been on its way since.
bool Referee::may_mistake_shard(const ProposeRequest& request, uint32_t entry) const {
  if (planted(Bug::kProposalOutlivesShard)) return false;
  const uint32_t index = request.proposals[entry].index;
  if (entry < request.born.size()) return request.born[entry] != table_.born(index);
  return request.epoch <= table_.registry().barred_through(index) ||
         (request.is_far && table_.born(index) != Epoch());
}

bool Referee::is_outsider(Assignment proposal) const {
  return proposal.value.primary != ownership::kNoPrimary && !table_.allows(proposal);
}

// Epochs beyond the pod's century have no ticks of their own, and so never come near.
bool Referee::can_never_win(Epoch epoch, Assignment proposal) const {
  return table_.is_refused(epoch, proposal) ||
         (layout_.tick_of(epoch) == layout_.tick_of(epoch - 1) && is_too_far(epoch));
}

}  // namespace tenure::pod
