#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <bitset>
#include <span>
#include <utility>
#include <vector>

#include "ownership/records.h"

namespace tenure::ownership {

class Table;

// Finds the rows of a primary whose candidates have a certain server. It passes over the table when
// a server is first asked about, and from then on costs by the rows that change or are found.
//
// Its owner must tell it of every row that may have gained a candidate or another primary.
class CopyIndex {
 public:
  // For each entry, the rows that its primary has in force and that have one of its servers,
  // rising.
  std::vector<std::vector<uint32_t>> rows_of(std::span<const OutOfSync> entries,
                                             const Table& table);
  void note(std::span<const uint32_t> rows) {
    if (room_ > 0) note_changed(rows);
  }
  void note(uint32_t row) { note({&row, 1}); }
  // The rows that it has looked at, but for its first few passes. Those would only be made again
  // after a checkpoint, so they must not bring one about.
  uint64_t take_rows_visited() { return std::exchange(rows_visited_, 0); }
  void clear();

 private:
  using Servers = std::bitset<kMaxServers>;
  using Key = std::pair<uint16_t, uint16_t>;  // A primary, and a candidate.

  void note_changed(std::span<const uint32_t> rows);
  void file_all(const Servers& servers, const Table& table);
  void file(uint32_t row, const Servers& servers, const Table& table);
  std::span<const uint32_t> rows_under(Key key, const Table& table);

  Servers servers_;  // The candidates under which rows are filed.
  // A row stays until it is looked at, so it may be there twice, or no longer belong there.
  absl::flat_hash_map<Key, absl::InlinedVector<uint32_t, 4>> rows_;
  std::vector<uint32_t> changed_;  // These have yet to be filed again.
  size_t room_ = 0;                // After so many more changes, a pass is cheaper.
  uint32_t passes_ = 0;
  uint64_t rows_visited_ = 0;
};

}  // namespace tenure::ownership
