// A table as the state of a checkpoint.

#include <algorithm>

#include "base/planted.h"
#include "ownership/table.h"

namespace tenure::ownership {

Bytes Table::snapshot() const {
  Snapshot snapshot{settled_, is_decision_, {rows_.begin(), rows_.end()}, {}, last_loss_};
  for (const auto& [epoch, values] : early_) {
    Early& early = snapshot.earlies.emplace_back(Early{epoch});
    for (const auto& [index, value] : values) early.values.push_back({index, value});
  }
  auto& moves = planted(Bug::kForgetFailovers) ? snapshot.earlies : snapshot.failovers.moves;
  for (uint32_t number = 0; number < failovers().size(); ++number)
    moves.push_back(failover(number));
  for (const auto& [index, began] : ended_) {
    if (!planted(Bug::kForgetEndedTenures)) snapshot.ended.push_back(index);
  }
  for (ServerId id; id.value < incarnations_.size(); ++id) {
    const uint32_t incarnation = incarnations_[id.value];
    if (incarnation != 0) snapshot.failovers.incarnations.push_back({id, incarnation});
  }
  for (uint32_t index = 0; index < size(); ++index) {
    snapshot.tenures_began.push_back(rows_.began(index));
    if (rows_.is_untagged(index)) snapshot.untagged.push_back(index);
  }
  if (!planted(Bug::kForgetSets)) snapshot.chosen = chosen_;
  snapshot.doubt_ended = doubt_ended_;
  snapshot.withholds_all = withholds_all_;
  snapshot.old_map_version = old_map_version_;
  snapshot.roster = roster_;
  snapshot.refusals = refusals();
  return encode(snapshot);
}

bool Table::restore(ByteView bytes) {
  if (auto snapshot = decode<Snapshot>(bytes)) return restore(*std::move(snapshot));
  *this = blank();
  return bytes.empty();
}

bool Table::restore(Snapshot snapshot) {
  const uint32_t shards = first_shards_;
  *this = Table(0, draw_);
  first_shards_ = shards;
  restored_at_ = settled_ = snapshot.settled;
  is_decision_ = snapshot.is_decision;
  grow(snapshot.values.size());
  last_loss_ = snapshot.last_loss;
  if (size() < shards || !fits(snapshot.earlies) || !fits(snapshot.failovers) ||
      !are_shards(snapshot.untagged) || !are_shards(snapshot.ended) ||
      !fits(snapshot.refusals.proposals) || !snapshot.roster.is_sound() ||
      !std::ranges::all_of(snapshot.values, Rows::can_hold)) {
    *this = blank();
    return false;
  }
  snapshot.tenures_began.resize(size());
  for (uint32_t index = 0; index < size(); ++index) {
    rows_.put(index, snapshot.values[index]);
    rows_.set_began(index, snapshot.tenures_began[index]);
  }
  chosen_ = std::move(snapshot.chosen);
  for (uint32_t index = 0; index < snapshot.old_sets.size(); ++index) {
    const auto& [version, servers] = snapshot.old_sets[index];
    if (version > 0) chosen_.put_set(index, version, servers);
  }
  doubt_ended_ = std::move(snapshot.doubt_ended);
  withholds_all_ = snapshot.withholds_all;
  for (const uint32_t index : snapshot.untagged) rows_.set_untagged(index, true);
  decide_early(snapshot.earlies);
  fail_over(snapshot.failovers);
  for (const uint32_t index : snapshot.ended) ended_[index] = tenure_began(index);
  old_map_version_ = snapshot.old_map_version;
  roster_ = std::move(snapshot.roster);
  refuse(snapshot.refusals);
  return true;
}

}  // namespace tenure::ownership
