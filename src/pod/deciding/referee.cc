#include "pod/deciding/referee.h"

#include "base/planted.h"

namespace tenure::pod {
namespace {

using ownership::Assignment;
using Source = ownership::CandidateStore::Source;

// Epochs beyond the pod's century have no ticks of their own, and so never come near.
bool never_ticks(const Layout& layout, Epoch epoch) {
  return layout.tick_of(epoch) == layout.tick_of(epoch - 1);
}

}  // namespace

bool Referee::is_too_far(Epoch epoch) const {
  return epoch > std::max(ticks_.furthest(), table_.settled());
}

bool Referee::awaits_roster(const ProposeRequest& request) const {
  return request.map_version > table_.roster().map_version ||
         request.announced > table_.announced();
}

bool Referee::may_decide_at_once(const ProposeRequest& request, uint32_t entry) const {
  const Assignment proposal = request.proposals[entry];
  if (awaits_roster(request) || table_.refused().bars(request.epoch, proposal)) return false;
  if (is_passed_over(request, entry)) return false;
  const ServerId server(proposal.value.primary);
  if (is_outsider(request, proposal)) {
    const bool has_set = table_.chosen().has_set(proposal.index);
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
// may be one again at the tick. Should it become one, the pod itself may choose it, with tag 0.
// A recovery can lose a refusal, and writes off only the epochs that were near. So a proposal for a
// far epoch is never refused, unless that epoch never comes.
std::optional<std::vector<Assignment>> Referee::refusals_in(const ProposeRequest& request) const {
  std::vector<Assignment> refusals;
  if (never_ticks(layout_, request.epoch)) return refusals;
  for (const Assignment proposal : request.proposals) {
    if (table_.refused().has(request.epoch, proposal)) continue;
    if (is_too_far(request.epoch) || !is_outsider(request, proposal)) return std::nullopt;
    if (table_.early_value(request.epoch, proposal.index) || planted(Bug::kRefuseWhilePending)) {
      continue;
    }
    if (proposal.value.tag == 0 || table_.chosen().source_of(proposal.index) != Source::kDrawn)
      return std::nullopt;
    refusals.push_back(proposal);
  }
  return refusals;
}

bool Referee::has_room_for_refusals(size_t count) const {
  return table_.refused().count_from(table_.settled() + 1) + count <= kMostRefusals;
}

// Where a value was decided early, another try may have been told of it.
std::vector<Assignment> Referee::refusals_at_seal(const ProposeRequest& request) const {
  std::vector<Assignment> refusals;
  std::ranges::copy_if(request.proposals, std::back_inserter(refusals), [&](Assignment proposal) {
    return is_outsider(request, proposal) && !table_.early_value(request.epoch, proposal.index);
  });
  return refusals;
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

// A number that the log has yet to add only seems to be vacant.
bool Referee::is_outsider(const ProposeRequest& request, Assignment proposal) const {
  if (proposal.index >= table_.announced() && proposal.index < request.announced) return false;
  return proposal.value.primary != ownership::kNoPrimary && !table_.allows(proposal);
}

bool may_lack_refusals(const Layout& layout, const ownership::Table& table) {
  using enum ownership::Table::Start;
  return table.start() == kCheckpointBeforeFormat4 ||
         (table.start() == kNothing && is_older_than_refusals(layout));
}

std::vector<uint32_t> refused_in(const Layout& layout, const ownership::Table& table,
                                 const ProposeRequest& request, const Values& answer) {
  if (never_ticks(layout, request.epoch)) return answer.undecided;
  std::vector<uint32_t> entries;
  const bool goes_by_candidates =
      planted(Bug::kRefuseWhilePending) ||
      (request.epoch <= table.settled() && may_lack_refusals(layout, table));
  if (!table.refused().has_any_in(request.epoch) && !goes_by_candidates) return entries;
  for (uint32_t entry = 0; entry < request.proposals.size(); ++entry) {
    const Assignment proposal = request.proposals[entry];
    const bool has_won = answer.values[entry] == proposal.value &&
                         !std::ranges::binary_search(answer.undecided, entry);
    const bool is_outsider = goes_by_candidates &&
                             proposal.value.primary != ownership::kNoPrimary &&
                             !table.allows(proposal);
    if (!has_won && (is_outsider || table.refused().has(request.epoch, proposal)))
      entries.push_back(entry);
  }
  return entries;
}

}  // namespace tenure::pod
