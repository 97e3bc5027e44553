// The tenures that a seal ends though their primaries stay, and the marks on tenures that are over.

#include <algorithm>

#include "base/check.h"
#include "ownership/table.h"

namespace tenure::ownership {
namespace {

constexpr uint8_t kSeveralRuns = 2;

}  // namespace

uint8_t Table::daemon_runs_of(int32_t primary) const {
  if (primary == kNoPrimary) return 0;
  if (!daemon_runs_) return kSeveralRuns;
  return std::cmp_less(primary, daemon_runs_->size()) ? (*daemon_runs_)[primary] : 0;
}

uint32_t Table::incarnation_of_first_process(ServerId server) const {
  if (server.value >= incarnations_.size() || !has_first_process_[server.value]) return 0;
  return incarnations_[server.value];
}

std::vector<uint32_t> Table::renewals_in(Epoch epoch) const {
  TENURE_CHECK(knows(epoch));
  const auto found = renewals_.find(epoch);
  if (found == renewals_.end()) return {};
  const auto& [named, new_runs, spared] = found->second;
  if (new_runs.empty()) return named;
  const std::vector<uint16_t> primaries = primaries_in(epoch);
  std::array<bool, kMaxServers + 1> has_new_run{};
  for (const ServerId server : new_runs) has_new_run[server.value] = true;
  std::vector<uint32_t> held;
  for (uint32_t index = 0; index < size(); ++index) {
    if (has_new_run[std::min<uint32_t>(primaries[index], kMaxServers)]) held.push_back(index);
  }
  std::vector<uint32_t> of_runs;
  std::ranges::set_difference(held, spared, std::back_inserter(of_runs));
  std::vector<uint32_t> all;
  std::ranges::set_union(named, of_runs, std::back_inserter(all));
  return all;
}

bool Table::has_new_runs_in(Epoch epoch) const {
  const auto found = renewals_.find(epoch);
  return found != renewals_.end() && !found->second.new_runs.empty();
}

void Table::renew(const Seal& seal) {
  for (const uint32_t index : seal.renewed) {
    if (tenure_began(index) >= seal.epoch) continue;
    rows_.set_began(index, seal.epoch);
    renewals_[seal.epoch].indexes.push_back(index);
  }
  begin_runs(seal);
  rows_visited_ += resigners_.end_runs(seal.new_runs);
  for (auto next = renewals_.upper_bound(settled_); next != renewals_.end(); ++next) {
    std::ranges::sort(next->second.indexes);
    rows_visited_ += next->second.indexes.size();
  }
}

void Table::begin_runs(const Seal& seal) {
  std::vector<ServerId> holders;
  for (const ServerId server : seal.new_runs) {
    if (server.value >= kMaxServers) continue;
    if (rows_.held_by(static_cast<int32_t>(server.value)) > 0) holders.push_back(server);
    if (!daemon_runs_) continue;
    if (server.value >= daemon_runs_->size()) daemon_runs_->resize(server.value + 1);
    if (uint8_t& runs = (*daemon_runs_)[server.value]; runs < kSeveralRuns) ++runs;
  }
  if (holders.empty()) return;

  // No tenure is renewed that begins in this epoch or later: by a hop, a move or a loss.
  std::vector<uint32_t> hopping = hops_.rows();
  std::vector<uint32_t> spared = hopping;
  const auto spare_if_new = [&](uint32_t index) {
    if (rows_.began(index) >= seal.epoch) spared.push_back(index);
  };
  if (is_decision_) {
    std::ranges::for_each(moves_.indexes_after(seal.epoch - 1), spare_if_new);
  } else {
    rows_visited_ += size();
    for (uint32_t index = 0; index < size(); ++index) spare_if_new(index);
  }
  std::ranges::sort(spared);
  rows_.renew(holders, seal.epoch, std::move(hopping));
  Renewals& renewals = renewals_[seal.epoch];
  renewals.new_runs = std::move(holders);
  renewals.spared = std::move(spared);
}

// A whole server's tenures may stay marked for as long as it is away.
void Table::forget_past_tenures(const Seal& seal, std::span<const uint32_t> hopped) {
  const auto is_over = [&](const auto& mark) { return tenure_began(mark.first) != mark.second; };
  std::vector<uint32_t> changed = moves_.indexes_after(settled_);
  changed.insert(changed.end(), hopped.begin(), hopped.end());
  changed.insert(changed.end(), seal.renewed.begin(), seal.renewed.end());
  for (const uint32_t index : changed) interims_.end_before(index, tenure_began(index));
  if (has_new_runs_in(seal.epoch)) {
    rows_visited_ += ended_.size();
    absl::erase_if(ended_, is_over);
  }
  for (const uint32_t index : changed) {
    if (const auto mark = ended_.find(index); mark != ended_.end() && is_over(*mark))
      ended_.erase(mark);
  }
}

}  // namespace tenure::ownership
