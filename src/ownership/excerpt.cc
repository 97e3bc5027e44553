#include "ownership/excerpt.h"

#include <algorithm>
#include <bitset>

#include "base/overloaded.h"
#include "consensus/checkpoint.h"

namespace tenure::ownership {
namespace {

// Makes a group's history into that of a group with only the wanted shards. A Table then replays
// that, so what a record means is still said in one place.
class Sieve {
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
                          [](MapVersion&) {}, [&](Growth& growth) { growth.shards = shards(); }},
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

}  // namespace

std::optional<std::vector<Value>> excerpt(ByteView entries, Epoch epoch,
                                          std::span<const uint32_t> indexes) {
  if (entries.empty()) return std::nullopt;
  const Sieve sieve(indexes);
  const auto checkpoint = consensus::parse_checkpoint(consensus::pop_entry(entries));
  auto snapshot = checkpoint ? sieve.sift(checkpoint->state) : std::nullopt;
  Table table(sieve.shards());
  if (!snapshot || !table.restore(*std::move(snapshot))) return std::nullopt;

  while (table.settled() < epoch && !entries.empty()) {
    const consensus::Entry entry = consensus::pop_entry(entries);
    if (entry.kind == consensus::EntryKind::kMembers) continue;
    auto change = decode<Change>(entry.payload);
    if (entry.kind != consensus::EntryKind::kChange || !change) break;
    sieve.sift(*change);
    if (!table.can_follow(*change)) break;
    table.apply(*change);
  }
  if (!table.knows(epoch)) return std::nullopt;

  std::vector<Value> values;
  values.reserve(indexes.size());
  for (const uint32_t index : indexes)
    values.push_back(table.value_in(epoch, sieve.place_of(index)));
  return values;
}

}  // namespace tenure::ownership
