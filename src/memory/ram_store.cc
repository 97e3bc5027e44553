#include "memory/ram_store.h"

#include <algorithm>

#include "base/check.h"

namespace tenure::memory {
namespace {

auto bytes_within(const std::set<std::pair<Space, uint64_t>>& bytes, Address at, uint64_t length) {
  return std::pair(bytes.lower_bound({at.space, at.offset}),
                   bytes.lower_bound({at.space, at.offset + length}));
}

}  // namespace

std::optional<Key> RamStore::highest_key(Space space) const {
  const auto found = spaces_.find(space);
  if (found == spaces_.end()) return std::nullopt;
  return found->second.highest_key;
}

ByteView RamStore::view(Space space, Region region) const {
  const auto found = spaces_.find(space);
  if (found == spaces_.end()) return {};
  return found->second.regions.at(static_cast<size_t>(region));
}

std::vector<Space> RamStore::list_spaces() const {
  std::vector<Space> list;
  for (const auto& [space, contents] : spaces_) list.push_back(space);
  return list;
}

Access RamStore::read(Address from, std::span<char> into) {
  if (from.region == Region::kLog) {
    if (health_ == Access::kBusy) return Access::kBusy;
    const auto [first, last] = bytes_within(bad_bytes_, from, into.size());
    if (unreadable_ || first != last) return Access::kUnreadable;
  }
  const size_t copied = view(from.space, from.region).copy(into.data(), into.size(), from.offset);
  TENURE_CHECK(copied == into.size());
  return Access::kDone;
}

Access RamStore::write(Address to, ByteView piece) {
  if (health_ != Access::kDone) return health_;
  if (to.offset + piece.size() > kMaxRegionBytes) return Access::kFailed;
  Bytes& region = bytes_of(to);
  note({.at = to,
        .before = region.substr(std::min<uint64_t>(to.offset, region.size()), piece.size()),
        .size_before = region.size()});
  overwrite(region, to.offset, piece);
  if (to.region == Region::kLog) {
    for (auto* bytes : {&bad_bytes_, &lost_bytes_}) {
      const auto [first, last] = bytes_within(*bytes, to, piece.size());
      bytes->erase(first, last);
    }
  }
  return Access::kDone;
}

Access RamStore::raise_key(Space space, Key key) {
  if (health_ != Access::kDone) return health_;
  note({.at = {.space = space}, .key_before = std::exchange(spaces_[space].highest_key, key)});
  return Access::kDone;
}

void RamStore::finish_sync() {
  while (!failing() && sync_wanted()) unsynced_.pop_front();
}

bool RamStore::is_synced(Space space) const {
  return std::ranges::none_of(unsynced_, [&](const Change& change) {
    return change.at.space == space && !change.key_before;
  });
}

void RamStore::cut_power(Random& random) {
  // The newest changes vanish whole. Of those before them, any may have missed the disk, unless the
  // store vouches for its files: then they hold its changes in order, as a journal does.
  for (uint64_t vanishing = random.below(unsynced_.size() + 1); !unsynced_.empty();
       unsynced_.pop_back()) {
    const Change& change = unsynced_.back();
    const bool vanishes = vanishing > 0;
    if (vanishes) --vanishing;
    if (change.key_before) {
      if (vanishes) spaces_[change.at.space].highest_key = *change.key_before;
      continue;
    }
    if (!vanishes && (durability_ == Durability::kDisk || random.chance(0.75))) continue;
    Bytes& region = bytes_of(change.at);
    if (!change.before.empty()) overwrite(region, change.at.offset, change.before);
    if (vanishes) region.resize(change.size_before);
  }
}

void RamStore::flip(Address at) { bytes_of(at).at(at.offset) ^= 1; }

void RamStore::lose(Space space, uint64_t offset) {
  flip({space, Region::kLog, offset});
  lost_bytes_.emplace(space, offset);
  ++inventory_;
}

std::optional<Loss> RamStore::next_loss(Space space, uint64_t from) const {
  if (in_doubt_) return std::nullopt;
  const auto [first, last] = bytes_within(lost_bytes_, {space, Region::kLog, from}, kMaxLogBytes);
  return first == last ? Loss{} : Loss{first->second, first->second + 1};
}

Bytes& RamStore::bytes_of(Address at) {
  return spaces_[at.space].regions.at(static_cast<size_t>(at.region));
}

void RamStore::note(Change change) {
  unsynced_.push_back(std::move(change));
  ++written_;
  if (durability_ == Durability::kMemory && unsynced_.size() > kMaxUnsyncedChanges) {
    unsynced_.pop_front();
  }
}

}  // namespace tenure::memory
