#pragma once

#include <algorithm>
#include <array>

#include "base/prefetch.h"
#include "ownership/candidate_set.h"
#include "ownership/rows_by_server.h"

namespace tenure::ownership {

// Whose request has made a version of a shard's set. Only that author's repeat of the request is
// told that it was decided. Equal servers do not show this, since the pod changes sets too.
class Author {
 public:
  // Nobody's request: the pod has made the version, or its author is not known.
  Author() = default;
  static Author an_operator() { return Author(1); }
  // An operator's request too, but one that has also ended the tenure.
  static Author a_reset() { return Author(UINT64_MAX); }
  // The primary, or interim primary, whose tenure has this token.
  static Author tenure(Epoch token) { return Author(token.value + 2); }
  friend bool operator==(Author, Author) = default;

 private:
  explicit Author(uint64_t code) : code_(code) {}

  uint64_t code_ = 0;
};

// The candidates that somebody has chosen for one group's shards, by index: sets, and the lists
// that stand for homes until then. All that a failover reads or changes of a shard lies in one row
// of half a cache line, since each line that it misses costs more than all of its work on that
// shard.
//
// A shard's version only rises, and so does its ticket while it has a list.
class CandidateStore {
 public:
  enum class Source : uint8_t {
    kDrawn,  // Nobody has chosen any, so they follow from the pod's seed.
    kList,   // Homes that the candidates have followed. The number is a ticket.
    kSet,    // The copies that are in sync. The number is the set's version.
    kLeft,   // A set too: what a replacement has left of the first two. A later list replaces it.
    // A set too, but no primary has changed it since it was made or reset. No list replaces it. A
    // checkpoint has flags in the bits between.
    kNew = 16,
  };

  // A checkpoint before format 5 has no homes, but says this of a set that is short or has grown.
  struct OldSize {
    uint32_t index = 0;
    uint8_t full = 0;        // How many servers the set should have.
    uint8_t first_full = 0;  // The same before the set first grew for good.
    ServerList dropped;      // The last first, as far as the set is below that size.
  };

  // By server. The last is for any other number.
  using ServerFlags = std::array<bool, kMaxServers + 1>;

  // Every index from this one on is kDrawn.
  uint32_t size() const { return rows_.size(); }
  bool empty() const { return rows_.empty(); }
  void prefetch(uint32_t index) const {
    if (index < size()) tenure::prefetch(&rows_[index]);
  }
  void prefetch_author(uint32_t index) const {
    if (index < authors_.size()) tenure::prefetch(&authors_[index]);
  }
  // It has every server of every row, except those that excuse() has taken over from the draw.
  const RowsByServer& rows_by_server() const { return rows_by_server_; }
  Source source_of(uint32_t index) const { return row_at(index).source; }
  // In order of preference, and valid until the next change. Empty: any server, or drawn.
  std::span<const ServerId> servers_of(uint32_t index) const {
    const Row& row = row_at(index);
    return {row.is_long ? long_lists_[row.servers[0].value].data() : row.servers.data(),
            row.length};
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
  // For a NewLists. A set outranks every list. Other candidates outrank earlier lists.
  bool takes_list(uint32_t index, uint64_t ticket) const;

  // For the versions that are made from now on.
  void follow_map(uint64_t version) { map_version_ = version; }
  // It changes nothing unless takes_list().
  void put_list(uint32_t index, uint64_t ticket, std::span<const ServerId> servers,
                bool raises_version = false);
  void put_set(uint32_t index, uint64_t version, std::span<const ServerId> servers);
  // The same for the next version, as a kNew.
  void put_new_set(uint32_t index, std::span<const ServerId> servers);
  // The same for the next version, as a replacement makes it.
  void put_what_is_left(uint32_t index, std::span<const ServerId> servers);
  // For the set that has just been put.
  void note_author(uint32_t index, Author author);
  void forget_authors();
  // The next version, which is a set without the servers that are flagged. `drawn` are the shard's
  // candidates if its source is still kDrawn. make_room_for() must have covered the index.
  void excuse(uint32_t index, const ServerFlags& is_excused, std::span<const uint16_t> drawn);
  void make_room_for(uint32_t shards) {
    if (shards > size()) rows_.resize(shards);
  }
  // Touches the memory that so many sets would take, and changes nothing else.
  void stay_ready_for(uint32_t shards);
  // Of the checkpoint that this was read from. Their indexes rise.
  std::vector<OldSize> take_old_sizes() { return std::exchange(old_sizes_, {}); }

 private:
  friend struct Codec<CandidateStore>;

  static constexpr size_t kServersInRow = 4;
  using LongList = std::array<ServerId, kMaxCandidates>;

  struct alignas(32) Row {
    uint64_t number;
    uint32_t note;  // A list's version. Otherwise 0.
    Source source;
    uint8_t length;
    bool has_author : 1;
    bool is_long : 1;  // Its servers are in `long_lists_`, and the first of `servers` says where.
    std::array<ServerId, kServersInRow> servers;
  };
  static_assert(sizeof(Row) == 32);
  static constexpr Row kDrawnRow{};

  const Row& row_at(uint32_t index) const { return index < size() ? rows_[index] : kDrawnRow; }
  // Where the row keeps so many servers. Those that it has are lost if it has had no such room.
  std::span<ServerId> room_in(Row& row, size_t size);
  void put(uint32_t index, Source source, uint64_t number, std::span<const ServerId> servers);
  void date_version(uint32_t index);

  std::vector<Row> rows_;
  std::vector<LongList> long_lists_;  // A row that has needed one keeps it.
  RowsByServer rows_by_server_;
  std::vector<uint64_t> map_versions_;  // It may end early, and is empty until the map has changed.
  uint64_t map_version_ = 0;
  // Of the rows that have one. The codec leaves it out, since a table can store it in two bits a
  // row.
  std::vector<Author> authors_;
  std::vector<OldSize> old_sizes_;
};

}  // namespace tenure::ownership

// Packed columns. See ownership/packed.h.
template <>
struct tenure::Codec<tenure::ownership::CandidateStore> {
  static void put(Bytes& out, const ownership::CandidateStore& store);
  static void get(Reader& in, ownership::CandidateStore& store);
};
