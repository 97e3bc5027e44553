#include "ownership/excerpt.h"

#include <algorithm>
#include <bitset>

#include "base/overloaded.h"
#include "consensus/checkpoint.h"

namespace tenure::ownership {

// Makes a group's history into that of a group with only the wanted shards. A Table then replays
// that, so what a record means is still said in one place.
class Excerpt::Sieve {
 public:
  explicit Sieve(std::span<const uint32_t> indexes) : wanted_(indexes.begin(), indexes.end()) {
    std::ranges::sort(wanted_);
    wanted_.erase(std::unique(wanted_.begin(), wanted_.end()), wanted_.end());
    for (const uint32_t index : wanted_) may_be_wanted_.set(index % may_be_wanted_.size());
  }

  uint32_t shards() const { return wanted_.size(); }
  uint32_t place_of(uint32_t index) const {
    return std::ranges::lower_bound(wanted_, index) - wanted_.begin();
  }

  std::optional<Snapshot> sift(ByteView bytes) const {
    Snapshot snapshot{.values = std::vector<Value>(shards())};
    if (bytes.empty()) return snapshot;
    Reader in(bytes);
    get(in, snapshot.settled);
    get(in, snapshot.is_decision);
    get_some(in, wanted_, std::span(snapshot.values));
    get(in, snapshot.earlies);
    get(in, snapshot.last_loss);
    if (!in.rest().empty()) get(in, snapshot.failovers);
    sift(snapshot.earlies);
    sift(snapshot.failovers.moves);
    return in.ok() ? std::optional(std::move(snapshot)) : std::nullopt;
  }

  void sift(Change& change) const {
    std::visit(Overloaded{[&](Seal& seal) {
                            sift(seal.changes);
                            seal.untagged.clear();
                          },
                          [&](std::vector<NewSet>& sets) { sets.clear(); },
                          [&](std::vector<Early>& earlies) { sift(earlies); },
                          [&](Failovers& failovers) { sift(failovers.moves); },
                          [&](Refusals& refusals) { refusals.proposals.clear(); },
                          [](EndedDoubts& ended) { ended.indexes.clear(); },
                          [](NewLists& lists) { lists.lists = {}; },
                          [](Retirement& retirement) { retirement.servers.clear(); },
                          [](OldMapRecord&) {}, [](Roster&) {}, [](Eviction) {},
                          [&](Growth& growth) { growth.shards = shards(); }},
               change);
  }

 private:
  void sift(std::vector<Early>& earlies) const {
    for (Early& early : earlies) sift(early.values);
  }

  void sift(std::vector<Assignment>& assignments) const {
    std::erase_if(assignments, [&](const Assignment& assignment) {
      return !may_be_wanted_[assignment.index % may_be_wanted_.size()] ||
             !std::ranges::binary_search(wanted_, assignment.index);
    });
    for (Assignment& assignment : assignments) assignment.index = place_of(assignment.index);
  }

  std::vector<uint32_t> wanted_;
  std::bitset<4096> may_be_wanted_;
};

Excerpt::Excerpt(Epoch epoch, std::vector<uint32_t> indexes)
    : epoch_(epoch),
      indexes_(std::move(indexes)),
      sieve_(std::make_unique<Sieve>(indexes_)),
      table_(sieve_->shards()) {}

Excerpt::~Excerpt() = default;

bool Excerpt::read(ByteView entries, size_t slice) {
  const size_t size = entries.size();
  if (size <= bytes_done_) return true;
  const size_t begun_at = bytes_done_;
  entries.remove_prefix(begun_at);
  if (begun_at == 0 && !restore(entries)) return true;
  bytes_done_ = size - entries.size();

  while (table_.settled() < epoch_ && !entries.empty()) {
    if (bytes_done_ - begun_at >= slice) return false;
    const consensus::Entry entry = consensus::pop_entry(entries);
    bytes_done_ += entry.size();
    if (entry.kind == consensus::EntryKind::kMembers) continue;
    auto change = decode<Change>(entry.payload);
    if (entry.kind != consensus::EntryKind::kChange || !change) break;
    sieve_->sift(*change);
    if (!table_.can_follow(*change)) break;
    table_.apply(*change);
  }
  return true;
}

bool Excerpt::restore(ByteView& entries) {
  const auto checkpoint = consensus::parse_checkpoint(consensus::pop_entry(entries));
  auto snapshot = checkpoint ? sieve_->sift(checkpoint->state) : std::nullopt;
  return snapshot && table_.restore(*std::move(snapshot));
}

std::optional<std::vector<Value>> Excerpt::values() const {
  if (bytes_done_ == 0 || !table_.knows(epoch_)) return std::nullopt;
  std::vector<Value> values;
  values.reserve(indexes_.size());
  for (const uint32_t index : indexes_)
    values.push_back(table_.value_in(epoch_, sieve_->place_of(index)));
  return values;
}

}  // namespace tenure::ownership
