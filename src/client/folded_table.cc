#include "client/folded_table.h"

#include <algorithm>
#include <set>

namespace tenure::client {

using ownership::Follower;

std::optional<ownership::Candidates> candidates_by(const v1::Draw& draw) {
  const std::vector<RackId> racks(draw.racks().begin(), draw.racks().end());
  const size_t distinct = std::set(racks.begin(), racks.end()).size();
  if (racks.size() > kMaxServers || draw.zones_size() != draw.weights_size() ||
      draw.rule() > ownership::Candidates::kNewestRule ||
      draw.candidates() > std::min<size_t>(distinct, ownership::kMaxCandidates)) {
    return std::nullopt;
  }
  Labels labels;
  for (int id = 0; id < draw.zones_size(); ++id) {
    labels.listed.push_back({ZoneId(draw.zones(id)), draw.weights(id)});
    if (!labels.listed.back().is_sound()) return std::nullopt;
  }
  return ownership::Candidates(racks, draw.candidates(), draw.seed(), std::move(labels),
                               draw.rule());
}

Folding::Verdict FoldedTable::take(const ownership::Records& records) {
  const Follower::Verdict verdict = fold(records);
  if (verdict == Follower::Verdict::kUnreadable) return Folding::Verdict::kUnreadable;
  return verdict == Follower::Verdict::kGap ? Folding::Verdict::kGap : Folding::Verdict::kTaken;
}

Follower::Verdict FoldedTable::fold(const ownership::Records& records) {
  if (records.rows.empty() || records.to <= cursor()) {
    Epoch settled = table().settled();
    size_t failovers = table().failovers().size();
    return follower_.take(records, [&](const ownership::Change& change) {
      if (!wishes_.tells_tenures) return;
      note_record(change, std::exchange(settled, table().settled()),
                  std::exchange(failovers, table().failovers().size()));
    });
  }
  Follower next(table().blank());
  const Follower::Verdict verdict = next.take(records);
  if (verdict == Follower::Verdict::kReplaced) follower_ = std::move(next);
  touched_.clear();  // The new rows may be fewer.
  may_be_any_ = true;
  return verdict;
}

void FoldedTable::note_record(const ownership::Change& change, Epoch settled_before,
                              size_t failovers_before) {
  if (const auto* births = std::get_if<ownership::Births>(&change)) {
    for (const ownership::Birth& birth : *births) touched_.push_back(birth.index);
  } else if (const auto* deaths = std::get_if<ownership::Deaths>(&change)) {
    std::ranges::copy(deaths->indexes, std::back_inserter(touched_));
  } else if (table().failovers().size() > failovers_before) {
    may_be_any_ = true;
  }
  for (Epoch epoch = settled_before + 1; !may_be_any_ && table().knows(epoch); ++epoch) {
    epoch = table().first_news_from(epoch);
    if (!table().knows(epoch)) return;
    for (const ownership::Move& move : table().moves_in(epoch)) touched_.push_back(move.index);
    std::ranges::copy(table().renewals_in(epoch), std::back_inserter(touched_));
  }
}

void FoldedTable::draw_ahead() const {
  while (table().draw().draw_ahead(table().size())) continue;
}

std::vector<uint32_t> FoldedTable::take_new_tenures() {
  std::vector<uint32_t> shards;
  const auto look_at = [&](uint32_t index) {
    const Epoch since = table().has_shard(index) ? began(index) : Epoch(0);
    if (std::exchange(told_[index], since) != since)
      shards.push_back(table().draw().shard_of(index));
  };
  const uint32_t first_unknown = std::exchange(may_be_any_, false) ? 0 : told_.size();
  // A recovery may have taken the last rows.
  for (uint32_t index = table().size(); index < told_.size(); ++index) look_at(index);
  told_.resize(table().size());
  std::ranges::for_each(std::exchange(touched_, {}), look_at);
  for (uint32_t index = first_unknown; index < told_.size(); ++index) look_at(index);
  return shards;
}

// The log names no epoch for a shard that has never had a primary.
Epoch FoldedTable::began(uint32_t index) const {
  return std::max(wishes_.is_early ? table().tenure_began(index) : table().values().began(index),
                  Epoch(1));
}

Owner FoldedTable::owner_at(uint32_t index) const {
  const auto [epoch, value] =
      wishes_.is_early ? table().in_force(index)
                       : ownership::Table::InForce{table().settled(), table().values()[index]};
  return {value.primary, value.tag, epoch.value, began(index).value};
}

std::optional<Owner> FoldedTable::owner(uint32_t shard) const {
  const uint32_t index = shard / table().draw().groups;
  return table().has_shard(index) ? std::optional(owner_at(index)) : std::nullopt;
}

void FoldedTable::for_each(const VisitOwner& visit) const {
  for (uint32_t index = 0; index < table().size(); ++index) {
    if (table().has_shard(index)) visit(table().draw().shard_of(index), owner_at(index));
  }
}

}  // namespace tenure::client
