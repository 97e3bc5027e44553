// What views do to a table. Most orphans go through a Sweep, and the unusual ones through the Rule.

#include <algorithm>

#include "base/planted.h"
#include "ownership/sweep.h"
#include "ownership/table.h"

namespace tenure::ownership {

// One view's way through a table, which it does not change.
class Table::Pass {
 public:
  struct Block {
    // These take their first hop, to that heir, in the epoch after the settled one.
    std::span<const uint32_t> rows;
    std::span<const uint16_t> heirs;
    std::vector<std::pair<uint32_t, Row>> others;  // All other rows that change.
  };

  Pass(const Table& table, const View& view)
      : table_(table), view_(view), sweep_(view, table.chosen_, table.draw_) {
    const auto mark = [&](uint32_t index) {
      has_own_value_.resize(table.size());
      has_own_value_[index] = true;
    };
    for (const View::Pin& pin : view.pins) mark(pin.index);
    for (const auto& [epoch, values] : table.early_) {
      if (planted(Bug::kViewIgnoresAtOnce)) break;
      for (const auto& [row, value] : values) mark(row);
    }
    const auto holds_any = [&](View::Run run) { return table.held_in_force(run.server.value) > 0; };
    has_restarts_ = std::ranges::any_of(view.runs, holds_any);
  }

  Block block_at(uint32_t first) {
    Block block;
    std::span<uint32_t> rows = sweep_.concerned(table_.rows_, table_.hops_, first);
    const auto& ended = table_.ended_;
    if (has_restarts_ || had_hops_ || !has_own_value_.empty() || !ended.empty() ||
        table_.last_loss_) {
      const auto is_taken_out = [&](uint32_t row) {
        if (ended.contains(row)) return true;
        if (is_usual(row)) return false;
        put_to_rule(row, block);
        return true;
      };
      rows = {rows.begin(), std::remove_if(rows.begin(), rows.end(), is_taken_out)};
    }
    std::for_each(ended.lower_bound(first), ended.lower_bound(first + Sweep::kRowsInBlock),
                  [&](const auto& mark) { put_to_rule(mark.first, block); });
    if (!view_.fills_vacancies || view_.furthest <= table_.settled_) return block;

    const std::span<uint16_t> heirs = sweep_.heirs(rows, !planted(Bug::kViewNamesDoubtful));
    size_t kept = 0;
    for (size_t place = 0; place < rows.size(); ++place) {
      const uint16_t heir = heirs[place];
      rows[kept] = rows[place];
      heirs[kept] = heir;
      kept += heir != Rows::kNone;
    }
    block.rows = rows.first(kept);
    block.heirs = heirs.first(kept);
    return block;
  }

 private:
  bool is_usual(uint32_t row) const {
    return !(row < has_own_value_.size() && has_own_value_[row]) &&
           table_.hops_.count_of(row) == 0 && !table_.is_withheld(row) &&
           !(has_restarts_ && view_.has_restarted(table_.rows_[row].primary));
  }

  void put_to_rule(uint32_t row, Block& block) const {
    const Row before = table_.row_at(row);
    const Row after = sweep_.rule().next_row(before, table_.shard_at(row));
    if (after != before) block.others.emplace_back(row, after);
  }

  const Table& table_;
  const View& view_;
  Sweep sweep_;
  const bool had_hops_ = !table_.hops_.empty();
  bool has_restarts_ = false;
  std::vector<bool> has_own_value_;  // By row: a pin, or a value that was decided at once.
};

Row Table::row_at(uint32_t index) const {
  const auto [epoch, value] = in_force(index);
  return {epoch, value, hops_.count_of(index), ended_.contains(index)};
}

Shard Table::shard_at(uint32_t index) const {
  Shard shard{index, candidates_of(index), is_withheld(index)};
  for (const auto& [epoch, values] : early_) {
    const auto value = values.find(index);
    if (value != values.end()) shard.at_once.push_back({epoch, value->second});
  }
  return shard;
}

Candidates::List Table::candidates_of(uint32_t index) const {
  if (chosen_.source_of(index) == CandidateStore::Source::kDrawn) return draw_.of(index);
  return Candidates::List::chosen(chosen_.servers_of(index));
}

bool Table::has_ended_tenure(int32_t primary) const {
  return std::ranges::any_of(
      ended_, [&](const auto& mark) { return in_force(mark.first).value.primary == primary; });
}

bool Table::would_fail_over(const View& view) const {
  Pass pass(*this, view);
  const auto moves = [&](const auto& other) { return !other.second.is_ended; };
  for (uint32_t first = 0; first < size(); first += Sweep::kRowsInBlock) {
    const Pass::Block block = pass.block_at(first);
    if (!block.rows.empty() || std::ranges::any_of(block.others, moves)) return true;
  }
  return false;
}

// Its failovers are numbered by rising epoch. The usual orphans' epoch is the lowest there can be.
void Table::take_view(const View& view) {
  Pass pass(*this, view);
  std::optional<Epoch> newest;
  const auto begin = [&](Epoch epoch) {
    if (newest != epoch && hops_.begin(epoch)) newest = epoch;
    return newest == epoch;
  };
  std::vector<std::pair<uint32_t, Row>> others;
  for (uint32_t first = 0; first < size(); first += Sweep::kRowsInBlock) {
    const Pass::Block block = pass.block_at(first);
    if (!block.rows.empty() && begin(settled_ + 1)) hops_.add_first(rows_, block.rows, block.heirs);
    others.insert(others.end(), block.others.begin(), block.others.end());
  }
  std::ranges::stable_sort(others, {}, [](const auto& other) { return other.second.epoch; });
  for (const auto& [index, row] : others) {
    if (!row.is_ended && begin(row.epoch)) {
      hops_.add(rows_, index, row.value);
      ended_.erase(index);
    } else if (!planted(Bug::kWaitingTenureGoesOn)) {
      ended_[index] = tenure_began(index);
    }
  }
  for (const auto [server, run] : view.runs) record({{{server, run}}});
}

// The rows hold all else that the seal decides.
void Table::place_orphans(const Seal& seal) {
  std::vector<bool> is_decided(size());
  for (const Assignment& change : seal.changes) is_decided[change.index] = true;
  const auto at_once = early_.find(seal.epoch);
  if (at_once != early_.end()) {
    for (const auto& [index, value] : at_once->second) is_decided[index] = true;
  }
  const auto stays = [&](uint32_t index) {
    return is_decided[index] || in_force(index).epoch >= seal.epoch || is_withheld(index);
  };
  const bool may_any_stay =
      !seal.changes.empty() || at_once != early_.end() || !hops_.empty() || last_loss_;

  Sweep sweep(*seal.view, chosen_, draw_);
  const uint16_t none = seal.view->fills_vacancies ? 0 : Rows::kNone;
  for (uint32_t first = 0; first < size(); first += Sweep::kRowsInBlock) {
    std::span<uint32_t> rows = sweep.concerned(rows_, {}, first);
    if (may_any_stay) rows = {rows.begin(), std::remove_if(rows.begin(), rows.end(), stays)};
    const std::span<const uint16_t> heirs = sweep.heirs(rows, /*only_sure=*/false);
    for (size_t place = 0; place < rows.size(); ++place) {
      const auto heir = static_cast<uint16_t>(heirs[place] | none);
      if (heir == rows_.primaries()[rows[place]]) continue;
      set(seal.epoch, rows[place], {static_cast<int16_t>(heir), 0});
    }
  }
}

}  // namespace tenure::ownership
