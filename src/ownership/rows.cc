#include "ownership/rows.h"

#include <numeric>

#include "base/check.h"
#include "ownership/packed.h"

namespace tenure::ownership {

void Rows::grow(uint32_t size) {
  TENURE_CHECK(size >= this->size());
  held_[0] += size - this->size();
  primaries_.resize(size, kNone);
  tags_.resize(size);
  began_.resize(size);
  if (!began_high_.empty()) began_high_.resize(size);
  untagged_.resize(words_for(size));
}

void Rows::give(Epoch epoch, std::span<const uint32_t> indexes,
                std::span<const uint16_t> primaries) {
  std::span held(held_);
  const std::span old_primaries(primaries_);
  const std::span tags(tags_);
  const std::span began(began_);
  const std::span untagged(untagged_);
  uint32_t any_untagged = 0;
  for (size_t place = 0; place < indexes.size(); ++place) {
    const uint32_t index = indexes[place];
    const auto slot = static_cast<uint16_t>(primaries[place] + 1);
    if (slot >= held.size()) [[unlikely]] {
      held_.resize(slot + 1);
      held = held_;
    }
    ++held[slot];
    --held[static_cast<uint16_t>(std::exchange(old_primaries[index], primaries[place]) + 1)];
    tags[index] = 0;
    began[index] = static_cast<uint32_t>(epoch.value);
    any_untagged |= untagged[index / kFlagsInWord];
  }
  if (any_untagged == 0 && epoch.value >> 32 == 0 && began_high_.empty()) return;
  for (const uint32_t index : indexes) {
    set_untagged(index, false);
    set_began(index, epoch);
  }
}

void Rows::renew(std::span<const ServerId> servers, Epoch epoch, std::vector<uint32_t> spared) {
  for (const uint32_t index : spared) set_began(index, began(index));
  spared_ = std::move(spared);
  for (const ServerId server : servers) {
    if (server.value >= renewed_.size()) renewed_.resize(server.value + 1);
    renewed_[server.value] = epoch;
  }
}

// Neighbours are counted in separate lanes, or a run of one primary would wait for each increment.
bool Rows::count_held() {
  constexpr size_t kLanes = 4;
  std::vector<std::array<uint32_t, kLanes>> counts(1);
  size_t slots = counts.size();
  const std::span<const uint16_t> column = primaries_;
#pragma GCC unroll 4
  for (size_t index = 0; index < column.size(); ++index) {
    const auto slot = static_cast<uint16_t>(column[index] + 1);
    if (slot >= slots) [[unlikely]] {
      if (slot > kMaxServers) return false;
      counts.resize(slots = slot + 1);
    }
    ++counts[slot][index % kLanes];
  }
  held_.clear();
  for (const auto& lanes : counts) held_.push_back(std::reduce(lanes.begin(), lanes.end()));
  return true;
}

}  // namespace tenure::ownership

namespace tenure {

using ownership::get_column;
using ownership::put_column;
using ownership::Rows;

void Codec<Rows>::put(Bytes& out, const Rows& rows) {
  if (!rows.renewed_.empty()) {
    Rows plain = rows;
    plain.renewed_.clear();
    for (uint32_t index = 0; index < rows.size(); ++index)
      plain.set_began(index, rows.began(index));
    return put(out, plain);
  }
  put_varint(out, rows.size());
  // One more than each, so that a row without a primary does not widen its block.
  ownership::put_packed(out, rows.size(), [column = rows.primaries()](size_t index) {
    return static_cast<uint16_t>(column[index] + 1);
  });
  put_column(out, rows.tags_);
  put_column(out, rows.untagged_);
  put_column(out, rows.began_);
  tenure::put(out, !rows.began_high_.empty());
  put_column(out, rows.began_high_);
}

void Codec<Rows>::get(Reader& in, Rows& rows) {
  const size_t size = ownership::get_packed_count(in);
  rows.primaries_ = get_column<uint16_t>(in, size, Rows::kNone);
  if (!rows.count_held()) in.fail();
  rows.tags_ = get_column<uint32_t>(in, size);
  rows.untagged_ = get_column<uint32_t>(in, Rows::words_for(size));
  rows.began_ = get_column<uint32_t>(in, size);
  bool has_high = false;
  tenure::get(in, has_high);
  rows.began_high_ = get_column<uint32_t>(in, has_high ? size : 0);
}

}  // namespace tenure
