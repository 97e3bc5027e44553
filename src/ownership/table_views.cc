// What views do to a table. Most orphans go through a Sweep, and the unusual ones through the Rule.

#include <algorithm>

#include "base/planted.h"
#include "ownership/sweep.h"
#include "ownership/table.h"

namespace tenure::ownership {
namespace {

bool is_left_alone(const Table& table, uint32_t index) {
  const bool dawdles =
      planted(Bug::kLateFailover) && index % 25 == 0 && table.settled().value % 5 != 0;
  return dawdles || table.is_withheld(index);
}

std::span<uint32_t> without_vacant(const Table& table, std::span<uint32_t> rows) {
  if (table.registry().vacancies() == 0 || planted(Bug::kViewFillsVacantRow)) return rows;
  return {rows.begin(), std::remove_if(rows.begin(), rows.end(),
                                       [&](uint32_t row) { return table.is_vacant(row); })};
}

bool may_leave_any_alone(const Table& table) {
  return table.last_loss() || planted(Bug::kLateFailover);
}

// Moves the rows that are kept, and their takers, to the front. It has no branch on which they are.
std::span<uint32_t> keep_if(std::span<uint32_t> rows, std::span<uint16_t> takers, auto is_kept) {
  size_t kept = 0;
  while (kept < rows.size() && is_kept(rows[kept], takers[kept])) ++kept;
  for (size_t place = kept; place < rows.size(); ++place) {
    const uint32_t row = rows[place];
    const uint16_t taker = takers[place];
    rows[kept] = row;
    takers[kept] = taker;
    kept += size_t{is_kept(row, taker)};
  }
  return rows.first(kept);
}

// The orphans to which a seal's view gives another primary, or none. It finds their takers too.
std::span<uint32_t> those_that_move(const Table& table, const View& view, Sweep& sweep,
                                    std::span<uint32_t> orphans, std::span<uint16_t> takers) {
  if (view.fills_vacancies) {
    sweep.find_takers(orphans, /*only_sure=*/false, takers);
  } else {
    std::ranges::fill(takers, Rows::kNone);
  }
  const std::span primaries = table.values().primaries();
  return keep_if(orphans, takers,
                 [&](uint32_t row, uint16_t taker) { return taker != primaries[row]; });
}

}  // namespace

// One view's way through a table, which it does not change.
class Table::Pass {
 public:
  struct Block {
    // These take their first hop, to that taker, in the epoch after the settled one.
    std::span<const uint32_t> rows;
    std::span<const uint16_t> takers;
    std::vector<std::pair<uint32_t, Row>> others;  // All other rows that change.
  };

  Pass(const Table& table, const View& view)
      : table_(table), view_(view), sweep_(view, table.chosen_, table.draw_) {
    const auto mark = [&](uint32_t index) {
      is_marked_.resize(table.size());
      is_marked_[index] = true;
    };
    for (const View::Pin& pin : view.pins) mark(pin.index);
    for (const auto& [row, began] : table.ended_) mark(row);
    // A usual orphan takes the next epoch, so its values for later ones do not matter.
    const auto at_once = table.early_.find(table.settled_ + 1);
    if (at_once != table.early_.end() && !planted(Bug::kViewIgnoresAtOnce)) {
      for (const auto& [row, value] : at_once->second) mark(row);
    }
    const auto holds_any = [&](View::Run run) { return table.held_in_force(run.server.value) > 0; };
    has_restarts_ = std::ranges::any_of(view.runs, holds_any);
  }

  Block block_at(uint32_t first) {
    Block block;
    const std::span<uint32_t> rows = with_ended(
        without_vacant(table_,
                       sweep_.concerned(table_.rows_, had_hops_ ? &table_.hops_ : nullptr, first)),
        first);
    const std::span<uint16_t> takers = std::span(takers_).first(rows.size());
    const bool are_all_usual =
        !has_restarts_ && !had_hops_ && is_marked_.empty() && !may_leave_any_alone(table_);
    const bool may_move = view_.fills_vacancies && view_.furthest > table_.settled_;
    std::ranges::fill(takers, Rows::kNone);
    for (size_t begin = 0, end = 0; begin < rows.size(); begin = ++end) {
      if (are_all_usual) end = rows.size();
      while (end < rows.size() && is_usual(rows[end])) ++end;
      if (may_move) {
        sweep_.find_takers(rows.subspan(begin, end - begin), !planted(Bug::kViewNamesDoubtful),
                           takers.subspan(begin));
      }
      if (end < rows.size()) put_to_rule(rows[end], block);
    }
    block.rows =
        keep_if(rows, takers, [](uint32_t, uint16_t taker) { return taker != Rows::kNone; });
    block.takers = takers.first(block.rows.size());
    return block;
  }

