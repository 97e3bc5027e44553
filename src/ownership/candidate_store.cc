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

// Calls take(index, bits) for the low half of each number, and then for the high half in its place.
void get_wide_column(Reader& in, size_t size, auto take) {
  get_packed(in, size, take);
  get_packed(in, size, [&](size_t index, uint64_t high) {
    if (high != 0) take(index, high << 32);
  });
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
  return planted(Bug::kLateListWins) ? ticket != ticket_of(index) : ticket > ticket_of(index);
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
    put_extent(index, version_of(index), rows_[index].length,
               padded(extent_of(index), servers, servers.size()));
  if (!takes_list(index, ticket)) return;
  const uint64_t version = version_of(index) + uint64_t{raises_version};
  put(index, Source::kList, ticket, servers);
  rows_[index].note = version;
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
  const uint32_t note = has_set(index) ? rows_[index].note : 0;
  put_extent(index, version, servers.size(), padded(servers, before, full_size));
  rows_[index].full_size = std::min<size_t>(rows_[index].full_size, full_size);
  rows_[index].note = note;
  date_version(index);
}

void CandidateStore::put_what_is_left(uint32_t index, std::span<const ServerId> servers,
                                      std::span<const ServerId> drawn) {
  const Source before = source_of(index);
  put_set(index, version_of(index) + 1, servers, drawn);
  rows_[index].source = before >= Source::kSet ? before : Source::kLeft;
}

// A mass fault changes most sets, so this one works in place.
void CandidateStore::excuse(uint32_t index, const ServerFlags& is_excused,
                            std::span<const uint16_t> drawn) {
  Row& row = rows_[index];
  if (row.source == Source::kDrawn) {
    std::ranges::transform(drawn, room_in(row, drawn.size()).begin(),
                           [](uint16_t id) { return ServerId(id); });
    row.length = row.full_size = drawn.size();
  } else if (row.source == Source::kList) {
    row.number = std::exchange(row.note, 0);
    row.full_size = row.length;
  } else {
    raise_full_size(index);
  }
  const std::span set = room_in(row, row.length);
  std::array<ServerId, kMaxCandidates> dropped;
  size_t kept = 0;
  size_t lost = 0;
  for (const ServerId id : set) {
    const bool leaves = is_excused[std::min(id.value, kMaxServers)];
    set[kept] = dropped[lost] = id;
    kept += size_t{!leaves};
    lost += size_t{leaves};
  }
  row.length = kept;
  for (size_t place = 0; place < lost; ++place) set[kept + place] = dropped[place];
  row.has_author = false;
  if (row.source != Source::kSet) row.source = Source::kShrunk;
  if (!planted(Bug::kExcuseKeepsVersion) || row.number == 0) ++row.number;
  date_version(index);
}

void CandidateStore::note_author(uint32_t index, Author author) {
  TENURE_CHECK(source_of(index) == Source::kSet);
  authors_.resize(size());
  authors_[index] = author;
  rows_[index].has_author = true;
}

void CandidateStore::forget_authors() {
  if (std::exchange(authors_, {}).empty()) return;
  for (Row& row : rows_) row.has_author = false;
}

void CandidateStore::raise_full_size(uint32_t index) {
  if (!has_grown(index)) return;
  rows_[index].note = first_full_size_of(index);
  rows_[index].full_size = rows_[index].length;
}

void CandidateStore::reset_full_size(uint32_t index) {
  if (!has_set(index)) return;
  const size_t first = first_full_size_of(index);
  put_extent(index, version_of(index), rows_[index].length,
             padded(servers_of(index), extent_of(index), first));
  rows_[index].full_size = std::min<size_t>(rows_[index].full_size, first);
}

void CandidateStore::begin_set(uint32_t index, std::span<const ServerId> servers) {
  put_extent(index, version_of(index) + 1, servers.size(), servers);
  date_version(index);
}

void CandidateStore::put_extent(uint32_t index, uint64_t version, size_t length,
                                std::span<const ServerId> extent) {
  put(index, Source::kSet, version, extent);
  rows_[index].length = length;
  rows_[index].full_size = extent.size();
}

void CandidateStore::put(uint32_t index, Source source, uint64_t number,
                         std::span<const ServerId> servers) {
  TENURE_CHECK(servers.size() <= kMaxCandidates);
  make_room_for(index + 1);
  Row& row = rows_[index];
  std::ranges::copy(servers, room_in(row, servers.size()).begin());
  for (const ServerId server : servers) rows_by_server_.note(index, server);
  row.full_size = 0;
  row.length = servers.size();
  row.has_author = row.has_author && row.number == number;
  row.source = source;
  row.number = number;
  row.note = 0;
}

