// How the Auditor works out what births and deaths do.

#include "lab/sim/auditor.h"

namespace tenure::sim {

void Auditor::take_births(GroupId group, const ownership::Births& births, const Proposal& by) {
  Audit& audit = audits_[group.value];
  const size_t rows = std::max<size_t>(audit.values.size(), births.back().index + 1);
  audit.values.resize(rows);
  audit.given_at.resize(rows);
  audit.given_to_run.resize(rows);
  std::map<Epoch, std::vector<ownership::Assignment>> hops;
  for (const ownership::Birth& birth : births) {
    const uint32_t shard = harness_.layout.shard_at(group, birth.index);
    const Epoch epoch = audit.last_failover(birth.index).value_or(audit.settled) + 1;
    if (birth.born != epoch && birth.born != Epoch())
      harness_.fail("shards", "shard {} is born in epoch {}, and its record says {}", shard, epoch,
                    birth.born);
    sets.shards.born(shard, epoch, birth);
    const ownership::Candidates::List drawn = harness_.layout.candidates().of(shard);
    const auto is_unfit = [&](ServerId id) {
      return !roster(group).stays(id) || roster(group).of(id).awaits_swap;
    };
    if (birth.servers.size() == drawn.size()) {
      sets.shards.substituted(
          shard, std::span(birth.servers).last(std::ranges::count_if(drawn, is_unfit)));
    }
    sets.put_new(shard, birth.servers, by);
    sets.homes.put(shard, birth.servers);
    sets.homes.created_or_deleted(shard);
    audit.withheld.erase(birth.index);
    hops[epoch].push_back({birth.index, {birth.primary}});
  }
  for (const auto& [epoch, values] : hops) fail_over(group, {epoch, values}, by);
}

void Auditor::take_deaths(GroupId group, const ownership::Deaths& deaths, const Proposal& by) {
  Audit& audit = audits_[group.value];
  std::map<Epoch, std::vector<ownership::Assignment>> hops;
  for (const uint32_t index : deaths.indexes) {
    const uint32_t shard = harness_.layout.shard_at(group, index);
    const Epoch epoch = audit.last_failover(index).value_or(audit.settled) + 1;
    sets.shards.died(shard, epoch);
    sets.put_new(shard, {}, by);
    sets.homes.put(shard, harness_.layout.candidates().of(shard));
    sets.homes.created_or_deleted(shard);
    hops[epoch].push_back({index});
  }
  for (const auto& [epoch, values] : hops) fail_over(group, {epoch, values}, by);
}

}  // namespace tenure::sim
