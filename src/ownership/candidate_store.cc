#include "ownership/candidate_store.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"
#include "ownership/candidate_set.h"
#include "ownership/packed.h"

namespace tenure::ownership {
namespace {

// In a checkpoint this is added to the source of each row that has a note.
constexpr uint8_t kHasNote = 4;
// And this to the first row's, if the versions of the map follow.
constexpr uint8_t kHasMapVersions = 8;

void put_wide_column(Bytes& out, size_t size, auto number_at) {
  put_packed(out, size, [&](size_t index) { return number_at(index); });
  put_packed(out, size, [&](size_t index) { return number_at(index) >> 32; });
}

std::vector<uint64_t> get_wide_column(Reader& in, size_t size) {
  std::vector<uint64_t> column(size);
  const std::span numbers(column);
  get_packed(in, size, [=](size_t index, uint64_t low) { numbers[index] = low; });
  get_packed(in, size, [=](size_t index, uint64_t high) { numbers[index] |= high << 32; });
  return column;
}

// It may fall short of that size, since an old list may name a server twice.
ServerList padded(std::span<const ServerId> servers, std::span<const ServerId> others,
                  size_t size) {
  ServerList all(servers.begin(), servers.end());
  for (const ServerId server : others) {
    if (all.size() < size && !std::ranges::count(all, server)) all.push_back(server);
  }
  return all;
}

}  // namespace

bool CandidateStore::takes_list(uint32_t index, uint64_t ticket) const {
  const Source source = source_of(index);
  if (source == Source::kLeft) return ticket > map_version_of(index);
  if (source != Source::kList) return source == Source::kDrawn;
  return planted(Bug::kLateListWins) ? ticket != numbers_[index] : ticket > numbers_[index];
}

bool CandidateStore::is_narrower_than(uint32_t index, std::span<const ServerId> list) const {
  const auto is_unknown = [&](ServerId server) {
    return !std::ranges::count(extent_of(index), server);
  };
  return source_of(index) == Source::kSet && full_size_of(index) < list.size() &&
         std::ranges::any_of(list, is_unknown);
}

void CandidateStore::put_list(uint32_t index, uint64_t ticket, std::span<const ServerId> servers,
                              bool raises_version) {
  if (is_narrower_than(index, servers))
    put_extent(index, version_of(index), lengths_[index],
               padded(extent_of(index), servers, servers.size()));
  if (!takes_list(index, ticket)) return;
  const uint64_t version = version_of(index) + uint64_t{raises_version};
  put(index, Source::kList, ticket, servers);
  notes_[index] = version;
  if (raises_version) date_version(index);
}

void CandidateStore::date_version(uint32_t index) {
  if (map_version_ == 0) return;
  map_versions_.resize(size());
  map_versions_[index] = map_version_;
}

void CandidateStore::put_set(uint32_t index, uint64_t version, std::span<const ServerId> servers,
                             std::span<const ServerId> drawn) {
  const std::span<const ServerId> before =
      source_of(index) == Source::kDrawn ? drawn : extent_of(index);
  const size_t full_size =
      full_size_of(index) > 0 ? full_size_of(index) : std::max(before.size(), servers.size());
  const uint32_t note = has_set(index) ? notes_[index] : 0;
  put_extent(index, version, servers.size(), padded(servers, before, full_size));
  full_sizes_[index] = std::min<size_t>(full_sizes_[index], full_size);
  notes_[index] = note;
  date_version(index);
}

void CandidateStore::put_what_is_left(uint32_t index, std::span<const ServerId> servers,
                                      std::span<const ServerId> drawn) {
  const Source before = source_of(index);
  put_set(index, version_of(index) + 1, servers, drawn);
  sources_[index] = before >= Source::kSet ? before : Source::kLeft;
}

// A mass fault changes most sets, so this one works in place.
void CandidateStore::excuse(uint32_t index, const ServerFlags& is_excused,
                            std::span<const uint16_t> drawn) {
  if (sources_[index] == Source::kDrawn) {
    starts_[index] = servers_.size();
    for (const uint16_t id : drawn) servers_.emplace_back(id);
    in_use_ += drawn.size();
    lengths_[index] = full_sizes_[index] = drawn.size();
  } else if (sources_[index] == Source::kList) {
    numbers_[index] = std::exchange(notes_[index], 0);
    full_sizes_[index] = lengths_[index];
  } else {
    raise_full_size(index);
  }
  const std::span set = std::span(servers_).subspan(starts_[index], lengths_[index]);
  std::array<ServerId, kMaxCandidates> dropped;
  size_t kept = 0;
  size_t lost = 0;
  for (const ServerId id : set) {
    const bool leaves = is_excused[std::min(id.value, kMaxServers)];
    set[kept] = dropped[lost] = id;
    kept += size_t{!leaves};
    lost += size_t{leaves};
  }
  std::copy_n(dropped.begin(), lost, set.begin() + kept);
  lengths_[index] = kept;
  if (index < authors_.size()) authors_[index] = {};
  if (sources_[index] != Source::kSet) sources_[index] = Source::kShrunk;
  if (!planted(Bug::kExcuseKeepsVersion) || numbers_[index] == 0) ++numbers_[index];
  date_version(index);
}

void CandidateStore::note_author(uint32_t index, Author author) {
  TENURE_CHECK(source_of(index) == Source::kSet);
  authors_.resize(size());
  authors_[index] = author;
}

void CandidateStore::raise_full_size(uint32_t index) {
  if (!has_grown(index)) return;
  notes_[index] = first_full_size_of(index);
  full_sizes_[index] = lengths_[index];
}

void CandidateStore::reset_full_size(uint32_t index) {
  if (!has_set(index)) return;
  const size_t first = first_full_size_of(index);
  put_extent(index, version_of(index), lengths_[index],
             padded(servers_of(index), extent_of(index), first));
  full_sizes_[index] = std::min<size_t>(full_sizes_[index], first);
}

void CandidateStore::begin_set(uint32_t index, std::span<const ServerId> servers) {
  put_extent(index, version_of(index) + 1, servers.size(), servers);
  date_version(index);
}

void CandidateStore::put_extent(uint32_t index, uint64_t version, size_t length,
                                std::span<const ServerId> extent) {
  put(index, Source::kSet, version, extent);
  lengths_[index] = length;
  full_sizes_[index] = extent.size();
}

void CandidateStore::put(uint32_t index, Source source, uint64_t number,
                         std::span<const ServerId> servers) {
  TENURE_CHECK(servers.size() <= kMaxCandidates);
  if (index >= size()) resize(index + 1);
  const size_t room = extent_of(index).size();
  if (servers.size() > room) {
    starts_[index] = servers_.size();
    servers_.resize(servers_.size() + servers.size());
  }
  std::ranges::copy(servers, servers_.begin() + starts_[index]);
  in_use_ = in_use_ - room + servers.size();
  full_sizes_[index] = 0;
  lengths_[index] = servers.size();
  if (index < authors_.size() && numbers_[index] != number) authors_[index] = {};
  sources_[index] = source;
  numbers_[index] = number;
  notes_[index] = 0;
  // A pass over all shards is thus paid for by as many changes.
  if (servers_.size() > 2 * in_use_ + size()) compact();
}

void CandidateStore::stay_ready_for(uint32_t shards, size_t servers_each) {
  const auto touch = [](auto& column, size_t room) {
    if (column.capacity() >= room) return;
    const size_t size = column.size();
    column.resize(room);
    column.resize(size);
  };
  touch(sources_, shards);
  touch(numbers_, shards);
  touch(notes_, shards);
  touch(starts_, shards);
  touch(lengths_, shards);
  touch(full_sizes_, shards);
  touch(servers_, shards * servers_each);
}

void CandidateStore::resize(size_t shards) {
  sources_.resize(shards);
  numbers_.resize(shards);
  notes_.resize(shards);
  starts_.resize(shards);
  lengths_.resize(shards);
  full_sizes_.resize(shards);
}

void CandidateStore::compact() {
  std::vector<ServerId> packed;
  packed.reserve(in_use_);
  for (uint32_t index = 0; index < size(); ++index) {
    const std::span<const ServerId> servers = extent_of(index);
    starts_[index] = packed.size();
    packed.insert(packed.end(), servers.begin(), servers.end());
  }
  TENURE_CHECK(packed.size() == in_use_);
  servers_ = std::move(packed);
}

}  // namespace tenure::ownership

