#include "ownership/ledger.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"
#include "consensus/checkpoint.h"

namespace tenure::ownership {
namespace {

constexpr size_t kEarlierTables = 3;
// Late requests are about recent epochs. Older tables are worth their RAM only until a checkpoint.
constexpr uint64_t kRecentEpochs = 32;
// Fresh memory for old moves would be a good part of a takeover. So many stay in the cache.
constexpr uint32_t kMovesWorthForgetting = 1024;

// Work is counted in the bytes of a seal that would take as long to apply.
constexpr uint64_t kBytesPerDerivedMove = 24;
constexpr uint64_t kBytesPerRowSwept = 1;
constexpr uint64_t kBytesPerRowCopied = 2;

uint64_t effort_to_copy(const Table& table) {
  return table.size() * kBytesPerRowCopied / kBytesPerValue + table.chosen().size() +
         table.homes().size() + table.early_count() + table.refused().count_from(table.settled());
}

// Returns the work, or nothing if the bytes make no sense.
std::optional<uint64_t> apply_to(Table& table, ByteView bytes) {
  const std::optional<Change> change = table.parse(bytes);
  if (!change) return std::nullopt;
  const uint64_t moves_before = table.move_count();
  table.apply(*change);
  const uint64_t moves = table.move_count() - moves_before;
  const auto* seal = std::get_if<Seal>(&*change);
  const uint64_t named = seal ? std::min(moves, seal->changes.size()) : 0;
  return std::max(bytes.size(), named * kBytesPerValue) + (moves - named) * kBytesPerDerivedMove +
         table.take_rows_visited() * kBytesPerRowSwept;
}

// Whatever came before it. A value that was proposed at once may have lost to an earlier one.
std::vector<Early> values_decided_by(const Change& change) {
  if (const auto* seal = std::get_if<Seal>(&change); seal && !seal->changes.empty()) {
    return {{seal->epoch, seal->changes}};
  }
  const auto* failovers = std::get_if<Failovers>(&change);
  return failovers ? failovers->moves : std::vector<Early>();
}

}  // namespace

const Table* Ledger::find(Epoch epoch) {
  if (table_.knows(epoch)) return &table_;
  const auto found =
      std::ranges::find_if(earlier_, [&](const Table& table) { return table.knows(epoch); });
  if (found == earlier_.end()) return nullptr;
  earlier_.splice(earlier_.begin(), earlier_, found);
  return &*found;
}

const Table* Ledger::find_early(Epoch epoch) const {
  const auto found = std::ranges::find_if(earlier_, [&](const Table& table) {
    return std::ranges::binary_search(table.early_epochs(), epoch);
  });
  return found == earlier_.end() ? nullptr : &*found;
}

bool Ledger::recall(ByteView entries, ByteView beyond, size_t slice,
                    const std::function<bool()>& is_time_up) {
  std::optional<Recall> begun = std::exchange(recall_, std::nullopt);
  if (entries.empty()) return true;
  const uint64_t segment = consensus::checksum_in(entries);
  const size_t size = entries.size();
  uint64_t work = 0;
  if (!begun || begun->segment != segment || begun->bytes_done > size) {
    begun = {segment, unrestored()};
    const auto checkpoint = consensus::parse_checkpoint(consensus::pop_entry(entries));
    if (!checkpoint || !begun->table.restore(checkpoint->state)) return true;
    work = size - entries.size();
    effort_ += effort_to_copy(begun->table);
  } else {
    entries.remove_prefix(begun->bytes_done);
  }
  Table& table = begun->table;
  while (!entries.empty()) {
    if (work >= slice || (work > 0 && is_time_up && is_time_up())) {
      recall_ = {segment, std::move(table), size - entries.size()};
      return false;
    }
    const consensus::Entry entry = consensus::pop_entry(entries);
    if (entry.kind == consensus::EntryKind::kMembers) continue;
    if (entry.kind != consensus::EntryKind::kChange) break;
    const std::optional<uint64_t> more = apply_to(table, entry.payload);
    if (!more) break;
    work += consensus::kEntryHeaderBytes + *more;
    effort_ += *more / kBytesPerValue;
  }
  while (!beyond.empty()) {
    const consensus::Entry entry = consensus::pop_entry(beyond);
    if (entry.kind != consensus::EntryKind::kChange) continue;
    if (const auto change = table.parse(entry.payload))
      table.apply(Change(values_decided_by(*change)));
  }
  if (planted(Bug::kGapIsUnchanged) && table.settled() < table_.settled()) {
    table.apply(Change(Seal{table.settled() + 1}));
  }
  keep(std::move(table));
  return true;
}

void Ledger::drop_old_tables() {
  earlier_.remove_if(
      [&](const Table& old) { return old.settled() + kRecentEpochs < table_.settled(); });
}

// To unpack a large table again would hold up the thread for longer than a failover does. The table
// stays, and knows the epochs of as many segments as earlier tables would have.
bool Ledger::go_on_from(ByteView state) {
  // Answers about a segment of an earlier format go by the table of that very segment.
  if (table_.start() != Table::Start::kCheckpoint || !table_.is_decision()) return restore(state);
  drop_old_tables();
  segment_ends_.push_back(table_.settled());
  while (segment_ends_.size() > kEarlierTables ||
         segment_ends_.front() + kRecentEpochs < table_.settled()) {
    table_.forget_moves_through(segment_ends_.front());
    segment_ends_.pop_front();
  }
  table_.note_checkpoint();
  work_in_bytes_ = 0;
  return true;
}

bool Ledger::restore(ByteView state) {
  drop_old_tables();
  segment_ends_.clear();
  if (table_.knows(table_.settled())) keep(std::exchange(table_, unrestored()));
  const bool made_sense = table_.restore(state);
  effort_ += effort_to_copy(table_);
  work_in_bytes_ = 0;
  return made_sense;
}

bool Ledger::apply(ByteView change) {
  const size_t before = table_.early_count();
  const std::optional<uint64_t> work = apply_to(table_, change);
  if (!work) return false;
  if (table_.move_count() >= kMovesWorthForgetting && table_.settled() + kRecentEpochs < expected_)
    table_.forget_moves();
  work_in_bytes_ += *work;
  effort_ += std::max(*work / kBytesPerValue, before - std::min(before, table_.early_count()));
  return true;
}

// If the hole has taken every checkpoint, nothing has restored the table. Without rows it would
// refuse every change that names a shard.
void Ledger::apply_after_hole(ByteView change) {
  if (table_.size() == 0) table_ = table_.blank();
  table_.apply_after_hole(change);
  work_in_bytes_ += table_.take_rows_visited() * kBytesPerRowSwept;
}

Bytes Ledger::snapshot() const {
  effort_ += effort_to_copy(table_);
  return table_.snapshot();
}

void Ledger::write_off() {
  write_off_ ? write_off_(table_, horizon_()) : table_.write_off(horizon_(), false);
}

void Ledger::keep(Table table) {
  if (!table.knows(table.settled()) && table.early_epochs().empty()) return;
  if (earlier_.size() == kEarlierTables) earlier_.pop_back();
  table.shrink();
  earlier_.push_front(std::move(table));
  TENURE_CHECK(earlier_.size() <= kEarlierTables);
}

}  // namespace tenure::ownership
