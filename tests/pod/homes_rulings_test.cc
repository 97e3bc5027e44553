// A change of homes is made only for the shard, and in place of the homes, that its caller meant.

#include <gmock/gmock.h>

#include "ownership/set_request.h"
#include "pod/deciding/rulings.h"
#include "pod/shapes.h"

namespace tenure::pod {
namespace {

class HomesRulings : public testing::Test {
 protected:
  using enum Ruling::Verdict;
  using List = ownership::ServerList;
  static constexpr uint32_t kRow = 6;

  HomesRulings() { apply(ownership::Seal{Epoch(1)}); }

  static List list(std::initializer_list<uint32_t> ids) { return {ids.begin(), ids.end()}; }
  // Whatever follows a checkpoint must go as it would have gone without one.
  void apply(const ownership::Change& change) {
    ASSERT_TRUE(table.apply(encode(change)));
    ASSERT_TRUE(table.restore(table.snapshot()));
  }
  uint64_t version() const { return table.roster().map_version; }
  uint64_t new_map() {
    apply(ownership::Roster{version() + 1, layout.servers()});
    return version();
  }
  Epoch create(const List& homes) {
    apply(ownership::Births{{kRow, ownership::RequestId(++requests), homes}});
    return table.born(kRow);
  }
  Epoch replace_shard(const List& homes) {
    apply(ownership::Deaths{{kRow}});
    return create(homes);
  }
  // A try that has just been given its ticket.
  ListsRequest request(const List& homes, ownership::Premise premise, uint64_t made_on) {
    ListsRequest request{.ticket = new_map(), .premises = {std::move(premise)}, .made_on = made_on};
    request.lists.add(kRow, homes);
    return request;
  }
  ListsRequest request(const List& homes, ownership::Premise premise = {}) {
    return request(homes, std::move(premise), version());
  }
  Ruling rule_on(const ListsRequest& request) {
    if (const Judgement first = rulings.judge(request); first.index() == 1)
      apply(std::get<1>(first));
    return std::get<Ruling>(rulings.judge(request));
  }
  List homes() const { return table.homes_of(kRow); }

  const Layout layout = Layout::make(shape_of(8)).value();
  ownership::Table table{4};
  const Tuning tuning{};
  const Rulings rulings{layout, tuning, GroupId(0), table};
  uint64_t requests = 0;
};

TEST_F(HomesRulings, RefuseHomesThatNameAnotherBorn) {
  const Epoch old = create(list({1, 2}));
  const Epoch heir = replace_shard(list({1, 2}));
  const Ruling late = rule_on(request(list({3}), {old}));
  EXPECT_EQ(late.verdict, kMismatch);
  EXPECT_THAT(late.reason, testing::HasSubstr(fmt::format("`born` {}, not {}", heir, old)));
  EXPECT_EQ(homes(), list({1, 2}));
  EXPECT_EQ(rule_on(request(list({3}), {heir}, /*made_on=*/0)).verdict, kDecided);
  EXPECT_EQ(homes(), list({3}));
  EXPECT_EQ(rule_on(request(list({3}), {old})).verdict, kMismatch) << "though they are the same";
  apply(ownership::Deaths{{kRow}});
  EXPECT_EQ(rule_on(request(list({3}), {heir})).verdict, kMismatch);
}

TEST_F(HomesRulings, RefuseHomesThatReplaceOthersThanTheShardHas) {
  const Epoch born = create(list({1, 2}));
  // The pod's own moves have no ticket, and leave no stamp in the map.
  apply(ownership::NewHomes{0, {{kRow, {ServerId(1), ServerId(5)}}}});
  const Ruling stale = rule_on(request(list({3, 2}), {born, list({1, 2})}));
  EXPECT_EQ(stale.verdict, kMismatch);
  EXPECT_THAT(stale.reason, testing::HasSubstr("has the homes 1,5 now"));
  EXPECT_EQ(rule_on(request(list({3, 5}), {born, list({5, 1})})).verdict, kMismatch);
  EXPECT_EQ(rule_on(request(list({3, 5}), {born, List()})).verdict, kMismatch);
  EXPECT_EQ(homes(), list({1, 5}));
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(rule_on(request(list({3, 5}), {born, list({1, 5})})).verdict, kDecided);
    EXPECT_EQ(homes(), list({3, 5}));
  }
}

TEST_F(HomesRulings, GiveNoBareNumberToAShardThatMayBeYoungerThanTheCall) {
  const uint64_t made_on = new_map();
  create(list({1, 2}));
  replace_shard(list({4, 5}));
  EXPECT_EQ(rule_on(request(list({3}), {}, made_on)).verdict, kOvertaken);
  EXPECT_EQ(rule_on(request(list({3}), {}, made_on + 1)).verdict, kOvertaken)
      << "the log may have lagged";
  EXPECT_EQ(homes(), list({4, 5}));
  EXPECT_EQ(rule_on(request(list({3}), {}, made_on + 2)).verdict, kDecided);
  EXPECT_EQ(rule_on(request(list({6}))).verdict, kDecided);
}

TEST_F(HomesRulings, TakeABareNumberThatOnlyOneShardHasHad) {
  create(list({1, 2}));
  EXPECT_EQ(rule_on(request(list({3}))).verdict, kDecided);
}

TEST_F(HomesRulings, LeaveACreatedShardAloneWhenTheChangeThatPassedItIsRepeated) {
  const uint64_t made_on = new_map();
  create(list({1, 2}));
  const auto raise_total = [&] {
    ListsRequest growth = request(list({3}), {}, made_on);
    growth.rows_after = 8;
    return rule_on(growth).verdict;
  };
  EXPECT_EQ(raise_total(), kDecided);
  new_map();
  apply(ownership::Growth{8});
  EXPECT_EQ(raise_total(), kOvertaken);
  EXPECT_EQ(homes(), list({1, 2}));
}

TEST_F(HomesRulings, CallNoChangeDecidedThatALaterOneHasKeptFromBeingMade) {
  const Epoch born = create(list({1, 2}));
  const ListsRequest first = request(list({4, 5}));
  const ListsRequest same = request(list({1, 3}), {born, list({1, 2})});
  ASSERT_EQ(rule_on(request(list({1, 3}), {born, list({1, 2})})).verdict, kDecided);
  EXPECT_EQ(rule_on(first).verdict, kRefused);
  EXPECT_EQ(rule_on(same).verdict, kDecided) << "another try of its call may have come first";
  EXPECT_EQ(homes(), list({1, 3}));
}

TEST_F(HomesRulings, WriteNothingForACheck) {
  create(list({1, 2}));
  ListsRequest check = request(list({3}));
  check.only_checks = true;
  EXPECT_EQ(rule_on(check).verdict, kDecided);
  EXPECT_EQ(homes(), list({1, 2}));
}

// A version tells the shards of a number apart, until a loss lets it be given out again.
TEST_F(HomesRulings, LetNoResetOfALostShardReachTheNextOfItsNumber) {
  const ownership::Table kept = table;
  ownership::SetRequest reset{.index = kRow, .servers = list({7}), .resets = true};
  reset.born = create(list({1, 2}));
  reset.version = table.set_of(kRow).version;
  ASSERT_EQ(verdict_on(table, std::nullopt, reset), std::nullopt);
  table = kept;
  table.write_off(Epoch(80), true);
  apply(ownership::Seal{Epoch(81)});
  create(list({4, 5}));
  ASSERT_EQ(table.set_of(kRow).version, reset.version);
  EXPECT_EQ(verdict_on(table, std::nullopt, reset), ownership::SetVerdict::kConflict);
}

}  // namespace
}  // namespace tenure::pod
