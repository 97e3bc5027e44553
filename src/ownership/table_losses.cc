// What a table makes of a hole in its log, and of the loss that a recovery then writes off.

#include <algorithm>

#include "base/planted.h"
#include "ownership/table.h"

namespace tenure::ownership {
namespace {

// A hole may have the records that added these rows. What a record says of other shards' sets
// holds.
void drop_rows_from(uint32_t first, Change& change) {
  const auto drop = [&](auto& entries) {
    std::erase_if(entries, [&](const auto& entry) { return entry.index >= first; });
  };
  const auto drop_indexes = [&](std::vector<uint32_t>& indexes) {
    std::erase_if(indexes, [&](uint32_t index) { return index >= first; });
  };
  if (auto* sets = std::get_if<std::vector<NewSet>>(&change)) drop(*sets);
  if (auto* evictions = std::get_if<Evictions>(&change)) drop_indexes(evictions->indexes);
  if (auto* deaths = std::get_if<Deaths>(&change)) drop_indexes(deaths->indexes);
  if (auto* sets = std::get_if<OperatorSets>(&change)) {
    drop(sets->shrinks);
    drop(sets->resets);
  }
}

}  // namespace

void Table::apply_after_hole(ByteView bytes) {
  if (!before_hole_) before_hole_ = {map_version(), announced()};
  if (is_decision_ || !last_loss_) last_loss_ = {settled_, settled_};
  std::optional<Change> change = decode<Change>(bytes);
  if (change) drop_rows_from(size(), *change);
  if (change && can_follow(*change)) {
    // These may have lost to values in the hole. Their epochs are still to be written off.
    auto* seal = std::get_if<Seal>(&*change);
    if (auto* earlies = seal ? &seal->earlies : std::get_if<std::vector<Early>>(&*change)) {
      for (Early& early : *earlies) early.values.clear();
    }
    // What an OutOfSync or an excusal does depends on primaries and sets that the hole may have
    // changed. So does whether new homes become a set.
    if (auto* view = std::get_if<View>(&*change)) view->excusal.reset();
    if (const auto* homes = std::get_if<NewHomes>(&*change)) {
      change_homes(*homes, /*is_after_hole=*/true);
    } else if (!std::holds_alternative<std::vector<OutOfSync>>(*change)) {
      apply(*change);
    }
  }
  is_decision_ = false;
  restored_at_ = settled_;
  renewals_.clear();
}

void Table::write_off(Epoch through, bool withholds_all) {
  const uint32_t rows_before_hole = before_hole_ ? before_hole_->announced : size();
  before_hole_.reset();
  const Epoch known = last_loss_ && !is_decision_ ? last_loss_->known_through : settled_;
  settled_ = std::max(settled_, through);
  for (const Epoch epoch : early_epochs()) settled_ = std::max(settled_, epoch);
  last_loss_ = {known, settled_};
  is_decision_ = false;
  withholds_all_ = withholds_all && !planted(Bug::kLossNamesShardsWithoutSets);
  for (uint32_t index = 0; index < size(); ++index) {
    // The hole may have created a shard there, which can take the place only of a row never held.
    const bool may_hide_shard =
        withholds_all_ && index >= rows_before_hole && !chosen_.has_set(index);
    rows_.set_began(index, may_hide_shard ? Epoch() : settled_ + 1);
    if (withholds_all_ || chosen_.has_set(index)) rows_.put(index, {});
  }
  restored_at_ = settled_;
  early_.clear();
  hops_ = {};
  copy_index_.clear();
  ended_.clear();
  interims_.end_all();
  resigners_ = {};
  // Every set is now in doubt, and only a new record ends that.
  chosen_.forget_authors();
  operator_changes_ = {};
  doubt_ended_.clear();
  beyond_doubt_ = 0;
}

}  // namespace tenure::ownership
