// The pages in which a leader tells watches of values. It writes each once. Fan-out caches cut it
// up without reading the values, and only the watcher's own process expands it.
//
//   page of values   listings
//   page of shares   for each primary that has any, rising: the primary, and its listings as bytes
//   listing          its epoch; 0, or 1 + the number of the failover; entries; 0
//   entry            5 bytes. From the lowest bit: 1; is renewed; has a tag; 1 + its primary in 13
//                    bits; its index in 24. Then its tag in 4 bytes, if it has one
#pragma once

#include <map>

#include "pod/calls.h"
#include "pod/layout.h"

namespace tenure::pod {

// If an answer leads further than this, nothing changes in the rest of its epochs.
inline constexpr uint64_t kMostEpochsInPage = 64;

inline constexpr size_t kBytesOfPageEntry = 5;
// Listed in place of a primary for a number that no shard has.
inline constexpr int32_t kVacantInPage = kMaxServers;
static_assert(kVacantInPage + 1 < 1 << 13 && ownership::kMaxShardsPerGroup <= 1 << 24);

class PageWriter {
 public:
  explicit PageWriter(bool has_shares) : has_shares_(has_shares) {}

  bool has_shares() const { return has_shares_; }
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

  // An entry is stored as one word and its tag, whether or not it has one.
  static constexpr size_t kRoomForEntry = sizeof(uint64_t) + sizeof(uint32_t);

  // Makes the share, its room and the head of its listing, as far as it lacks them.
  Share& prepare(size_t slot);

  const bool has_shares_;
  std::vector<Share> shares_;  // By primary + 1.
  uint32_t listing_ = 0;
  Epoch epoch_;
  uint64_t kind_ = 0;
};

// Entries have a fixed size, since a processor cannot predict the lengths of varints.
inline void PageWriter::add(int32_t server, uint32_t index, ownership::Value value,
                            bool is_renewed) {
  const size_t slot = has_shares_ ? server + 1 : 0;
  const bool is_ready = slot < shares_.size() && shares_[slot].listing == listing_ &&
                        shares_[slot].used + kRoomForEntry <= shares_[slot].bytes.size();
  Share& share = is_ready ? shares_[slot] : prepare(slot);
  if (std::exchange(share.last_index, index) == index) return;
  const uint64_t has_tag = value.tag != 0 ? 1 : 0;
  const uint64_t entry = uint64_t{index} << 16 | static_cast<uint64_t>(value.primary + 1) << 3 |
                         has_tag << 2 | (is_renewed ? 3 : 1);
  char* const out = share.bytes.data() + share.used;
  share.used += kBytesOfPageEntry + has_tag * sizeof value.tag;
  std::memcpy(out, &entry, sizeof entry);
  std::memcpy(out + kBytesOfPageEntry, &value.tag, sizeof value.tag);
}

// Adds to a page of shares. Primaries must rise.
void put_share(Bytes& page, int32_t primary, ByteView listings);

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

  ByteView share_of(int32_t primary);

 private:
  const GroupId group_;
  const Bytes bytes_;
  std::vector<std::pair<int32_t, ByteView>> shares_;  // Empty until one is looked for.
  std::map<std::optional<int32_t>, Expansion> expansions_;
};

using SharedPage = std::shared_ptr<Page>;

}  // namespace tenure::pod
