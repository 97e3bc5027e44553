// What a page of tenures says to one server. The page's shares lie as in a page of shares.
//
//   share   a witness; the group's last loss; entries, in the order of the log
//   entry   a word of 4 bytes. From its lowest bit: its kind in 2 bits; five flags; the number of
//           servers in 5 bits; the shard's index in 20. The kind says what follows:
//   epoch   the epoch of the gains and losses that come next
//   loss    nothing
//   gain, change   four times the set's version, plus how the homes are given; the epoch in which
//           the tenure began; the shard's birth, if it is flagged; 2 bytes for each server; and,
//           only if the homes are listed, their number and 2 bytes for each
//
// Numbers are varints unless their size is given.
#pragma once

#include "pod/calls.h"
#include "pod/layout.h"

namespace tenure::pod {

// One entry, about one shard.
struct TenureNews {
  enum class Kind : uint8_t {
    kGained = 1,  // The server holds the shard in `epoch`.
    kLost,        // The shard has another primary in `epoch`, or none.
    kChanged,     // Somebody has changed the set, perhaps an operator.
  };

  Kind kind{};
  bool is_renewed = false;  // A gain that begins a tenure even if the server held the shard before.
  // The server has been a candidate from the start, and its daemon has never restarted. So its
  // copy has every acknowledged write, and the daemon may drop others without a takeover.
  bool is_own_copy_whole = false;
  // The homes are those that were drawn for the shard. To draw them takes longer than to read the
  // entry, so `set.homes` is then empty unless they are the set.
  bool has_drawn_homes = false;
  uint32_t shard = 0;
  Epoch epoch;
  // The set is the one that the leader had when it answered, in the tenure that began in this
  // epoch. So no earlier primary can change it any more, and no later one has.
  Epoch began;
  CandidatesAnswer set;
};

// Reads one server's share a few entries at a time, so that they stay in the processor's cache.
class TenureShareReader {
 public:
  static constexpr size_t kEntriesAtOnce = 32;

  TenureShareReader(ByteView share, const Layout& layout, GroupId group);

  // The log misses runs that end between two seals, so `is_own_copy_whole` counts only if the
  // server's process has met no other run either. This incarnation of it would have. 0: none.
  uint32_t witness() const { return witness_; }
  size_t entries_expected() const;
  // They last until the next call. Empty at the end of the share, or at an entry that is damaged.
  std::span<TenureNews> next();
  bool is_damaged() const { return !in_.ok(); }

 private:
  void read_set(uint32_t word, TenureNews& news);

  Reader in_;
  const Layout& layout_;
  const GroupId group_;
  uint32_t witness_ = 0;
  Epoch lost_through_;
  Epoch epoch_;
  std::array<TenureNews, kEntriesAtOnce> entries_;
};

// Lengthens a share by the one that follows it, so that the two are read as one. Either may be
// empty. Returns false, and changes nothing, if they differ in their witness or their loss.
bool append_tenures(Bytes& share, ByteView next);

// Writes one server's share. A mass failover has millions of entries, so each is put through a bare
// pointer.
class TenureShareWriter {
 public:
  enum Flag : uint32_t { kRenewed = 4, kOwnCopyWhole = 8, kInDoubt = 16, kNew = 32, kBorn = 64 };
  static constexpr int kCountShift = 7;
  static constexpr int kIndexShift = 12;
  static constexpr size_t kMostBytesOfEntry =
      sizeof(uint32_t) + 4 * kMaxVarintBytes + 2 * ownership::kMaxCandidates * sizeof(uint16_t);
  // Homes that are the set, or were drawn, take no room.
  enum class HomesAre : uint8_t { kTheSet, kDrawn, kListed, kDrawnLikeTheSet };
  static constexpr int kVersionShift = 2;

  struct Set {
    uint32_t flags = 0;
    uint64_t version = 0;
    Epoch began;
    Epoch born;
    HomesAre homes_are = HomesAre::kTheSet;
    std::span<const ServerId> homes;  // If they are listed.
  };

  bool empty() const { return used_ == 0; }
  ByteView bytes() const { return ByteView(bytes_).substr(0, used_); }

  // This comes first.
  void begin(uint32_t witness, Epoch lost_through);
  void add_epoch(Epoch epoch);
  void add_loss(uint32_t index) {
    char* out = with_room();
    put_word(out, TenureNews::Kind::kLost, index << kIndexShift);
    used_ = out - bytes_.data();
  }
  // The servers may be ids or plain numbers.
  void add_set(TenureNews::Kind kind, uint32_t index, Set set, const auto& servers) {
    char* out = with_room();
    const auto count = static_cast<uint32_t>(servers.size());
    const uint32_t flags = set.flags | (set.born != Epoch() ? uint32_t{kBorn} : 0);
    put_word(out, kind, index << kIndexShift | count << kCountShift | flags);
    put_varint(out, set.version << kVersionShift | static_cast<uint8_t>(set.homes_are));
    put_varint(out, set.began.value);
    if (set.born != Epoch()) put_varint(out, set.born.value);
    put_servers(out, servers);
    if (set.homes_are == HomesAre::kListed) {
      put_varint(out, set.homes.size());
      put_servers(out, set.homes);
    }
    used_ = out - bytes_.data();
  }

 private:
  static_assert(ownership::kMaxShardsPerGroup <= 1 << (32 - kIndexShift) &&
                ownership::kMaxCandidates < 1 << (kIndexShift - kCountShift));

  static void put_word(char*& out, TenureNews::Kind kind, uint32_t rest) {
    const uint32_t word = rest | static_cast<uint32_t>(kind);
    std::memcpy(std::exchange(out, out + sizeof word), &word, sizeof word);
  }
  static void put_servers(char*& out, const auto& servers) {
    for (const auto server : servers) {
      const auto id = static_cast<uint16_t>(ServerId(server).value);
      std::memcpy(std::exchange(out, out + sizeof id), &id, sizeof id);
    }
  }
  char* with_room() {
    if (used_ + kMostBytesOfEntry > bytes_.size()) bytes_.resize(2 * (used_ + kMostBytesOfEntry));
    return bytes_.data() + used_;
  }

  Bytes bytes_;  // With room beyond `used_`.
  size_t used_ = 0;
};

}  // namespace tenure::pod
