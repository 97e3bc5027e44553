// The pages in which a leader tells watches of values. It writes each once. Fan-out caches cut it
// up without reading the values, and only the watcher's own process expands it.
//
//   page of values   listings
//   page of shares   for each primary that has any, rising: the primary, and its listings as bytes
//   listing          its epoch; 0, or 1 + the number of the failover; entries; 0
//   entry            1 + (the step from the last index, zigzag) * 4 + has a tag * 2 + is renewed;
//                    1 + its primary; its tag in 4 bytes, if it has one
#pragma once

#include <map>

#include "pod/calls.h"
#include "pod/layout.h"

namespace tenure::pod {

// If an answer leads further than this, nothing changes in the rest of its epochs.
inline constexpr uint64_t kMostEpochsInPage = 64;

class PageWriter {
 public:
  explicit PageWriter(bool has_shares) : has_shares_(has_shares) {}

  // What follows belongs to a settled epoch, or to a failover. An empty listing is left out.
  void begin_listing(Epoch epoch, std::optional<uint32_t> failover = {});
  // Lists the shard for this server, unless it has just done so.
  void add(int32_t server, uint32_t index, ownership::Value value, bool is_renewed = false);
  Bytes finish();

 private:
  struct Share {
    Bytes bytes;  // With room beyond `used`.
    size_t used = 0;
    uint32_t listing = 0;
    uint32_t last_index = 0;
  };

  // The end of one listing, the head of the next, an entry, and the end of that listing.
  static constexpr size_t kRoomForEntry = 4 * kMaxVarintBytes + sizeof(uint32_t) + 2;

  const bool has_shares_;
  std::vector<Share> shares_;  // By primary + 1.
  uint32_t listing_ = 0;
  Epoch epoch_;
  uint64_t kind_ = 0;
};

inline void PageWriter::add(int32_t server, uint32_t index, ownership::Value value,
                            bool is_renewed) {
  const size_t slot = has_shares_ ? server + 1 : 0;
  if (slot >= shares_.size()) shares_.resize(slot + 1);
  Share& share = shares_[slot];
  const bool is_first = std::exchange(share.listing, listing_) != listing_;
  const uint32_t last_index = std::exchange(share.last_index, index);
  if (!is_first && last_index == index) return;
  if (share.used + kRoomForEntry > share.bytes.size()) {
    share.bytes.resize(2 * (share.used + kRoomForEntry));
  }
  char* const start = share.bytes.data();
  char* out = start + share.used;
  if (is_first) {
    if (out != start) put_varint(out, 0);
    put_varint(out, epoch_.value);
    put_varint(out, kind_);
  }
  const int64_t step = int64_t{index} - (is_first ? 0 : last_index);
  const uint64_t zigzag = step < 0 ? -2 * step - 1 : 2 * step;
  put_varint(out, 1 + zigzag * 4 + (value.tag != 0 ? 2 : 0) + (is_renewed ? 1 : 0));
  put_varint(out, value.primary + 1);
  if (value.tag != 0) {
    std::memcpy(out, &value.tag, sizeof value.tag);
    out += sizeof value.tag;
  }
  share.used = out - start;
}

// A page as it has arrived, for all in this process who read it. Any bytes may have been given.
class Page {
 public:
  // Only the epochs that list something.
  struct Expansion {
    SharedEpochs epochs;
    SharedFailovers failovers;
  };

  Page(GroupId group, Bytes bytes) : group_(group), bytes_(std::move(bytes)) {}
  Page(const Page&) = delete;
  Page& operator=(const Page&) = delete;

  GroupId group() const { return group_; }
  const Bytes& bytes() const { return bytes_; }
  // A page with the shares of these primaries, which rise. With none, all of this one.
  Bytes part_for(std::span<const int32_t> primaries);
  // That primary's share, or without one a page of values. Each is worked out once, which adds
  // about its number of entries to `effort`.
  const Expansion& expand(const Layout& layout, std::optional<int32_t> primary, size_t& effort);

 private:
  ByteView share_of(int32_t primary);

  const GroupId group_;
  const Bytes bytes_;
  std::vector<std::pair<int32_t, ByteView>> shares_;  // Empty until one is looked for.
  std::map<std::optional<int32_t>, Expansion> expansions_;
};

using SharedPage = std::shared_ptr<Page>;

}  // namespace tenure::pod
