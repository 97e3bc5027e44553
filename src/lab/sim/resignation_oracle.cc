#include "lab/sim/resignation_oracle.h"

#include "pod/core/pace.h"

namespace tenure::sim {

std::set<ServerId> ResignationOracle::resigners_of(uint32_t shard) const {
  const auto found = shards_.find(shard);
  if (found == shards_.end() || found->second.version != sets_.set_of(shard).version) return {};
  return found->second.resigners;
}

// The simulator's clients tag their values, and a client may give a shard to any member.
void ResignationOracle::decided(uint32_t shard, ServerId primary, ownership::Value next,
                                Duration lasted, const SetOracle::IsInTenure& is_in_tenure) {
  const auto [first, end] = asked_.equal_range(shard);
  if (std::none_of(first, end,
                   [&](const auto& one) { return std::apply(is_in_tenure, one.second); }))
    harness_.fail("resignation", "shard {} was taken from a primary that had not resigned", shard);
  std::set<ServerId> resigners = resigners_of(shard);
  const ServerId taker(next.primary);
  const bool lapses =
      resigners.contains(taker) || resigners.size() + 1 >= ownership::kMaxCandidates;
  if (next.tag == 0 && (taker == primary || next.primary == ownership::kNoPrimary))
    harness_.fail("resignation", "resigned shard {} went to no other server", shard);
  if (next.tag == 0 && lapses && lasted < pod::Pace(harness_.plan.tuning).between_resignations) {
    harness_.fail("resignation", "shard {} went straight back to server {}, which had resigned it",
                  shard, taker);
  }
  harness_.count(lapses ? "resignations that lapsed" : "shards resigned");
  if (lapses) resigners.clear();
  resigners.insert(primary);
  shards_[shard] = {sets_.set_of(shard).version, std::move(resigners)};
}

void ResignationOracle::check_move_home(uint32_t shard, ownership::Value next) {
  if (!resigners_of(shard).contains(ServerId(next.primary))) return;
  harness_.fail("resignation", "shard {} was sent home to server {}, which had resigned it", shard,
                next.primary);
}

void ResignationOracle::begin_run(GroupId group, ServerId server) {
  for (auto& [shard, state] : shards_) {
    if (harness_.layout.group_of_shard(shard) == group) state.resigners.erase(server);
  }
}

void ResignationOracle::check(GroupId group, const ownership::Table& checkpoint, bool is_recovery) {
  for (auto& [shard, state] : shards_) {
    if (harness_.layout.group_of_shard(shard) != group) continue;
    if (is_recovery) state.resigners.clear();
    const ownership::ServerList stored =
        checkpoint.resigners_of(harness_.layout.index_of_shard(shard));
    if (std::ranges::equal(stored, resigners_of(shard))) continue;
    harness_.fail("resignation", "a checkpoint has other resigners of shard {} than the log",
                  shard);
  }
}

}  // namespace tenure::sim
