// A record costs what it changes, or else its cost is counted as its work. Takeovers, reads of old
// epochs and checkpoints all go by that count.
//
// Each story repeats a few records that change one shard, in a small group and in a large one.

#include <gtest/gtest.h>

#include "base/check.h"
#include "floods/steps.h"
#include "ownership/ledger.h"
#include "ownership/seal.h"

namespace tenure::ownership {
namespace {

constexpr uint32_t kSmall = 1 << 12, kLarge = 1 << 17;
constexpr uint32_t kRounds = 20;
// Work is counted in bytes of ordinary records, which take about so many steps each.
constexpr uint64_t kStepsPerByte = 16;
// The first five servers hold the shards. The others hold only what a story gives them.
constexpr ServerId kA(0), kB(1), kC(2), kSpare(5), kOther(6);

// Every shard has a set of three, and its first server as its primary.
class Group {
 public:
  explicit Group(uint32_t shards)
      : ledger_(
            shards, [this] { return next(); }, {}, draw()) {
    TENURE_CHECK(ledger_.restore({}));
    seal();
    std::vector<NewSet> sets;
    for (uint32_t index = 0; index < shards; ++index)
      sets.push_back({index, table().set_of(index).servers});
    apply(sets);
    seal();
    TENURE_CHECK(ledger_.restore(ledger_.snapshot()));
  }

  const Table& table() const { return ledger_.table(); }
  Epoch next() const { return table().settled() + 1; }
  uint32_t last() const { return table().size() - 1; }
  Seal next_seal() const { return make_seal(table(), {next(), {}, servers()}); }
  // Of the first shard and the last, so that a pass from one to the other shows.
  Early two_moves() const {
    const Value value{static_cast<int32_t>((round % 2 == 0 ? kSpare : kOther).value), round};
    return {next(), {{0, value}, {last(), value}}};
  }

  void apply(const Change& change) {
    const Bytes bytes = encode(change);
    const uint64_t steps_before = steps_so_far(), work_before = ledger_.work_in_bytes();
    TENURE_CHECK(ledger_.apply(bytes));
    cost.steps += steps_so_far() - steps_before;
    cost.work += ledger_.work_in_bytes() - work_before;
    cost.kinds.insert(change.index());
  }
  void apply_and_seal(const Change& change) {
    apply(change);
    seal();
  }
  void seal() { apply(next_seal()); }
  void give_set(uint32_t index, const ServerList& servers) {
    apply_and_seal(std::vector{NewSet{index, servers}});
  }
  void fail_over() {
    apply(make_failover(
              table(), servers(), [](Epoch) { return Proposals(); }, next())
              .value());
  }
  void lose_records() {
    ledger_.write_off();
    seal();
  }

  struct Cost {
    uint64_t steps = 0;
    uint64_t work = 0;
    std::set<size_t> kinds;
  } cost;
  uint32_t round = 0;
  std::vector<Life> lives{7, Life::kAlive};
  std::optional<Excusal> excusal;

 private:
  static GroupDraw draw() {
    return {{std::vector{RackId(0), RackId(1), RackId(2), RackId(3), RackId(4)}, 3, 1}};
  }
  Servers servers() const { return {.lives = lives, .excusal = excusal}; }

