#include "ownership/candidate_store.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"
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

}  // namespace

bool CandidateStore::takes_list(uint32_t index, uint64_t ticket) const {
  const Source source = source_of(index);
  if (source == Source::kLeft) return ticket > map_version_of(index);
  if (source != Source::kList) return source == Source::kDrawn;
  return ticket > ticket_of(index);
}

void CandidateStore::put_list(uint32_t index, uint64_t ticket, std::span<const ServerId> servers,
                              bool raises_version) {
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

void CandidateStore::put_set(uint32_t index, uint64_t version, std::span<const ServerId> servers) {
  put(index, Source::kSet, version, servers);
  date_version(index);
}

void CandidateStore::put_new_set(uint32_t index, std::span<const ServerId> servers) {
  put_set(index, version_of(index) + 1, servers);
  rows_[index].source = Source::kNew;
}

void CandidateStore::put_what_is_left(uint32_t index, std::span<const ServerId> servers) {
  const Source before = source_of(index);
  put_set(index, version_of(index) + 1, servers);
  rows_[index].source = before >= Source::kSet ? before : Source::kLeft;
}

// A mass fault changes most sets, so this one works in place.
void CandidateStore::excuse(uint32_t index, const ServerFlags& is_excused,
                            std::span<const uint16_t> drawn) {
  Row& row = rows_[index];
  if (row.source == Source::kDrawn) {
    std::ranges::transform(drawn, room_in(row, drawn.size()).begin(),
                           [](uint16_t id) { return ServerId(id); });
    row.length = drawn.size();
  } else if (row.source == Source::kList) {
    row.number = std::exchange(row.note, 0);
  }
  const std::span set = room_in(row, row.length);
  size_t kept = 0;
  for (const ServerId id : set) {
    set[kept] = id;
    kept += size_t{!is_excused[std::min(id.value, kMaxServers)]};
  }
  row.length = kept;
  row.has_author = false;
  if (row.source != Source::kSet) row.source = Source::kNew;
  if (!planted(Bug::kExcuseKeepsVersion) || row.number == 0) ++row.number;
  date_version(index);
}

void CandidateStore::note_author(uint32_t index, Author author) {
  TENURE_CHECK(has_set(index));
  authors_.resize(size());
  authors_[index] = author;
  rows_[index].has_author = true;
}

void CandidateStore::forget_authors() {
  if (std::exchange(authors_, {}).empty()) return;
  for (Row& row : rows_) row.has_author = false;
}

void CandidateStore::put(uint32_t index, Source source, uint64_t number,
                         std::span<const ServerId> servers) {
  TENURE_CHECK(servers.size() <= kMaxCandidates);
  make_room_for(index + 1);
  Row& row = rows_[index];
  std::ranges::copy(servers, room_in(row, servers.size()).begin());
  for (const ServerId server : servers) rows_by_server_.note(index, server);
  row.length = servers.size();
  row.has_author = row.has_author && row.number == number;
  row.source = source;
  row.number = number;
  row.note = 0;
}

std::span<ServerId> CandidateStore::room_in(Row& row, size_t size) {
  if (!row.is_long && size > kServersInRow) {
    row.is_long = true;
    row.servers[0] = ServerId(long_lists_.size());
    long_lists_.emplace_back();
  }
  return {row.is_long ? long_lists_[row.servers[0].value].data() : row.servers.data(), size};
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
    servers += rows[index].length;
    return static_cast<uint32_t>(rows[index].source) +
           (rows[index].note == 0 ? 0 : ownership::kHasNote) +
           (index > 0 || store.map_versions_.empty() ? 0 : ownership::kHasMapVersions);
  });
  put_packed(out, rows.size(), [=](size_t index) { return rows[index].length; });
  put_packed(out, rows.size(), [](size_t) { return 0; });  // Once the sets' full sizes.
  ownership::put_wide_column(out, rows.size(), [=](size_t index) { return rows[index].number; });
  uint32_t next = 0;
  std::span<const ServerId> rest;
  put_packed(out, servers, [&](size_t) {
    while (rest.empty()) rest = store.servers_of(next++);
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
    if ((source > kLeft && source != kNew) || (source == kDrawn) != (numbers[index] == 0) ||
        extent > (source == kDrawn ? 0 : ownership::kMaxCandidates)) {
      return in.fail();
    }
    store.rows_.push_back({numbers[index], 0, source, lengths[index]});
    if (full_sizes[index] != 0 && full_sizes[index] != lengths[index]) {
      store.old_sizes_.push_back({static_cast<uint32_t>(index), full_sizes[index],
                                  full_sizes[index],
                                  ownership::ServerList(extent - lengths[index])});
    }
    servers += extent;
  }
  const std::span rows(store.rows_);
  uint32_t next = 0;
  auto old = store.old_sizes_.begin();
  std::span<ServerId> rest;
  // The servers that an old set has dropped follow its own.
  const auto next_places = [&]() -> std::span<ServerId> {
    if (old != store.old_sizes_.end() && old->index + 1 == next) return (old++)->dropped;
    CandidateStore::Row& row = rows[next++];
    return store.room_in(row, row.length);
  };
  get_packed(in, servers, [&](size_t, uint32_t id) {
    while (rest.empty()) rest = next_places();
    std::exchange(rest, rest.subspan(1)).front() = ServerId(id);
    store.rows_by_server_.note(next - 1, ServerId(id));
  });
  if (has_notes) {
    get_packed(in, size, [=](size_t index, uint32_t note) { rows[index].note = note; });
    for (CandidateStore::OldSize& sizes : store.old_sizes_) {
      if (rows[sizes.index].note > 0) sizes.first_full = rows[sizes.index].note;
    }
    for (CandidateStore::Row& row : rows) row.note = row.source == kList ? row.note : 0;
  }
  if (!has_map_versions) return;
  store.map_versions_.resize(size);
  ownership::get_wide_column(
      in, size, [&](size_t index, uint64_t bits) { store.map_versions_[index] |= bits; });
}

}  // namespace tenure
