#pragma once

#include <algorithm>
#include <array>

#include "base/prefetch.h"
#include "ownership/lists.h"
#include "ownership/rows_by_server.h"

namespace tenure::ownership {

// Whose request has made a version of a shard's set. Only that author's repeat of the request is
// told that it was decided. Equal servers do not show this, since the pod changes sets too.
class Author {
 public:
  // Nobody's request: the pod has made the version, or its author is not known.
  Author() = default;
  static Author an_operator() { return Author(1); }
  // The primary, or interim primary, whose tenure has this token.
  static Author tenure(Epoch token) { return Author(token.value + 2); }
  friend bool operator==(Author, Author) = default;

 private:
  explicit Author(uint64_t code) : code_(code) {}

  uint64_t code_ = 0;
};

// The candidates that somebody has chosen for one group's shards, by index: operators' lists and
// primaries' sets alike. All that a failover reads or changes of a shard lies in one row of half a
// cache line, since each line that it misses costs more than all of its work on that shard.
//
// A shard's version only rises, and so does its ticket while it has a list.
class CandidateStore {
 public:
  enum class Source : uint8_t {
    kDrawn,  // Nobody has chosen any, so they follow from the pod's seed.
    kList,   // An operator's. The number is the ticket of the change.
    kSet,    // The copies that are in sync. The number is the set's version.
    kLeft,   // A set too: what a replacement has left of the first two. A later list replaces it.
    // A set too: what a view has left of candidates that no primary has set. No list replaces it,
    // since the excused copies have missed writes. A checkpoint has flags in the bits between.
    kShrunk = 16,
  };

  // By server. The last is for any other number.
  using ServerFlags = std::array<bool, kMaxServers + 1>;

  // Every index from this one on is kDrawn.
  uint32_t size() const { return rows_.size(); }
  bool empty() const { return rows_.empty(); }
  void prefetch(uint32_t index) const {
    if (index < size()) tenure::prefetch(&rows_[index]);
  }
  // It has every server of every row, except those that excuse() has taken over from the draw.
  const RowsByServer& rows_by_server() const { return rows_by_server_; }
  Source source_of(uint32_t index) const { return row_at(index).source; }
  // In order of preference, and valid until the next change. Empty: any server, or drawn.
  std::span<const ServerId> servers_of(uint32_t index) const {
    return extent_of(index).first(row_at(index).length);
  }
  bool has_set(uint32_t index) const { return source_of(index) >= Source::kSet; }
  // It counts the changes of the shard's candidates, by lists and by sets alike.
  uint64_t version_of(uint32_t index) const {
    return has_set(index) ? row_at(index).number : row_at(index).note;
  }
  // Of the pod map that the log had followed when that version was made, or 0 if that is unknown.
  // So no request that names the version is older than this map.
  uint64_t map_version_of(uint32_t index) const {
    return index < map_versions_.size() ? map_versions_[index] : 0;
  }
  // Of the shard's present version. Every change of the version resets it to nobody.
  Author author_of(uint32_t index) const {
    return row_at(index).has_author ? authors_[index] : Author();
  }
  // 0 unless the shard goes by a list.
  uint64_t ticket_of(uint32_t index) const {
    return source_of(index) == Source::kList ? rows_[index].number : 0;
  }
  // How many servers its set should have. 0: it has no set.
  size_t full_size_of(uint32_t index) const { return row_at(index).full_size; }
  // The same before it was raised: as many as it had candidates before its first set, or as that
  // had if they were more.
  size_t first_full_size_of(uint32_t index) const {
    return has_set(index) && rows_[index].note > 0 ? rows_[index].note : full_size_of(index);
  }
  bool has_grown(uint32_t index) const {
    return has_set(index) && rows_[index].length > rows_[index].full_size;
  }
  // The servers that its set has lost, the last first, as far as it is below its full size.
  std::span<const ServerId> dropped_from(uint32_t index) const {
    return extent_of(index).subspan(row_at(index).length);
  }
  // A primary's or a forced set outranks every list. Other candidates outrank earlier lists.
  bool takes_list(uint32_t index, uint64_t ticket) const;
  // Whether the shard has a set that should be as long as this list, and does not know it.
  bool is_narrower_than(uint32_t index, std::span<const ServerId> list) const;

