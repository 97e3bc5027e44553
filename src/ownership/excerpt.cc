#include "ownership/excerpt.h"

#include "consensus/checkpoint.h"

namespace tenure::ownership {

Excerpt::Excerpt(Table blank, Epoch epoch, std::vector<uint32_t> indexes)
    : epoch_(epoch), indexes_(std::move(indexes)), table_(std::move(blank)) {
  for (const uint32_t index : indexes_) may_be_wanted_.set(index % may_be_wanted_.size());
}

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
    sift(*change);
    if (!table_.can_follow(*change)) break;
    table_.apply(*change);
  }
  return true;
}

bool Excerpt::restore(ByteView& entries) {
  const auto checkpoint = consensus::parse_checkpoint(consensus::pop_entry(entries));
  return checkpoint && table_.restore(checkpoint->state);
}

void Excerpt::sift(Change& change) const {
  if (auto* seal = std::get_if<Seal>(&change)) sift(seal->changes);
  if (auto* earlies = std::get_if<std::vector<Early>>(&change)) {
    for (Early& early : *earlies) sift(early.values);
  }
}

void Excerpt::sift(std::vector<Assignment>& assignments) const {
  std::erase_if(assignments, [&](const Assignment& assignment) {
    return !may_be_wanted_[assignment.index % may_be_wanted_.size()];
  });
}

std::optional<std::vector<Value>> Excerpt::values() const {
  if (bytes_done_ == 0 || !table_.knows(epoch_)) return std::nullopt;
  std::vector<Value> values;
  values.reserve(indexes_.size());
  for (const uint32_t index : indexes_) values.push_back(table_.value_in(epoch_, index));
  return values;
}

}  // namespace tenure::ownership
