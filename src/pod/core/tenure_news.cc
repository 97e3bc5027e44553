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
  while (servers.size() < count) servers.emplace_back(in.fixed<uint16_t>());
}

void read_set(Reader& in, uint32_t word, Epoch lost_through, const Layout& layout,
              TenureNews& news) {
  using Writer = TenureShareWriter;
  news.is_renewed = (word & Writer::kRenewed) != 0;
  news.is_own_copy_whole = (word & Writer::kOwnCopyWhole) != 0;
  CandidatesAnswer& set = news.set;
  set.lost_through = lost_through;
  set.in_doubt = (word & Writer::kInDoubt) != 0;
  set.is_new = (word & Writer::kNew) != 0;
  const uint64_t version_and_homes = in.varint();
  set.version = version_and_homes >> Writer::kVersionShift;
  news.began = Epoch(in.varint());
  if ((word & Writer::kBorn) != 0) set.born = Epoch(in.varint());
  read_servers(in, word % (1 << Writer::kIndexShift) >> Writer::kCountShift, set.servers);
  const auto homes_are = Writer::HomesAre(version_and_homes % (1 << Writer::kVersionShift));
  if (homes_are == Writer::HomesAre::kTheSet) {
    set.homes = set.servers;
  } else if (homes_are == Writer::HomesAre::kDrawn) {
    for (const ServerId home : layout.candidates().of(news.shard)) set.homes.push_back(home);
  } else {
    read_servers(in, in.varint(), set.homes);
  }
}

}  // namespace

std::optional<TenureShare> read_tenures(ByteView share, const Layout& layout, GroupId group) {
  Reader in(share);
  TenureShare read;
  get(in, read.witness);
  const Epoch lost_through(in.varint());
  read.news.reserve(share.size() / kBytesOfUsualEntry);
  for (Epoch epoch; !in.rest().empty();) {
    const auto word = in.fixed<uint32_t>();
    const auto kind = static_cast<TenureNews::Kind>(word & kKindOfTenureEntry);
    if (kind == kEpochEntry) {
      epoch = Epoch(in.varint());
      continue;
    }
    TenureNews& news = read.news.emplace_back();
    news.kind = kind;
    news.shard = layout.shard_at(group, word >> TenureShareWriter::kIndexShift);
    news.epoch = epoch;
    if (kind != TenureNews::Kind::kLost) read_set(in, word, lost_through, layout, news);
  }
  return in.ok() ? std::optional(std::move(read)) : std::nullopt;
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
