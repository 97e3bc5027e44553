#include "pod/deciding/tenure_pages.h"

#include <gtest/gtest.h>

#include "fabric/frame.h"
#include "pod/deciding/listings.h"
#include "pod/deciding/tenure_page_chain.h"
#include "pod/shapes.h"

namespace tenure::pod {
namespace {

using Kind = TenureNews::Kind;
using Told = std::vector<std::pair<Kind, uint32_t>>;

struct TenureShare {
  uint32_t witness = 0;
  std::vector<TenureNews> news;
};

// Empty if the share is damaged.
std::optional<TenureShare> read_tenures(ByteView share, const Layout& layout, GroupId group) {
  TenureShareReader in(share, layout, group);
  TenureShare read{in.witness()};
  for (auto some = in.next(); !some.empty(); some = in.next()) {
    for (TenureNews news : some) {
      if (news.kind != TenureNews::Kind::kLost && news.has_drawn_homes) {
        const auto drawn = layout.candidates().of(news.shard);
        news.set.homes.assign(drawn.begin(), drawn.end());
      }
      read.news.push_back(news);
    }
  }
  return in.is_damaged() ? std::nullopt : std::optional(read);
}

// Server 2 has the first two rows of group 0, and server 3 has the third.
class PageOfTenures : public testing::Test {
 protected:
  PageOfTenures() { table_.apply(ownership::Seal{Epoch(1), {{0, {2}}, {1, {2}}, {2, {3}}}}); }

  void change_set(uint32_t index, ownership::ServerList servers) {
    table_.apply(std::vector{ownership::NewSet{index, std::move(servers)}});
  }
  void fail_over(uint32_t index, int32_t taker) {
    table_.apply(ownership::HandOver{{table_.settled() + 1, {{index, {taker}}}}});
  }
  void seal() { table_.apply(ownership::Seal{table_.settled() + 1}); }
  // What the next page tells that server, by index.
  Told next_page(int32_t server) {
    TenurePageWriter writer(layout_, table_, {}, Epoch());
    uint64_t effort = 0;
    topic_ = list_tenures(table_, topic_, writer, effort);
    Page page(GroupId(0), writer.finish());
    Told told;
    if (page.share_of(server).empty()) return told;
    last_ = read_tenures(page.share_of(server), layout_, GroupId(0)).value().news;
    for (const TenureNews& news : last_)
      told.emplace_back(news.kind, layout_.index_of_shard(news.shard));
    return told;
  }

