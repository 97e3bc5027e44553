#pragma once

#include "ownership/table.h"
#include "pod/core/tenure_news.h"

namespace tenure::pod {

// Writes a page of tenures: for each server's storage daemon, the shards that it gains or loses,
// and their sets. It takes the place of a PageWriter, so one pass over a failover lists all of its
// gains. A change of a tag tells a daemon nothing, and is left out.
class TenurePageWriter {
 public:
  // The page has the shares of these primaries, or with none of all servers. Every shard of the
  // epoch `whole` is a gain, unless that is 0.
  TenurePageWriter(const Layout& layout, const ownership::Table& table,
                   std::span<const int32_t> primaries, Epoch whole);

  // These three are as in a PageWriter.
  static bool has_shares() { return true; }
  void begin_listing(Epoch epoch, std::optional<uint32_t> failover = {});
  void add(int32_t server, uint32_t index, ownership::Value value, bool is_renewed = false) {
    if (wants(server))
      defer({index, server, value.primary == server ? Kind::kGained : Kind::kLost, is_renewed});
  }
  bool wants(int32_t server) const {
    return static_cast<uint32_t>(server) < shares_.size() && shares_[server].is_wanted;
  }
  // Tells the shard's primary of its set, unless the page has that already.
  void add_change(uint32_t index);
  // These two come after the last add.
  size_t count_sets();
  Bytes finish();

 private:
  using Kind = TenureNews::Kind;

  struct Entry {
    uint32_t index = 0;
    int32_t server = 0;  // A change has none yet.
    Kind kind{};
    bool is_renewed = false;
  };

  struct Share {
    TenureShareWriter out;
    uint32_t listing = 0;
    uint32_t last_index = 0;
    bool is_wanted = false;
    bool has_had_one_run = false;  // Its daemon, by a log that has lost nothing.
  };

  // An entry's rows are not in the processor's cache, so those of many are fetched side by side.
  void defer(Entry entry) {
    if (entry.kind != Kind::kLost) table_.prefetch(entry.index);
    deferred_[deferred_count_++] = entry;
    if (deferred_count_ == deferred_.size()) write_deferred();
  }
  void write_deferred();
  void write_move(int32_t server, uint32_t index, bool holds, bool is_renewed);
  void write_change(uint32_t index);
  Share& begun_share(int32_t server);
  void add_set(Share& share, TenureNews::Kind kind, uint32_t index, uint32_t flags, Epoch began);

  const Layout& layout_;
  const ownership::Table& table_;
  const Epoch whole_;
  std::vector<Share> shares_;  // By server.
  uint32_t listing_ = 0;
  Epoch epoch_;
  bool is_failover_ = false;
  std::vector<bool> has_told_primary_;  // By index: the page has the set for its present primary.
  size_t sets_ = 0;
  std::array<Entry, 32> deferred_;
  size_t deferred_count_ = 0;
};

}  // namespace tenure::pod
