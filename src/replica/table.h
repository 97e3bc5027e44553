#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <span>

#include "replica/options.h"
#include "replica/shard.h"

namespace tenure::replica {

// A row for each shard. Rows never move, and a copy's row has room for a tenure, so a failover
// allocates nothing.
class Table {
 public:
  explicit Table(const Options& options) : advise_(options.advise) {}
  Table(const Table&) = delete;
  ~Table();

  Shard* find(uint32_t shard) const {
    const auto found = places_.find(shard);
    return found == places_.end() ? nullptr : &at(found->second);
  }
  // Also says whether the row is new.
  std::pair<Shard*, bool> find_or_add(uint32_t shard);
  // Nothing else may point to it.
  void remove(Shard& shard);

  // Calls `use` with each entry in turn, and with its row if that existed a moment ago. A large
  // table is not in the processor's cache, so many rows are found side by side, and later ones are
  // fetched while one is used. A row's tenure is fetched only if it will be needed.
  template <typename Entry>
  void go_through(std::span<const Entry> entries, auto shard_of, auto needs_tenure, auto use) {
    std::array<Shard*, kRowsAtOnce> rows;
    while (!entries.empty()) {
      const size_t count = std::min(entries.size(), rows.size());
      for (size_t i = 0; i < count; ++i) rows[i] = find(shard_of(entries[i]));
      for (size_t i = 0; i < count + kRowsAhead; ++i) {
        if (i < count) prefetch(rows[i], needs_tenure(entries[i]));
        if (i >= kRowsAhead) use(entries[i - kRowsAhead], rows[i - kRowsAhead]);
      }
      entries = entries.subspan(count);
    }
  }
  static constexpr size_t kRowsAtOnce = 128;

  // Free rows count too.
  size_t size() const { return size_; }
  Shard& at(size_t place) const { return blocks_[place / kRowsInBlock][place % kRowsInBlock]; }

 private:
  static constexpr size_t kHugePage = 2 << 20;
  static constexpr size_t kRowsInBlock = kHugePage / sizeof(Shard);

  static constexpr size_t kCacheLine = 64;
  // With the token, which shows whether there is a tenure.
  static constexpr size_t kBytesOfCopy = sizeof(Shard) - sizeof(Tenure) + sizeof(Epoch);

  static constexpr size_t kRowsAhead = 4;

  [[gnu::always_inline]] static void prefetch(const Shard* shard, bool with_tenure) {
    if (shard == nullptr) return;
    const char* row = reinterpret_cast<const char*>(shard);
    const size_t size = with_tenure ? sizeof(Shard) : kBytesOfCopy;
    for (size_t offset = 0; offset < size; offset += kCacheLine)
      __builtin_prefetch(row + offset, 1, 2);
    __builtin_prefetch(row + size - 1, 1, 2);
  }

  void add_block();

  const decltype(Options::advise) advise_;
  absl::flat_hash_map<uint32_t, uint32_t> places_;  // By shard.
  std::vector<Shard*> blocks_;  // Each is a huge page. Only the first `size_` rows exist.
  std::vector<uint32_t> free_;
  size_t size_ = 0;
};

}  // namespace tenure::replica