  const Layout layout_ = Layout::make(shape_of(5)).value();
  ownership::Table table_{3};
  Topic topic_ = Topic::changes(Epoch(2));
  std::vector<TenureNews> last_;
};

TEST_F(PageOfTenures, HasASetOnceHoweverOftenItHasChanged) {
  for (int count = 0; count < 100; ++count) change_set(0, {ServerId(2), ServerId(count % 2)});
  seal();
  EXPECT_EQ(next_page(2), (Told{{Kind::kChanged, 0}}));
  EXPECT_EQ(last_.at(0).set.version, 100);
  EXPECT_EQ(last_.at(0).set.servers, (ownership::ServerList{ServerId(2), ServerId(1)}));
}

TEST_F(PageOfTenures, TellsAPrimaryOfNewHomesWithTheSameVersion) {
  change_set(0, {ServerId(2), ServerId(1)});
  seal();
  next_page(2);
  for (const ownership::ServerList& homes : {ownership::ServerList{ServerId(4), ServerId(2)},
                                             table_.set_of(0).servers, ownership::ServerList()}) {
    table_.apply(ownership::NewHomes{0, {{0, {homes.begin(), homes.end()}}}});
    seal();
    EXPECT_EQ(next_page(2), (Told{{Kind::kChanged, 0}}));
    EXPECT_EQ(last_.at(0).set.homes, homes);
    EXPECT_EQ(last_.at(0).set.version, 1);
  }
}

TEST(PageOfHomes, HasBytesOnlyForHomesThatAreNeitherDrawnNorTheSet) {
  Shape shape = shape_of(8);
  shape.candidates = 3;
  const Layout layout = Layout::make(shape).value();
  ownership::Table table(1, layout.draw_of(GroupId(0)));
  const ownership::ServerList drawn = table.homes_of(0);
  const auto primary = static_cast<int32_t>(drawn[0].value);
  table.apply(ownership::Seal{Epoch(1), {{0, {primary}}}});
  const auto bytes_of_entry = [&] {
    TenurePageWriter writer(layout, table, {}, Epoch());
    writer.add_change(0);
    Page page(GroupId(0), writer.finish());
    const ByteView share = page.share_of(primary);
    EXPECT_EQ(read_tenures(share, layout, GroupId(0)).value().news.at(0).set.homes,
              table.homes_of(0));
    return share.size() - 2 * table.candidates_of(0).size();
  };
  const size_t least = bytes_of_entry();
  table.apply(std::vector{ownership::NewSet{0, {drawn[0]}}});
  EXPECT_EQ(bytes_of_entry(), least);
  table.apply(ownership::Succession{drawn[1], ServerId(8)});
  EXPECT_EQ(bytes_of_entry(), least + 1 + 2 * 3);
  table.apply(ownership::NewHomes{0, {{0, {drawn[0]}}}});
  EXPECT_EQ(bytes_of_entry(), least);
}

TEST_F(PageOfTenures, ASealRepeatsNoFailoverAndNoSetThatTheDaemonHasHad) {
  change_set(1, {ServerId(2)});
  fail_over(2, 2);
  EXPECT_EQ(next_page(2), (Told{{Kind::kGained, 2}, {Kind::kChanged, 1}}));
  seal();
  EXPECT_EQ(next_page(2), Told());
}

TEST_F(PageOfTenures, ASealBringsTheFailoversAndSetsThatTheDaemonHasMissed) {
  fail_over(2, 2);
  EXPECT_EQ(next_page(2), (Told{{Kind::kGained, 2}}));
  fail_over(0, 4);
  change_set(2, {ServerId(2)});
  seal();
  EXPECT_EQ(next_page(2), (Told{{Kind::kLost, 0}, {Kind::kChanged, 2}}));
}

TEST_F(PageOfTenures, ACheckpointSendsOnlyTheSetsThatHaveChanged) {
  change_set(1, {ServerId(2)});
  ASSERT_TRUE(table_.restore(table_.snapshot()));
  seal();
  EXPECT_EQ(next_page(2), (Told{{Kind::kChanged, 1}}));
}

TEST_F(PageOfTenures, ACheckpointKeepsTheDaemonsPlaceAmongTheSets) {
  change_set(1, {ServerId(2)});
  fail_over(2, 2);
  next_page(2);
  ASSERT_TRUE(table_.restore(table_.snapshot()));
  change_set(0, {ServerId(2)});
  seal();
  EXPECT_EQ(next_page(2), (Told{{Kind::kChanged, 0}}));
}

TEST_F(PageOfTenures, ALateDaemonGetsThePagesThatOthersHadInOneAnswer) {
  TenurePageChain chain;
  const auto write_page = [&](Instant until) {
    TenurePageWriter writer(layout_, table_, {}, Epoch());
    uint64_t effort = 0;
    const Topic topic = std::exchange(topic_, list_tenures(table_, topic_, writer, effort));
    chain.add(topic, topic_, std::make_shared<Page>(GroupId(0), writer.finish()), until);
  };
  const Topic first = topic_;
  fail_over(2, 2);
  write_page(Instant(1s));
  const Topic second = topic_;
  seal();
  write_page(Instant(2s));
  change_set(1, {ServerId(2)});
  seal();
  write_page(Instant(3s));

  const auto told_from = [&](Topic topic) {
    const WatchReply reply = chain.answer(topic, std::array{2});
    EXPECT_EQ(reply.next, topic_);
    Page page(GroupId(0), reply.page);
    const TenureShare share = read_tenures(page.share_of(2), layout_, GroupId(0)).value();
    Told told;
    for (const TenureNews& news : share.news)
      told.emplace_back(news.kind, layout_.index_of_shard(news.shard));
    return told;
  };
  EXPECT_EQ(told_from(first), (Told{{Kind::kGained, 2}, {Kind::kChanged, 1}}));
  EXPECT_EQ(told_from(second), (Told{{Kind::kChanged, 1}}));
  EXPECT_EQ(chain.answer(first, std::array{1, 2}).next, second);
  chain.forget_old(Instant(1500ms));
  EXPECT_TRUE(!chain.has(first) && chain.has(second));
}

TEST_F(PageOfTenures, AShareThatIsCutShortIsRefusedOrHasOnlyItsFirstEntries) {
  TenureShareWriter out;
  out.begin(7, Epoch(3));
  out.add_epoch(Epoch(9));
  const ownership::ServerList servers{ServerId(4095), ServerId(0)};
  out.add_set(Kind::kGained, 5, {TenureShareWriter::kInDoubt, 300, Epoch(8), Epoch(6)}, servers);
  const TenureShare whole = read_tenures(out.bytes(), layout_, GroupId(0)).value();
  EXPECT_EQ(whole.witness, 7);
  EXPECT_EQ(
      encode(whole.news.at(0).set),
      encode(CandidatesAnswer{{300, servers}, Epoch(3), true, Epoch(6), false, false, servers}));
  EXPECT_EQ(std::pair(whole.news[0].epoch, whole.news[0].began), std::pair(Epoch(9), Epoch(8)));
  for (size_t size = 0; size < out.bytes().size(); ++size) {
    const auto read = read_tenures(out.bytes().substr(0, size), layout_, GroupId(0));
    EXPECT_TRUE(!read || read->news.empty());
  }
}

// A page ends with the epoch in which it passes 32,768 entries. So at most it has those, and every
// shard once more as gained, as lost and as changed.
TEST_F(PageOfTenures, AtItsLargestFitsInAFrame) {
  constexpr size_t kRows = ownership::kMaxShardsPerGroup + (1 << 15);
  constexpr size_t kRestOfDelivery = 4 << 20;
  const Epoch last(uint64_t{1} << 41);  // Seventy years of the shortest epochs.
  const ownership::ServerList servers(ownership::kMaxCandidates, ServerId(kMaxServers - 1));
  TenureShareWriter row;
  for (const Kind kind : {Kind::kGained, Kind::kChanged})
    row.add_set(kind, ownership::kMaxShardsPerGroup - 1, {0, 1 << 27, last, last}, servers);
  row.add_loss(ownership::kMaxShardsPerGroup - 1);
  EXPECT_LE(kRows * row.bytes().size() + kRestOfDelivery, fabric::kMaxFrameBytes);
}

}  // namespace
}  // namespace tenure::pod