 private:
  // A tenure that an earlier view has ended does not show in the column of primaries.
  std::span<uint32_t> with_ended(std::span<uint32_t> rows, uint32_t first) {
    const auto& ended = table_.ended_;
    if (ended.empty()) return rows;
    merged_.assign(rows.begin(), rows.end());
    std::for_each(ended.lower_bound(first), ended.lower_bound(first + Sweep::kRowsInBlock),
                  [&](const auto& mark) { merged_.push_back(mark.first); });
    std::ranges::sort(merged_);
    return {merged_.begin(), std::unique(merged_.begin(), merged_.end())};
  }

  bool is_usual(uint32_t row) const {
    return (is_marked_.empty() || !is_marked_[row]) && table_.hops_.count_of(row) == 0 &&
           !is_left_alone(table_, row) &&
           !(has_restarts_ && view_.has_restarted(table_.rows_[row].primary));
  }

  void put_to_rule(uint32_t row, Block& block) {
    const Row before = table_.row_at(row);
    const Row after = sweep_.rule().next_row(before, table_.shard_at(row));
    if (after != before) block.others.emplace_back(row, after);
  }

  const Table& table_;
  const View& view_;
  Sweep sweep_;
  const bool had_hops_ = !table_.hops_.empty();
  bool has_restarts_ = false;
  std::vector<uint32_t> merged_;
  std::array<uint16_t, Sweep::kRowsInBlock> takers_{};
  std::vector<bool>
      is_marked_;  // By row: it has a pin, a value decided at once or an ended tenure.
};

Row Table::row_at(uint32_t index) const {
  const auto [epoch, value] = in_force(index);
  return {epoch, value, hops_.count_of(index), ended_.contains(index)};
}

Shard Table::shard_at(uint32_t index) const {
  Shard shard{index, candidates_of(index), is_left_alone(*this, index) || is_vacant(index)};
  // No view looks beyond the shard's first open instance.
  for (Epoch epoch = in_force(index).epoch + 1; !early_.empty(); ++epoch) {
    const std::optional<Value> value = early_value(epoch, index);
    if (!value) break;
    shard.at_once.push_back({epoch, *value});
  }
  return shard;
}

Candidates::List Table::candidates_of(uint32_t index) const {
  if (is_vacant(index)) return {};
  if (chosen_.source_of(index) == CandidateStore::Source::kDrawn) return draw_.of(index);
  return Candidates::List::chosen(chosen_.servers_of(index));
}

bool Table::allows(Assignment assignment) const {
  const auto [index, value] = assignment;
  if (is_vacant(index)) return false;
  if (chosen_.source_of(index) != CandidateStore::Source::kDrawn) {
    return is_among(chosen_.servers_of(index), value.primary);
  }
  const std::span<const uint16_t> drawn = draw_.drawn_ahead(index);
  if (!drawn.empty()) return std::ranges::count(drawn, value.primary) > 0;
  return draw_.candidates.allows(draw_.shard_of(index), ServerId(value.primary));
}

bool Table::names_outsider(uint32_t index) const {
  const auto is_outsider = [&](Value value) {
    return value.primary != kNoPrimary && !allows({index, value});
  };
  if (index >= size() || chosen_.source_of(index) == CandidateStore::Source::kDrawn) return false;
  return is_outsider(in_force(index).value) ||
         (!early_.empty() && std::ranges::any_of(values_ahead(index), is_outsider));
}

// A restore asks this of every row, and nearly all have one value, which names a member.
void Table::look_for_outsider(uint32_t index) {
  if (early_.empty() && index < size()) {
    const ServerId primary(primary_in_force(index));
    bool is_member = false;
    for (const ServerId id : chosen_.servers_of(index)) is_member |= id == primary;
    if (is_member && !is_vacant(index)) return;
  }
  if (names_outsider(index)) with_outsiders_.insert(index);
}

// It stops at the first that is left, since all that matters is whether there is one.
void Table::review_outsiders() {
  with_outsiders_.erase(with_outsiders_.begin(),
                        std::find_if(with_outsiders_.begin(), with_outsiders_.end(),
                                     [this](uint32_t index) { return names_outsider(index); }));
}

bool Table::has_ended_tenure(int32_t primary) const {
  return std::ranges::any_of(
      ended_, [&](const auto& mark) { return in_force(mark.first).value.primary == primary; });
}

std::vector<bool> Table::servers_with_ended_tenures() const {
  std::vector<bool> servers(kMaxServers);
  for (const auto& [index, began] : ended_) {
    const auto primary = static_cast<uint32_t>(in_force(index).value.primary);
    if (primary < servers.size()) servers[primary] = true;
  }
  return servers;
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
  rows_visited_ += size();
  std::optional<Epoch> newest;
  const auto begin = [&](Epoch epoch) {
    if (newest != epoch && hops_.begin(epoch)) newest = epoch;
    return newest == epoch;
  };
  std::vector<std::pair<uint32_t, Row>> others;
  for (uint32_t first = 0; first < size(); first += Sweep::kRowsInBlock) {
    const Pass::Block block = pass.block_at(first);
    if (!block.rows.empty() && begin(settled_ + 1))
      hops_.add_first(rows_, block.rows, block.takers);
    copy_index_.note(block.rows);
    others.insert(others.end(), block.others.begin(), block.others.end());
  }
  std::ranges::stable_sort(others, {}, [](const auto& other) { return other.second.epoch; });
  for (const auto& [index, row] : others) {
    if (!row.is_ended && begin(row.epoch)) {
      add_hop(index, row.value);
      ended_.erase(index);
    } else if (!planted(Bug::kWaitingTenureGoesOn)) {
      ended_[index] = tenure_began(index);
    }
  }
  for (const auto [server, run] : view.runs) record({{{server, run}}});
  if (view.excusal) excuse(view);
}

bool Table::may_place_orphans(const Seal& seal) const {
  const View& view = *seal.view;
  bool has_new_orphan = false;
  for_each_early(seal.epoch - 1, [&](Epoch, uint32_t index, Value value) {
    has_new_orphan |= view.of(value.primary).is_gone && !is_vacant(index);
  });
  if (has_new_orphan) return true;

  Sweep sweep(view, chosen_, draw_);
  std::array<uint16_t, Sweep::kRowsInBlock> takers{};
  const auto is_open = [&](uint32_t row) {
    return in_force(row).epoch < seal.epoch && !is_left_alone(*this, row);
  };
  for (uint32_t first = 0; first < size(); first += Sweep::kRowsInBlock) {
    const std::span<uint32_t> rows = without_vacant(*this, sweep.concerned(rows_, nullptr, first));
    if (std::ranges::any_of(those_that_move(*this, view, sweep, rows, takers), is_open))
      return true;
  }
  return false;
}

// The rows hold all else that the seal decides.
void Table::place_orphans(const Seal& seal) {
  rows_visited_ += size();
  std::vector<bool> is_decided(size());
  for (const Assignment& change : seal.changes) is_decided[change.index] = true;
  const auto at_once = early_.find(seal.epoch);
  if (at_once != early_.end()) {
    for (const auto& [index, value] : at_once->second) is_decided[index] = true;
  }
  const auto stays = [&](uint32_t index) {
    return is_decided[index] || in_force(index).epoch >= seal.epoch || is_left_alone(*this, index);
  };
  const bool may_any_stay = !seal.changes.empty() || at_once != early_.end() || !hops_.empty() ||
                            may_leave_any_alone(*this);

  Sweep sweep(*seal.view, chosen_, draw_);
  std::array<uint16_t, Sweep::kRowsInBlock> takers{};
  for (uint32_t first = 0; first < size(); first += Sweep::kRowsInBlock) {
    std::span<uint32_t> rows = without_vacant(*this, sweep.concerned(rows_, nullptr, first));
    // A row that stays must not use up a turn of the dealer's. Without a dealer that is asked last,
    // of only those that would move: after a mass fault most rows have no primary, and get none.
    if (may_any_stay && sweep.may_deal())
      rows = {rows.begin(), std::remove_if(rows.begin(), rows.end(), stays)};
    rows = those_that_move(*this, *seal.view, sweep, rows, takers);
    if (may_any_stay && !sweep.may_deal())
      rows = keep_if(rows, takers, [&](uint32_t row, uint16_t) { return !stays(row); });
    for (size_t place = 0; place < rows.size(); ++place) {
      const uint16_t former = rows_.primaries()[rows[place]];
      const Life life = seal.view->of(former).life;
      const bool is_drained = life == Life::kDrained || life == Life::kDoubtfulDrained;
      orphans_moved_by_seals_ +=
          former != Rows::kNone && takers[place] != Rows::kNone && !is_drained;
    }
    give(seal.epoch, rows, takers);
  }
}

void Table::settle_failover(uint32_t number) {
  const Epoch epoch = failovers()[number];
  const std::span primaries = rows_.primaries();
  std::array<uint32_t, Sweep::kRowsInBlock> rows{};
  std::array<uint16_t, Sweep::kRowsInBlock> takers{};
  size_t count = 0;
  hops_.for_each(number, [&](uint32_t index, Value value) {
    const auto taker = static_cast<uint16_t>(value.primary);
    if (value.tag == 0 && taker != primaries[index]) {
      rows[count] = index;
      takers[count++] = taker;
      if (count == rows.size()) give(epoch, std::span(rows).first(std::exchange(count, 0)), takers);
      return;
    }
    // A tenure that begins with the same primary need not show in any value.
    if (taker == primaries[index]) renewals_[epoch].indexes.push_back(index);
    if (!planted(Bug::kHopKeepsToken)) rows_.set_began(index, epoch);
    rows_.set_untagged(index, false);
    set(epoch, index, value);
  });
  give(epoch, std::span(rows).first(count), takers);
}

void Table::give(Epoch epoch, std::span<const uint32_t> indexes,
                 std::span<const uint16_t> primaries) {
  moves_.add(epoch, indexes, rows_);
  rows_.give(epoch, indexes, primaries);
  copy_index_.note(indexes);
}

}  // namespace tenure::ownership