  Ledger ledger_;
};

struct Story {
  std::string name;
  std::function<void(Group&)> round;
  // Otherwise not even its work may grow, since that brings checkpoints, which fill the disks.
  bool may_pass_over_rows = false;
};
using Stories = std::vector<Story>;

// A new kind of record does not compile until it has a story.
template <typename Record>
Stories stories_of() = delete;

template <>
Stories stories_of<Seal>() {
  const auto orphan_one = [](Group& group) {
    if (group.round > 0) return;
    group.give_set(0, {kSpare});
    group.lives[kSpare.value] = Life::kDead;
  };
  return {{"nothing moves", [](Group& group) { group.seal(); }},
          {"two shards move",
           [](Group& group) {
             group.apply(Seal{group.next(), group.two_moves().values});
           }},
          {"a daemon restarts",
           [](Group& group) { group.apply(Seal{.epoch = group.next(), .new_runs = {kA}}); }},
          {"a tenure is renewed",
           [](Group& group) { group.apply(Seal{.epoch = group.next(), .renewed = {7}}); }},
          {"a shard has no live candidate",
           [=](Group& group) {
             orphan_one(group);
             group.seal();
           }},
          {"an earlier release wrote a view for such a shard",
           [=](Group& group) {
             orphan_one(group);
             const Servers servers{group.lives};
             const Loads loads(group.table(), group.lives.size());
             group.apply(Seal{.epoch = group.next(),
                              .view = loads.view(group.table(), servers, group.lives)});
           },
           true},
          {"the shards of a restarted server wait", [](Group& group) {
             if (group.round == 0) {
               group.apply(
                   View{.servers = View::Servers(5, {Life::kDoubtful, false}), .runs = {{kA, 2}}});
             }
             group.seal();
             EXPECT_TRUE(group.table().has_ended_tenures());
           }}};
}

template <>
Stories stories_of<std::vector<Early>>() {
  return {{"two shards move at once",
           [](Group& group) { group.apply_and_seal(std::vector{group.two_moves()}); }}};
}

template <>
Stories stories_of<Growth>() {
  return {{"a shard is added", [](Group& group) { group.apply(Growth{group.last() + 2}); }}};
}

template <>
Stories stories_of<Failovers>() {
  return {{"two shards fail over",
           [](Group& group) { group.apply_and_seal(Failovers{{group.two_moves()}}); }},
          {"they do so twice", [](Group& group) {
             const Early second{group.next() + 1, group.two_moves().values};
             group.apply_and_seal(Failovers{{group.two_moves(), second}});
             group.seal();
           }}};
}

ServerList set_without_last_primary(const Group& group) {
  return {group.round % 2 == 0 ? kSpare : kOther, kB};
}

template <>
Stories stories_of<std::vector<NewSet>>() {
  return {{"a set leaves out its primary",
           [](Group& group) { group.give_set(0, set_without_last_primary(group)); }}};
}

template <>
Stories stories_of<OldSets>() {
  return {{"a set of format 4 leaves out its primary", [](Group& group) {
             group.apply_and_seal(OldSets{{{0, set_without_last_primary(group)}}});
           }}};
}

template <>
Stories stories_of<OperatorSets>() {
  return {{"one set shrinks, and another is reset", [](Group& group) {
             const ServerId server = set_without_last_primary(group).front();
             group.apply_and_seal(OperatorSets{{{0, {kA, kB}}}, {{group.last(), server}}});
           }}};
}

template <>
Stories stories_of<NewHomes>() {
  const auto rehome = [](bool sets_follow, Group& group) {
    const ServerId server = set_without_last_primary(group).front();
    group.apply_and_seal(NewHomes{group.round + 1, {{group.last(), {server}}}, sets_follow});
  };
  return {{"a shard gets other homes", std::bind_front(rehome, false)},
          {"its set follows them", std::bind_front(rehome, true)}};
}

template <>
Stories stories_of<Succession>() {
  return {{"a home is replaced again and again",
           [](Group& group) {
             const ServerId from = group.table().homes().successor_of(kA);
             group.apply_and_seal(Succession{from, ServerId(10 + group.round)});
           },
           true}};
}

template <>
Stories stories_of<ForcedSets>() {
  return {{"a forced set leaves out its primary", [](Group& group) {
             group.apply(Seal{.epoch = group.next(), .new_runs = {kSpare, kOther}});
             group.apply_and_seal(ForcedSets{{}, {{0, set_without_last_primary(group)}}, {0}});
           }}};
}

template <>
Stories stories_of<NewLists>() {
  return {{"a list leaves out its primary", [](Group& group) {
             if (group.round == 0) group.apply_and_seal(Growth{group.last() + 2});
             const ServerId server = set_without_last_primary(group).front();
             group.apply_and_seal(NewLists{group.round + 1, {{group.last(), {server}}}, true});
           }}};
}

template <>
Stories stories_of<OldMapRecord>() {
  return {{"the map changes",
           [](Group& group) { group.apply_and_seal(OldMapRecord{group.round + 1}); }}};
}

template <>
Stories stories_of<Refusals>() {
  return {{"two proposals are refused",
           [](Group& group) { group.apply_and_seal(Refusals{{group.two_moves()}}); }}};
}

template <>
Stories stories_of<EndedDoubts>() {
  return {{"the last doubts end one by one", [](Group& group) {
             const uint32_t first = group.last() - 2 * kRounds;
             if (group.round == 0) {
               group.lose_records();
               EndedDoubts most{std::vector<uint32_t>(first)};
               std::iota(most.indexes.begin(), most.indexes.end(), 0);
               group.apply(most);
             }
             group.apply(EndedDoubts{{first + group.round}});
           }}};
}

Roster roster_without_spare(const Group& group) {
  return {group.round + 1, 7, {{kSpare, Standing::kLeaving}}};
}

template <>
Stories stories_of<Roster>() {
  return {{"a server is leaving",
           [](Group& group) { group.apply_and_seal(roster_without_spare(group)); }}};
}

template <>
Stories stories_of<Retirement>() {
  return {{"it retires", [](Group& group) {
             group.apply(roster_without_spare(group));
             group.apply_and_seal(Retirement{{kSpare}});
           }}};
}

std::function<void(Group&)> evict_spare_by(const Change& record) {
  return [=](Group& group) {
    group.give_set(0, {kSpare});
    group.give_set(0, {kSpare, kB});
    group.apply_and_seal(record);
    EXPECT_EQ(group.table().values()[0].primary, kB.value);
  };
}

template <>
Stories stories_of<Eviction>() {
  return {{"a server leaves its only set", evict_spare_by(Eviction{kSpare}), true}};
}

template <>
Stories stories_of<Evictions>() {
  return {{"a server leaves a named set", evict_spare_by(Evictions{kSpare, {0}})},
          {"a server is kept out of a set", [](Group& group) {
             group.apply_and_seal(Evictions{kSpare, {0}, Evictions::Kind::kKeepOut});
           }}};
}

template <>
Stories stories_of<std::vector<Claim>>() {
  return {{"a shard is claimed by ever another run", [](Group& group) {
             group.apply_and_seal(std::vector{Claim{0, group.table().settled(), kA, group.round}});
           }}};
}

template <>
Stories stories_of<View>() {
  return {{"a server with one shard dies",
           [](Group& group) {
             if (group.round == 0) group.give_set(0, {kSpare, kOther});
             group.lives.assign(group.lives.size(), Life::kAlive);
             group.lives[group.table().values()[0].primary] = Life::kDead;
             group.fail_over();
             group.seal();
           },
           true},
          {"a server with one copy dies",
           [](Group& group) {
             group.give_set(0, {kA, kSpare});
             group.lives[kSpare.value] = Life::kDead;
             group.excusal = {1, {kSpare}};
             group.fail_over();
             EXPECT_EQ(group.table().set_of(0).servers, ServerList{kA});
           },
           true}};
}

template <>
Stories stories_of<std::vector<OutOfSync>>() {
  const auto flap = [](Group& group, ServerId server) {
    group.give_set(0, {kA});
    group.give_set(0, {kA, kB, server});
    group.apply_and_seal(std::vector{OutOfSync{kA, group.next(), {server}}});
    EXPECT_EQ(group.table().set_of(0).servers, (ServerList{kA, kB}));
  };
  return {{"a copy flaps", [=](Group& group) { flap(group, kC); }},
          {"a copy on ever another server is dropped",
           [=](Group& group) { flap(group, ServerId(10 + group.round)); }, true}};
}

template <>
Stories stories_of<HandOver>() {
  return {{"two shards are handed over",
           [](Group& group) { group.apply_and_seal(HandOver{group.two_moves()}); }},
          {"two shards are resigned", [](Group& group) {
             const Early moves = group.two_moves();
             group.apply_and_seal(HandOver{moves, {moves.values[0].index, moves.values[1].index}});
           }}};
}

void create(Group& group, uint32_t index) {
  group.apply_and_seal(Births{{index, RequestId(group.round + 1), {kA, kB}, 0}});
}

template <>
Stories stories_of<Births>() {
  return {{"a shard is created", [](Group& group) { create(group, group.last() + 1); }}};
}

template <>
Stories stories_of<Deaths>() {
  return {{"a shard is deleted and created again",
           [](Group& group) {
             group.apply_and_seal(Deaths{{group.last()}, group.next()});
             create(group, group.last());
           }},
          {"half of the numbers are barred", [](Group& group) {
             Deaths deaths{std::vector<uint32_t>(group.round == 0 ? group.last() / 2 : 0),
                           group.next() + 1000,
                           {{RequestId(group.round + 1)}}};
             std::iota(deaths.indexes.begin(), deaths.indexes.end(), 0);
             group.apply_and_seal(deaths);
           }}};
}

// The first rounds may make columns and indexes, which happens once between checkpoints.
Group::Cost cost_of(const Story& story, uint32_t shards) {
  Group group(shards);
  for (; group.round < 2 * kRounds; ++group.round) {
    if (group.round == kRounds) group.cost = {};
    story.round(group);
  }
  return group.cost;
}

void check_stories(size_t kind, const Stories& stories) {
  EXPECT_FALSE(stories.empty()) << "kind " << kind;
  for (const Story& story : stories) {
    SCOPED_TRACE(story.name);
    const Group::Cost small = cost_of(story, kSmall), large = cost_of(story, kLarge);
    EXPECT_TRUE(large.kinds.contains(kind)) << "the story has no record of its own kind";
    EXPECT_GT(small.steps, 20 * kRounds) << "the table's steps are not being counted";
    EXPECT_LE(large.steps, small.steps * 3 / 2 + large.work * kStepsPerByte);
    EXPECT_TRUE(story.may_pass_over_rows || large.work <= small.work * 3 / 2)
        << "the work grows from " << small.work << " to " << large.work;
  }
}

TEST(ReplayCost, OfEveryKindOfRecordDoesNotGrowWithTheGroupOrIsCountedAsWork) {
  []<size_t... kKinds>(std::index_sequence<kKinds...>) {
    (check_stories(kKinds, stories_of<std::variant_alternative_t<kKinds, Change>>()), ...);
  }
  (std::make_index_sequence<std::variant_size_v<Change>>());
}

}  // namespace
}  // namespace tenure::ownership
