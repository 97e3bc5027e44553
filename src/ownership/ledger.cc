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

bool Ledger::recall(ByteView entries, ByteView beyond, size_t slice) {
  std::optional<Recall> begun = std::exchange(recall_, std::nullopt);
  if (entries.empty()) return true;
  const uint64_t segment = consensus::checksum_in(entries);
  const size_t size = entries.size();
  if (!begun || begun->segment != segment || begun->bytes_done > size) {
    begun = {segment, table_.blank()};
    const auto checkpoint = consensus::parse_checkpoint(consensus::pop_entry(entries));
    if (!checkpoint || !begun->table.restore(checkpoint->state)) return true;
  } else {
    entries.remove_prefix(begun->bytes_done);
  }
  Table& table = begun->table;
  while (!entries.empty()) {
    if (const size_t done = size - entries.size(); done - begun->bytes_done >= slice) {
      recall_ = {segment, std::move(table), done};
      return false;
    }
    const consensus::Entry entry = consensus::pop_entry(entries);
    if (entry.kind == consensus::EntryKind::kMembers) continue;
    if (entry.kind != consensus::EntryKind::kChange || !table.apply(entry.payload)) break;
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

bool Ledger::restore(ByteView state) {
  earlier_.remove_if(
      [&](const Table& old) { return old.settled() + kRecentEpochs < table_.settled(); });
  if (table_.knows(table_.settled())) keep(std::exchange(table_, table_.blank()));
  effort_ += state.size() / kBytesPerValue;
  return table_.restore(state);
}

bool Ledger::apply(ByteView change) {
  const size_t before = table_.early_count();
  const bool made_sense = table_.apply(change);
  effort_ += before - std::min(before, table_.early_count());
  return made_sense;
}

Bytes Ledger::snapshot() const {
  Bytes state = table_.snapshot();
  effort_ += state.size() / kBytesPerValue;
  return state;
}

void Ledger::write_off() {
  write_off_ ? write_off_(table_, horizon_()) : table_.write_off(horizon_(), false);
}

void Ledger::keep(Table table) {
  if (!table.knows(table.settled()) && table.early_epochs().empty()) return;
  if (earlier_.size() == kEarlierTables) earlier_.pop_back();
  earlier_.push_front(std::move(table));
  TENURE_CHECK(earlier_.size() <= kEarlierTables);
}

}  // namespace tenure::ownership
