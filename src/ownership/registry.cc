#include "ownership/registry.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/planted.h"
#include "base/random.h"
#include "ownership/packed.h"

namespace tenure::ownership {
namespace {

// With a million requests in the filter, one new request in 500 passes for one of them.
constexpr uint32_t kFilterWords = 1 << 18;

// The word and the bit of each of a request's marks. They are a part of the format.
std::array<std::pair<uint32_t, uint64_t>, 4> marks_of(RequestId request) {
  std::array<std::pair<uint32_t, uint64_t>, 4> marks;
  uint64_t hash = request.value;
  for (auto& mark : marks) {
    hash = mix(hash + 1);
    mark = {hash / 64 % kFilterWords, uint64_t{1} << hash % 64};
  }
  return marks;
}

template <typename T>
void put_by_index(Bytes& out, const absl::btree_map<uint32_t, T>& items) {
  put_varint(out, items.size());
  uint32_t last = 0;
  for (const auto& [index, item] : items) {
    put_varint(out, index - std::exchange(last, index));
    tenure::put(out, item);
  }
}

template <typename T>
void get_by_index(Reader& in, uint32_t rows, absl::btree_map<uint32_t, T>& items) {
  uint32_t index = 0;
  for (uint64_t left = in.varint(); left > 0 && in.ok(); --left) {
    const uint64_t gap = in.varint();
    if (gap >= rows - index) return in.fail();
    tenure::get(in, items.try_emplace(items.end(), index += gap)->second);
  }
}

}  // namespace

std::optional<uint32_t> Registry::first_vacant_from(uint32_t index) const {
  for (; vacancies_ > 0 && index / kBits < vacant_.size(); index += kBits - index % kBits) {
    const uint32_t rest = vacant_[index / kBits] >> index % kBits;
    if (rest != 0) return index + std::countr_zero(rest);
  }
  return std::nullopt;
}

Registry::Origin Registry::origin_of(uint32_t index) const {
  const auto found = origins_.find(index);
  return found == origins_.end() ? Origin() : found->second;
}

uint64_t Registry::first_map_of(uint32_t index) const {
  const auto found = origins_.find(index);
  return found == origins_.end() ? 0 : std::max(found->second.first_map, oldest_first_map());
}

std::optional<Registry::Outcome> Registry::outcome_of(RequestId request) const {
  if (!by_request_) {
    by_request_.emplace().reserve(origins_.size() + past_.size());
    for (const Outcome& outcome : past_) add_to_index(outcome);
    for (const auto& [index, origin] : origins_) add_to_index({origin.request, index, origin.born});
  }
  const auto found = by_request_->find(request.value);
  return found == by_request_->end() ? std::nullopt : std::optional(found->second);
}

bool Registry::may_have_forgotten(RequestId request, Epoch not_before) const {
  if (not_before >= first_remembered()) return false;
  return std::ranges::all_of(marks_of(request), [&](const auto& mark) {
    const auto word = forgotten_.find(mark.first);
    return word != forgotten_.end() && (word->second & mark.second) != 0;
  });
}

bool Registry::remembers_death(uint32_t index, Epoch born) const {
  return std::ranges::any_of(past_, [&](const Outcome& past) {
    const bool was_refused = past.request != RequestId() && past.born == Epoch();
    return past.index == index && past.born == born && !was_refused;
  });
}

Epoch Registry::barred_through(uint32_t index) const {
  const auto found = bars_.find(index);
  return found == bars_.end() ? Epoch() : found->second;
}

void Registry::set_vacant(uint32_t index, bool is) {
  if (is == is_vacant(index)) return;
  if (index / kBits >= vacant_.size()) vacant_.resize(index / kBits + 1);
  vacant_[index / kBits] ^= 1U << index % kBits;
  is ? ++vacancies_ : --vacancies_;
}

void Registry::note_birth(uint32_t index, Origin origin) {
  set_vacant(index, false);
  origins_[index] = origin;
  last_birth_ = std::max(last_birth_, origin.born);
  add_to_index({origin.request, index, origin.born});
}

void Registry::raise_first_map(uint32_t index, uint64_t version) {
  const auto found = origins_.find(index);
  if (found == origins_.end()) return;
  found->second.first_map = std::max(found->second.first_map, version);
  newest_first_map_ = std::max(newest_first_map_, version);
}

size_t Registry::follow_map(uint64_t followed, uint64_t next) {
  // note_reuse() has allowed for a step of one.
  if (newest_first_map_ != followed + 2 || next <= followed + 1) return 0;
  for (auto& [index, origin] : origins_) {
    if (origin.first_map == newest_first_map_) origin.first_map = next + 1;
  }
  newest_first_map_ = next + 1;
  return origins_.size();
}

void Registry::note_eviction(uint32_t index, uint64_t version) {
  const auto found = origins_.find(index);
  if (found != origins_.end() && found->second.first_version == version)
    ++found->second.first_version;
}

void Registry::note_death(uint32_t index, Epoch barred_through) {
  const Origin origin = origin_of(index);
  origins_.erase(index);
  set_vacant(index, true);
  Epoch& bar = bars_[index];
  bars_by_end_.erase({bar, index});
  bar = std::max(bar, barred_through);
  bars_by_end_.emplace(bar, index);
  if (planted(Bug::kDeathForgetsRequest)) return by_request_.reset();
  remember({origin.request, index, origin.born});
}

void Registry::note_seal(Epoch settled) {
  settled_ = settled;
  while (!bars_by_end_.empty() && bars_by_end_.begin()->first <= settled) {
    bars_.erase(bars_by_end_.begin()->second);
    bars_by_end_.erase(bars_by_end_.begin());
  }
}

void Registry::remember(Outcome outcome) {
  if (past_.size() == kMostRemembered) {
    const RequestId oldest = past_.front().request;
    if (by_request_) by_request_->erase(oldest.value);
    for (const auto& [word, bit] : marks_of(oldest)) forgotten_[word] |= bit;
    forgotten_through_ = past_.front().noted_by;
    past_.pop_front();
  }
  outcome.noted_by = settled_ + 1;
  past_.push_back(outcome);
  add_to_index(outcome);
}

void Registry::add_to_index(Outcome outcome) const {
  if (by_request_) (*by_request_)[outcome.request.value] = outcome;
}

Bytes Registry::stored() const {
  Bytes out;
  if (vacant_.empty() && origins_.empty() && past_.empty()) return out;
  put_varint(out, vacant_.size());
  put_column(out, vacant_);
  put_by_index(out, origins_);
  put_by_index(out, bars_);
  tenure::put(out, std::vector(past_.begin(), past_.end()));
  const auto elsewhere = numbers_elsewhere(past_);
  if (elsewhere.empty() && forgotten_.empty()) return out;
  tenure::put(out, elsewhere);
  put_by_index(out, forgotten_);
  return out;
}

std::optional<Registry> Registry::restored(ByteView bytes, uint32_t rows, Epoch settled) {
  Registry registry;
  registry.settled_ = settled;
  if (bytes.empty()) return registry;
  Reader in(bytes);
  registry.vacant_ = get_column<uint32_t>(in, get_packed_count(in));
  for (const uint32_t word : registry.vacant_) registry.vacancies_ += std::popcount(word);
  get_by_index(in, rows, registry.origins_);
  get_by_index(in, rows, registry.bars_);
  for (const auto& [index, end] : registry.bars_) registry.bars_by_end_.emplace(end, index);
  std::vector<Outcome> past;
  tenure::get(in, past);
  get_numbers_elsewhere(in, past);
  if (!in.rest().empty()) get_by_index(in, kFilterWords, registry.forgotten_);
  if (!in.ok() || !in.rest().empty() || past.size() > kMostRemembered ||
      registry.first_vacant_from(rows)) {
    return std::nullopt;
  }
  for (Outcome& outcome : past) outcome.noted_by = settled + 1;
  if (!registry.forgotten_.empty()) registry.forgotten_through_ = settled + 1;
  for (const auto& [index, origin] : registry.origins_)
    registry.last_birth_ = std::max(registry.last_birth_, origin.born);
  registry.past_.assign(past.begin(), past.end());
  return registry;
}

Bytes Registry::stored_first_maps() const {
  Bytes out;
  if (newest_first_map_ == 0) return out;
  put_varint(out, newest_first_map_);
  auto next = origins_.begin();
  put_packed(out, origins_.size(), [&](size_t) {
    return std::max((next++)->second.first_map, oldest_first_map()) - oldest_first_map();
  });
  return out;
}

bool Registry::restore_first_maps(ByteView bytes) {
  if (bytes.empty()) return true;
  Reader in(bytes);
  newest_first_map_ = in.varint();
  auto next = origins_.begin();
  get_packed(in, origins_.size(), [&](size_t, uint32_t above) {
    (next++)->second.first_map = oldest_first_map() + above;
  });
  return in.ok() && in.rest().empty();
}

}  // namespace tenure::ownership