  // For the versions that are made from now on.
  void follow_map(uint64_t version) { map_version_ = version; }
  // It changes no candidates unless takes_list(), but raises the full size of a narrower set.
  void put_list(uint32_t index, uint64_t ticket, std::span<const ServerId> servers,
                bool raises_version = false);
  // `drawn` are the shard's candidates if its source is still kDrawn.
  void put_set(uint32_t index, uint64_t version, std::span<const ServerId> servers,
               std::span<const ServerId> drawn = {});
  // The same for the next version, as a replacement makes it.
  void put_what_is_left(uint32_t index, std::span<const ServerId> servers,
                        std::span<const ServerId> drawn);
  // For the set that has just been put.
  void note_author(uint32_t index, Author author);
  void forget_authors();
  // The next version, which is a set without the servers that are flagged. It is a loss, so the
  // set remembers them. `drawn` is as above. make_room_for() must have covered the index.
  void excuse(uint32_t index, const ServerFlags& is_excused, std::span<const uint16_t> drawn);
  void make_room_for(uint32_t shards) {
    if (shards > size()) rows_.resize(shards);
  }
  // Touches the memory that so many sets would take, and changes nothing else.
  void stay_ready_for(uint32_t shards);
  // To the set's present size, if it has grown.
  void raise_full_size(uint32_t index);
  void reset_full_size(uint32_t index);
  // The next version of the set, for another shard. Nothing else of the last one is remembered.
  void begin_set(uint32_t index, std::span<const ServerId> servers);

 private:
  friend struct Codec<CandidateStore>;

  static constexpr size_t kServersInRow = 4;
  using LongExtent = std::array<ServerId, kMaxCandidates>;

  // Its extent is its servers, and then those that its set has dropped.
  struct alignas(32) Row {
    uint64_t number;
    // A list's version, or the first full size of a set that has a higher one now. Otherwise 0.
    uint32_t note;
    Source source;
    uint8_t length;
    uint8_t full_size;
    bool has_author : 1;
    bool is_long : 1;  // Its extent is in `long_extents_`, and the first of `extent` says where.
    std::array<ServerId, kServersInRow> extent;

    size_t extent_size() const { return std::max(length, full_size); }
  };
  static_assert(sizeof(Row) == 32);
  static constexpr Row kDrawnRow{};

  const Row& row_at(uint32_t index) const { return index < size() ? rows_[index] : kDrawnRow; }
  std::span<const ServerId> extent_of(uint32_t index) const {
    const Row& row = row_at(index);
    return {row.is_long ? long_extents_[row.extent[0].value].data() : row.extent.data(),
            row.extent_size()};
  }
  // Where the row keeps an extent of this size. The servers are lost if it has had no such room.
  std::span<ServerId> room_in(Row& row, size_t size);
  void put(uint32_t index, Source source, uint64_t number, std::span<const ServerId> servers);
  void put_extent(uint32_t index, uint64_t version, size_t length,
                  std::span<const ServerId> extent);
  void date_version(uint32_t index);

  std::vector<Row> rows_;
  std::vector<LongExtent> long_extents_;  // A row that has needed one keeps it.
  RowsByServer rows_by_server_;
  std::vector<uint64_t> map_versions_;  // It may end early, and is empty until the map has changed.
  uint64_t map_version_ = 0;
  // Of the rows that have one. The codec leaves it out, since a table can store it in two bits a
  // row.
  std::vector<Author> authors_;
};

}  // namespace tenure::ownership

// Packed columns. See ownership/packed.h.
template <>
struct tenure::Codec<tenure::ownership::CandidateStore> {
  static void put(Bytes& out, const ownership::CandidateStore& store);
  static void get(Reader& in, ownership::CandidateStore& store);
};
