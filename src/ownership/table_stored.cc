// A table as the state of a checkpoint.

#include <algorithm>

#include "base/planted.h"
#include "ownership/packed.h"
#include "ownership/table.h"

namespace tenure::ownership {
namespace {

std::optional<Rows> old_rows(const Snapshot& snapshot) {
  Rows rows;
  rows.grow(snapshot.old_values.size());
  for (uint32_t index = 0; index < rows.size(); ++index) {
    if (!Rows::can_hold(snapshot.old_values[index])) return std::nullopt;
    rows.put(index, snapshot.old_values[index]);
    if (index < snapshot.old_tenures_began.size())
      rows.set_began(index, snapshot.old_tenures_began[index]);
  }
  for (const uint32_t index : snapshot.old_untagged) {
    if (index >= rows.size()) return std::nullopt;
    rows.set_untagged(index, true);
  }
  return rows;
}

// A tenure that is over can repeat no request, so a checkpoint needs no tokens.
enum class StoredAuthor : uint8_t { kOther, kPresentTenure, kOperator, kReset };

Bytes stored_authors(const Table& table) {
  const uint32_t rows = std::min(table.size(), table.chosen().size());
  Bytes bytes;
  if (rows == 0) return bytes;
  put_packed(bytes, rows, [&](uint32_t index) {
    const Author author = table.chosen().author_of(index);
    if (author == Author()) return StoredAuthor::kOther;
    if (author == Author::an_operator()) return StoredAuthor::kOperator;
    if (author == Author::a_reset()) return StoredAuthor::kReset;
    return author == table.present_tenure(index) ? StoredAuthor::kPresentTenure
                                                 : StoredAuthor::kOther;
  });
  return bytes;
}

// The table must have all its tenures. A checkpoint before format 5 has no bytes here.
bool restore_authors(ByteView bytes, const Table& table, CandidateStore& chosen) {
  if (bytes.empty()) return true;
  Reader in(bytes);
  get_packed(in, std::min(table.size(), chosen.size()), [&](uint32_t index, uint32_t number) {
    const auto stored = static_cast<StoredAuthor>(number);
    if (stored == StoredAuthor::kOther) return;
    if (stored > StoredAuthor::kReset || !chosen.has_set(index)) return in.fail();
    if (stored == StoredAuthor::kReset) return chosen.note_author(index, Author::a_reset());
    chosen.note_author(index, stored == StoredAuthor::kOperator ? Author::an_operator()
                                                                : table.present_tenure(index));
  });
  return in.ok() && in.rest().empty();
}

// A checkpoint before format 6 does not say when numbers were used again, so it may have been last.
bool restore_first_maps(const Snapshot& snapshot, uint32_t rows, Registry& registry) {
  if (snapshot.first_maps) return registry.restore_first_maps(*snapshot.first_maps);
  for (uint32_t index = 0; registry.created() > 0 && index < rows; ++index)
    registry.note_reuse(index, snapshot.roster.map_version);
  return true;
}

}  // namespace

Table Table::unrestored(uint32_t first_shards, GroupDraw draw) {
  Table table(0, std::move(draw));
  table.first_shards_ = first_shards;
  return table;
}

Bytes Table::snapshot() const {
  Snapshot snapshot{settled_, is_decision_, {}, {}, last_loss_};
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
  snapshot.rows = rows_;
  snapshot.interims = interims_.stored();
  snapshot.daemon_runs = daemon_runs_;
  snapshot.has_first_process = has_first_process_;
  if (!planted(Bug::kForgetSets)) {
    snapshot.chosen = chosen_;
    snapshot.authors = stored_authors(*this);
  }
  if (!planted(Bug::kForgetResigners)) snapshot.resignations = resigners_.stored(chosen_);
  snapshot.homes = planted(Bug::kForgetHomes) ? Homes() : homes_;
  snapshot.operator_changes = operator_changes_.stored();
  snapshot.drained_copies = drained_copies_.stored();
  snapshot.unannounced = unannounced_;
  snapshot.registry = registry_.stored();
  snapshot.first_maps = registry_.stored_first_maps();
  snapshot.doubt_ended = doubt_ended_;
  snapshot.withholds_all = withholds_all_;
  snapshot.old_map_version = old_map_version_;
  snapshot.roster = roster_;
  snapshot.refusals = refused_.from(settled_);
  snapshot.set_news = set_news_.stored(settled_ + 1, size());
  if (additions_.contains(settled_ + 1)) snapshot.first_added = additions_in(settled_ + 1).first;
  return encode(snapshot);
}

// A checkpoint names the shards whose tenures have ended, and not those tenures.
void Table::note_checkpoint() {
  for (auto& [index, began] : ended_) began = tenure_began(index);
  copy_index_ = {};
}

bool Table::restore(ByteView bytes) {
  // Bytes that end before this field leave it as it is.
  const std::vector<uint32_t> absent{UINT32_MAX};
  Snapshot snapshot{.old_overruled = absent};
  Reader in(bytes);
  get(in, snapshot);
  if (!in.ok() || !in.rest().empty()) {
    *this = blank();
    return bytes.empty();
  }
  const bool is_old = snapshot.old_overruled == absent;
  if (!restore(std::move(snapshot))) return false;
  if (is_old) start_ = Start::kCheckpointBeforeFormat4;
  return true;
}

bool Table::restore(Snapshot snapshot) {
  *this = unrestored(first_shards_, draw_);
  start_ = Start::kCheckpoint;
  restored_at_ = settled_ = snapshot.settled;
  is_decision_ = snapshot.is_decision;
  if (!snapshot.rows) snapshot.rows = old_rows(snapshot);
  if (snapshot.rows) rows_ = std::move(*snapshot.rows);
  last_loss_ = snapshot.last_loss;
  std::optional<Registry> registry = Registry::restored(snapshot.registry, size(), settled_);
  if (registry && !restore_first_maps(snapshot, size(), *registry)) registry.reset();
  if (!snapshot.rows || !registry || size() < uint64_t{first_shards_} + snapshot.unannounced ||
      !fits(snapshot.earlies) || !fits(snapshot.failovers) || !are_shards(snapshot.ended) ||
      !snapshot.roster.is_sound() || !set_news_.restore(settled_ + 1, snapshot.set_news)) {
    *this = blank();
    return false;
  }
  unannounced_ = snapshot.unannounced;
  registry_ = *std::move(registry);
  chosen_ = std::move(snapshot.chosen);
  roster_ = std::move(snapshot.roster);
  const std::vector<CandidateStore::OldSize> old_sizes = chosen_.take_old_sizes();
  if (snapshot.homes) {
    homes_ = *std::move(snapshot.homes);
  } else {
    restore_old_homes(old_sizes);
  }
  for (uint32_t index = 0; index < snapshot.old_sets.size(); ++index) {
    const auto& [version, servers] = snapshot.old_sets[index];
    if (version == 0) continue;
    follow_old_sets({{{index, servers}}});
    chosen_.put_set(index, version, servers);
  }
  doubt_ended_ = std::move(snapshot.doubt_ended);
  withholds_all_ = snapshot.withholds_all;
  interims_ = Interims(snapshot.interims);
  daemon_runs_ = std::move(snapshot.daemon_runs);
  decide_early(snapshot.earlies);
  fail_over(snapshot.failovers);
  if (!restore_authors(snapshot.authors, *this, chosen_)) {
    *this = blank();
    return false;
  }
  resigners_.restore(snapshot.resignations, chosen_);
  for (const OperatorChanges::Change& change : snapshot.operator_changes)
    operator_changes_.add(change);
  drained_copies_.restore(std::move(snapshot.drained_copies));
  has_first_process_ = std::move(snapshot.has_first_process);
  has_first_process_.resize(incarnations_.size());
  for (const uint32_t index : snapshot.ended) ended_[index] = tenure_began(index);
  for (uint32_t index = 0; index < chosen_.size(); ++index) {
    if (chosen_.source_of(index) != CandidateStore::Source::kDrawn) look_for_outsider(index);
  }
  old_map_version_ = snapshot.old_map_version;
  before_hole_.reset();
  chosen_.follow_map(roster_.map_version);
  refused_.add(snapshot.refusals);
  if (snapshot.old_has_set_news) set_news_.add_all(settled_ + 1, size());
  if (snapshot.first_added)
    additions_[settled_ + 1] = {std::min(*snapshot.first_added, announced()), announced()};
  return true;
}

}  // namespace tenure::ownership