std::span<ServerId> CandidateStore::room_in(Row& row, size_t size) {
  if (!row.is_long && size > kServersInRow) {
    row.is_long = true;
    row.extent[0] = ServerId(long_extents_.size());
    long_extents_.emplace_back();
  }
  return {row.is_long ? long_extents_[row.extent[0].value].data() : row.extent.data(), size};
}

void CandidateStore::stay_ready_for(uint32_t shards) {
  if (rows_.capacity() >= shards) return;
  const size_t in_use = size();
  rows_.resize(shards);
  rows_.resize(in_use);
}

}  // namespace tenure::ownership

namespace tenure {

using ownership::CandidateStore;

void Codec<CandidateStore>::put(Bytes& out, const CandidateStore& store) {
  using ownership::put_packed;
  const std::span rows(store.rows_);
  put_varint(out, rows.size());
  bool has_notes = false;
  size_t servers = 0;
  put_packed(out, rows.size(), [&](size_t index) {
    has_notes |= rows[index].note != 0;
    servers += rows[index].extent_size();
    return static_cast<uint32_t>(rows[index].source) +
           (rows[index].note == 0 ? 0 : ownership::kHasNote) +
           (index > 0 || store.map_versions_.empty() ? 0 : ownership::kHasMapVersions);
  });
  put_packed(out, rows.size(), [=](size_t index) { return rows[index].length; });
  put_packed(out, rows.size(), [=](size_t index) { return rows[index].full_size; });
  ownership::put_wide_column(out, rows.size(), [=](size_t index) { return rows[index].number; });
  uint32_t next = 0;
  std::span<const ServerId> rest;
  put_packed(out, servers, [&](size_t) {
    while (rest.empty()) rest = store.extent_of(next++);
    return std::exchange(rest, rest.subspan(1)).front().value;
  });
  if (has_notes) put_packed(out, rows.size(), [=](size_t index) { return rows[index].note; });
  if (!store.map_versions_.empty())
    ownership::put_wide_column(out, rows.size(),
                               [&](size_t index) { return store.map_version_of(index); });
}

void Codec<CandidateStore>::get(Reader& in, CandidateStore& store) {
  using enum CandidateStore::Source;
  using ownership::get_column;
  using ownership::get_packed;
  const size_t size = ownership::get_packed_count(in);
  store = {};
  std::vector<uint8_t> sources = get_column<uint8_t>(in, size);
  const std::vector<uint8_t> lengths = get_column<uint8_t>(in, size);
  const std::vector<uint8_t> full_sizes = get_column<uint8_t>(in, size);
  std::vector<uint64_t> numbers(size);
  ownership::get_wide_column(in, size,
                             [&](size_t index, uint64_t bits) { numbers[index] |= bits; });
  const auto take_flag = [](uint8_t& source, uint8_t flag) {
    return (std::exchange(source, source & ~flag) & flag) != 0;
  };
  const bool has_map_versions = size > 0 && take_flag(sources[0], ownership::kHasMapVersions);
  size_t servers = 0;
  bool has_notes = false;
  store.rows_.reserve(size);
  for (size_t index = 0; index < size; ++index) {
    has_notes |= take_flag(sources[index], ownership::kHasNote);
    const auto source = static_cast<CandidateStore::Source>(sources[index]);
    const size_t extent = std::max(lengths[index], full_sizes[index]);
    if ((source > kLeft && source != kShrunk) || (source == kDrawn) != (numbers[index] == 0) ||
        extent > (source == kDrawn ? 0 : ownership::kMaxCandidates)) {
      return in.fail();
    }
    store.rows_.push_back({numbers[index], 0, source, lengths[index], full_sizes[index]});
    servers += extent;
  }
  const std::span rows(store.rows_);
  uint32_t next = 0;
  std::span<ServerId> rest;
  get_packed(in, servers, [&](size_t, uint32_t id) {
    for (; rest.empty(); ++next) rest = store.room_in(rows[next], rows[next].extent_size());
    std::exchange(rest, rest.subspan(1)).front() = ServerId(id);
    store.rows_by_server_.note(next - 1, ServerId(id));
  });
  if (has_notes)
    get_packed(in, size, [=](size_t index, uint32_t note) { rows[index].note = note; });
  if (!has_map_versions) return;
  store.map_versions_.resize(size);
  ownership::get_wide_column(
      in, size, [&](size_t index, uint64_t bits) { store.map_versions_[index] |= bits; });
}

}  // namespace tenure
