#include "pod/core/tenure_news.h"

namespace tenure::pod {
namespace {

constexpr uint32_t kKindOfTenureEntry = 3;
// An entry of this kind gives the epoch of those that follow.
constexpr TenureNews::Kind kEpochEntry{};
// A gain with a set of two servers.
constexpr size_t kBytesOfUsualEntry = 11;

void read_servers(Reader& in, uint64_t count, ownership::ServerList& servers) {
  if (count > ownership::kMaxCandidates) return in.fail();
  for (; count > 0; --count) servers.emplace_back(in.fixed<uint16_t>());
}

}  // namespace

TenureShareReader::TenureShareReader(ByteView share, const Layout& layout, GroupId group)
    : in_(share), layout_(layout), group_(group) {
  get(in_, witness_);
  lost_through_ = Epoch(in_.varint());
}

size_t TenureShareReader::entries_expected() const {
  return in_.rest().size() / kBytesOfUsualEntry;
}

[[gnu::flatten]] std::span<TenureNews> TenureShareReader::next() {
  size_t count = 0;
  while (count < entries_.size() && !in_.rest().empty()) {
    const auto word = in_.fixed<uint32_t>();
    const auto kind = static_cast<TenureNews::Kind>(word & kKindOfTenureEntry);
    if (kind == kEpochEntry) {
      epoch_ = Epoch(in_.varint());
      continue;
    }
    TenureNews& news = entries_[count];
    news.kind = kind;
    news.shard = layout_.shard_at(group_, word >> TenureShareWriter::kIndexShift);
    news.epoch = epoch_;
    news.is_renewed = (word & TenureShareWriter::kRenewed) != 0;
    news.is_own_copy_whole = (word & TenureShareWriter::kOwnCopyWhole) != 0;
    news.set.servers.clear();
    news.set.homes.clear();
    if (kind != TenureNews::Kind::kLost) read_set(word, news);
    count += size_t{in_.ok()};
  }
  return std::span(entries_).first(count);
}

void TenureShareReader::read_set(uint32_t word, TenureNews& news) {
  using Writer = TenureShareWriter;
  using enum Writer::HomesAre;
  CandidatesAnswer& set = news.set;
  set.lost_through = lost_through_;
  set.in_doubt = (word & Writer::kInDoubt) != 0;
  set.is_new = (word & Writer::kNew) != 0;
  const uint64_t version_and_homes = in_.varint();
  set.version = version_and_homes >> Writer::kVersionShift;
  news.began = Epoch(in_.varint());
  set.born = Epoch((word & Writer::kBorn) != 0 ? in_.varint() : 0);
  read_servers(in_, word % (1 << Writer::kIndexShift) >> Writer::kCountShift, set.servers);
  const auto homes_are = Writer::HomesAre(version_and_homes % (1 << Writer::kVersionShift));
  news.has_drawn_homes = homes_are == kDrawn || homes_are == kDrawnLikeTheSet;
  if (homes_are == kListed) {
    read_servers(in_, in_.varint(), set.homes);
  } else if (homes_are != kDrawn) {
    for (const ServerId server : set.servers) set.homes.push_back(server);
  }
}

bool append_tenures(Bytes& share, ByteView next) {
  if (!share.empty() && !next.empty()) {
    Reader in(next);
    in.varint();
    in.varint();
    if (!share.starts_with(next.substr(0, next.size() - in.rest().size()))) return false;
    next = in.rest();
  }
  share.append(next);
  return true;
}

void TenureShareWriter::begin(uint32_t witness, Epoch lost_through) {
  char* out = with_room();
  put_varint(out, witness);
  put_varint(out, lost_through.value);
  used_ = out - bytes_.data();
}

void TenureShareWriter::add_epoch(Epoch epoch) {
  char* out = with_room();
  put_word(out, kEpochEntry, 0);
  put_varint(out, epoch.value);
  used_ = out - bytes_.data();
}

}  // namespace tenure::pod