namespace tenure {

using ownership::CandidateStore;

void Codec<CandidateStore>::put(Bytes& out, const CandidateStore& store) {
  using ownership::put_packed;
  const uint32_t size = store.size();
  put_varint(out, size);
  put_packed(out, size, [&](size_t index) {
    return static_cast<uint32_t>(store.sources_[index]) +
           (store.notes_[index] == 0 ? 0 : ownership::kHasNote) +
           (index > 0 || store.map_versions_.empty() ? 0 : ownership::kHasMapVersions);
  });
  ownership::put_column(out, store.lengths_);
  ownership::put_column(out, store.full_sizes_);
  ownership::put_wide_column(out, size, [&](size_t index) { return store.numbers_[index]; });
  uint32_t next = 0;
  std::span<const ServerId> rest;
  put_packed(out, store.in_use_, [&](size_t) {
    while (rest.empty()) rest = store.extent_of(next++);
    return std::exchange(rest, rest.subspan(1)).front().value;
  });
  if (std::ranges::any_of(store.notes_, [](uint32_t note) { return note != 0; }))
    ownership::put_column(out, store.notes_);
  if (!store.map_versions_.empty())
    ownership::put_wide_column(out, size,
                               [&](size_t index) { return store.map_version_of(index); });
}

void Codec<CandidateStore>::get(Reader& in, CandidateStore& store) {
  using enum CandidateStore::Source;
  using ownership::get_packed;
  const size_t size = ownership::get_packed_count(in);
  store = {};
  store.sources_ = ownership::get_column<CandidateStore::Source>(in, size);
  store.lengths_ = ownership::get_column<uint8_t>(in, size);
  store.full_sizes_ = ownership::get_column<uint8_t>(in, size);
  store.resize(size);
  store.numbers_ = ownership::get_wide_column(in, size);
  const std::span numbers(store.numbers_);
  const auto take_flag = [](CandidateStore::Source& source, uint8_t flag) {
    const auto stored = static_cast<uint8_t>(source);
    source = static_cast<CandidateStore::Source>(stored & ~flag);
    return (stored & flag) != 0;
  };
  const bool has_map_versions =
      size > 0 && take_flag(store.sources_[0], ownership::kHasMapVersions);
  size_t in_use = 0;
  bool has_notes = false;
  for (size_t index = 0; index < size; ++index) {
    CandidateStore::Source& source = store.sources_[index];
    has_notes |= take_flag(source, ownership::kHasNote);
    const size_t longest = source == kDrawn ? 0 : ownership::kMaxCandidates;
    const size_t extent = std::max(store.lengths_[index], store.full_sizes_[index]);
    if ((source > kLeft && source != kShrunk) || extent > longest ||
        (source == kDrawn) != (numbers[index] == 0)) {
      return in.fail();
    }
    store.starts_[index] = std::exchange(in_use, in_use + extent);
  }
  store.servers_.resize(store.in_use_ = in_use);
  const std::span servers(store.servers_);
  get_packed(in, in_use, [=](size_t place, uint32_t id) { servers[place] = ServerId(id); });
  if (has_notes) store.notes_ = ownership::get_column<uint32_t>(in, size);
  if (has_map_versions) store.map_versions_ = ownership::get_wide_column(in, size);
}

}  // namespace tenure
