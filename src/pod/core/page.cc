#include "pod/core/page.h"

#include <algorithm>

namespace tenure::pod {
namespace {

// A listing costs about as much as this many entries.
constexpr size_t kEffortOfListing = 16;

// Fills the columns of a Settled or of a Failover, and returns the shards that are renewed.
template <typename Listing>
std::vector<uint32_t> read_entries(Reader& in, const Layout& layout, Listing& listing) {
  std::vector<uint32_t> renewed;
  const size_t most = in.rest().size() / kBytesOfPageEntry;
  const auto resize = [&](size_t count) {
    listing.shards.resize(count);
    listing.primaries.resize(count);
    listing.tags.resize(count);
  };
  resize(most);
  // The loop keeps all that it needs in registers.
  const std::span shards(listing.shards);
  const std::span primaries(listing.primaries);
  const std::span tags(listing.tags);
  const uint32_t first = layout.shard_at(listing.group, 0);
  const uint32_t stride = layout.shard_at(listing.group, 1) - first;
  ByteView rest = in.rest();
  size_t count = 0;
  for (; rest.size() >= kBytesOfPageEntry && rest.front() != 0; ++count) {
    const auto low = static_cast<uint8_t>(rest.front());
    uint32_t high = 0;
    std::memcpy(&high, &rest[1], sizeof high);
    rest.remove_prefix(kBytesOfPageEntry);
    shards[count] = first + (high >> 8) * stride;
    primaries[count] = static_cast<int32_t>((high & 0xff) << 5 | low >> 3) - 1;
    if (primaries[count] == kVacantInPage) {
      primaries[count] = ownership::kNoPrimary;
      listing.vacant.push_back(shards[count]);
    }
    if ((low & 2) != 0) renewed.push_back(shards[count]);
    if ((low & 4) == 0) continue;
    if (rest.size() < sizeof tags[count]) {
      rest = {};
      break;
    }
    std::memcpy(&tags[count], rest.data(), sizeof tags[count]);
    rest.remove_prefix(sizeof tags[count]);
  }
  resize(count);
  in.take(in.rest().size() - rest.size());
  if (in.fixed<uint8_t>() != 0) in.fail();
  if (!in.rest().empty()) {
    listing.shards.shrink_to_fit();
    listing.primaries.shrink_to_fit();
    listing.tags.shrink_to_fit();
  }
  std::ranges::sort(renewed);
  std::ranges::sort(listing.vacant);
  return renewed;
}

}  // namespace

void put_share(Bytes& page, int32_t primary, ByteView listings) {
  put(page, primary);
  Codec<Bytes>::put(page, listings);
}

void PageWriter::begin_listing(Epoch epoch, std::optional<uint32_t> failover) {
  ++listing_;
  epoch_ = epoch;
  kind_ = failover ? uint64_t{*failover} + 1 : 0;
}

PageWriter::Share& PageWriter::prepare(size_t slot) {
  if (slot >= shares_.size()) shares_.resize(slot + 1);
  Share& share = shares_[slot];
  // The end of the last listing, the head of this one, and an entry.
  const size_t needed = share.used + 1 + 2 * kMaxVarintBytes + kRoomForEntry;
  if (needed > share.bytes.size()) share.bytes.resize(2 * needed);
  if (std::exchange(share.listing, listing_) == listing_) return share;
  char* out = share.bytes.data() + share.used;
  if (share.used != 0) put_varint(out, 0);
  put_varint(out, epoch_.value);
  put_varint(out, kind_);
  share.used = out - share.bytes.data();
  share.last_index = UINT32_MAX;
  return share;
}

Bytes PageWriter::finish() {
  size_t size = 0;
  for (Share& share : shares_) {
    if (share.used == 0) continue;
    share.bytes.resize(share.used);
    put_varint(share.bytes, 0);
    size += share.bytes.size() + kMaxVarintBytes;
  }
  if (!has_shares_) return shares_.empty() ? Bytes() : std::move(shares_.front().bytes);
  Bytes page;
  page.reserve(size);
  int32_t primary = ownership::kNoPrimary;
  for (const Share& share : shares_) {
    if (share.used != 0) put_share(page, primary, share.bytes);
    ++primary;
  }
  return page;
}

ByteView Page::share_of(int32_t primary) {
  if (shares_.empty()) {
    for (Reader in(bytes_); !in.rest().empty();) {
      int32_t owner = 0;
      get(in, owner);
      const ByteView listings = in.take(in.varint());
      if (shares_.empty() || shares_.back().first < owner) shares_.emplace_back(owner, listings);
    }
  }
  const auto found =
      std::ranges::lower_bound(shares_, primary, {}, &std::pair<int32_t, ByteView>::first);
  return found != shares_.end() && found->first == primary ? found->second : ByteView();
}

Bytes Page::part_for(std::span<const int32_t> primaries) {
  if (primaries.empty()) return bytes_;
  Bytes part;
  for (const int32_t primary : primaries) {
    if (const ByteView share = share_of(primary); !share.empty()) put_share(part, primary, share);
  }
  return part;
}

const Page::Expansion& Page::expand(const Layout& layout, std::optional<int32_t> primary,
                                    size_t& effort) {
  const auto [entry, is_new] = expansions_.try_emplace(primary);
  Expansion& expansion = entry->second;
  if (!is_new) return expansion;
  for (Reader in(primary ? share_of(*primary) : bytes_); !in.rest().empty();) {
    const Epoch epoch(in.varint());
    if (const uint64_t kind = in.varint(); kind == 0) {
      Settled settled{group_, epoch};
      settled.renewed = read_entries(in, layout, settled);
      effort += kEffortOfListing + settled.shards.size();
      if (in.ok()) expansion.epochs.push_back(std::make_shared<Settled>(std::move(settled)));
    } else {
      Failover failover{group_, epoch, static_cast<uint32_t>(kind - 1)};
      read_entries(in, layout, failover);
      effort += kEffortOfListing + failover.shards.size();
      if (in.ok()) expansion.failovers.push_back(std::make_shared<Failover>(std::move(failover)));
    }
  }
  return expansion;
}

}  // namespace tenure::pod
