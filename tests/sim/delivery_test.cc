// A call reaches its leader by a connection, by mail or through the proxy. Where all of them fail
// it is soon answered UNAVAILABLE, and a server of the leader's own cell serves it.

#include <gtest/gtest.h>

#include <set>

#include "sim/cells_of_eight.h"

namespace tenure::sim {
namespace {

using Routing = CellsOfEight;

TEST_F(Routing, CallsGoRoundALeaderThatTakesNoConnection) {
  pod.wire.cut(around({cell(0).front()}, {.memory = false, .spares_signals = true}));
  for (const ServerId via : {cell(0).back(), cell(1).front(), cell(2).back()}) {
    EXPECT_TRUE(reads_first_shard(via, 1s)) << via.value;
    EXPECT_TRUE(reads_first_shard(via, 50ms)) << via.value;
  }
}

// At a short timeout, a busy loop would otherwise make every asker dial the leader's whole cell.
TEST(ShortTimeout, SendsNoCallRoundAConnectionThatIsOnlyBrieflyStuck) {
  Plan plan = calm_plan(1, 16, 5, 16);
  plan.tuning = pod::tuning_for(16, plan.shape.epoch, 3ms, 15ms);
  plan.load = {};
  Simulation simulation(plan);
  Pod& pod = simulation.pod;
  simulation.harness.scheduler.run_for(1s);
  std::vector<bool> leader(16);
  leader[0] = true;
  pod.wire.cut({.picked = leader, .memory = false, .spares_signals = true});
  size_t detours = 0;
  pod.hooks.sending = [&](Traffic, ServerId from, ServerId, ByteView sent) {
    if (from == ServerId(15)) detours += items_in<pod::Forwarded>(sent).size();
  };
  simulation.clients.read(pod.processes.back(), Epoch(0), {0}, [](const auto&) {});
  simulation.harness.scheduler.run_for(150ms);
  EXPECT_EQ(detours, 0);
  simulation.harness.scheduler.run_for(50ms);
  EXPECT_GT(detours, 0);
}

class CellWithoutConnections : public CellsOfEight {
 protected:
  using CellsOfEight::CellsOfEight;

  void close(uint32_t id) {
    pod.wire.cut(around(cell(id), {.memory = false, .spares_signals = true}));
    closed_.insert(id);
  }
  void cut_memories_between(uint32_t one, uint32_t other) {
    pod.wire.cut(around(cell(one), {.messages = false, .only_from = cell(other)}));
    without_memories_.insert({{one, other}, {other, one}});
  }
  // Whether a call can go by a connection, or through the proxy, which is in the next cell.
  bool has_way(uint32_t from, uint32_t to) const {
    const auto connects_to = [&](uint32_t id) {
      return id == from || !(closed_.contains(from) || closed_.contains(id));
    };
    const uint32_t next = (to + 1) % harness.layout.cells();
    return connects_to(to) || (connects_to(next) && !without_memories_.contains({next, to}));
  }
  // Reads of these shards, through the first and the last server of each cell at once. Returns how
  // many are not decided in 250 ms. If `may_refuse`, one with no way may be UNAVAILABLE.
  size_t unanswered_in_a_round(const std::vector<uint32_t>& shards, bool may_refuse = false) {
    const pod::Layout& layout = harness.layout;
    const auto open = std::make_shared<size_t>();
    for (uint32_t id = 0; id < layout.cells(); ++id) {
      for (const ServerId via : {cell(id).front(), cell(id).back()}) {
        if (!pod.process(via).running()) continue;
        for (const uint32_t shard : shards) {
          const CellId home = layout.cell_of(layout.group_of_shard(shard));
          const bool is_excused = may_refuse && !has_way(id, home.value);
          ++*open;
          simulation.clients.read(pod.process(via), Epoch(0), {shard}, [=](const auto& answers) {
            *open -= answers.outcomes[0] == pod::Outcome::kDecided ||
                     (answers.outcomes[0] == pod::Outcome::kUnavailable && is_excused);
          });
        }
      }
    }
    run_for(250ms);
    return *open;
  }
  // Once the ways have been checked, and for longer than a visit lasts.
  void expect_all_to_read(const std::vector<uint32_t>& shards, bool may_refuse = false) {
    for (int round = 0; round < 16; ++round) unanswered_in_a_round(shards);
    for (int round = 0; round < 24; ++round)
      ASSERT_EQ(unanswered_in_a_round(shards, may_refuse), 0) << round;
  }
  std::vector<uint32_t> a_shard_of_each_cell() const {
    std::vector<uint32_t> shards;
    for (CellId id; id.value < harness.layout.cells(); ++id)
      shards.push_back(harness.layout.shard_at(harness.layout.groups_in(id)[0], 0));
    return shards;
  }
  void expect_prompt_answers() { expect_all_to_read(a_shard_of_each_cell(), /*may_refuse=*/true); }

 private:
  std::set<uint32_t> closed_;
  std::set<std::pair<uint32_t, uint32_t>> without_memories_;
};

TEST_F(CellWithoutConnections, IsReachedByMail) {
  pod.wire.cut(around(cell(0), {.memory = false, .spares_signals = true}));
  EXPECT_TRUE(reads_first_shard(cell(2).back(), 3s));
}

TEST_F(CellWithoutConnections, AnswersEveryServerAndKeepsItsLeader) {
  const uint64_t ballots = pod.ballots;
  pod.wire.cut(around(cell(0), {.memory = false, .spares_signals = true}));
  for (const ServerId via : {cell(1).front(), cell(1).back(), cell(2).front(), cell(2).back()}) {
    EXPECT_TRUE(reads_first_shard(via, 1s)) << via.value;
    EXPECT_TRUE(reads_first_shard(via, 50ms)) << via.value;
  }
  EXPECT_EQ(pod.ballots, ballots);
}

TEST_F(CellWithoutConnections, IsReachedFromItsProxysCellThoughThatTakesNoneEither) {
  close(0);
  close(1);
  expect_prompt_answers();
  EXPECT_TRUE(reads_first_shard(cell(1).back(), 250ms));
}

TEST_F(CellWithoutConnections, HoldsNoCallThoughItsProxyCannotReachItsMemories) {
  close(0);
  cut_memories_between(1, 0);
  expect_prompt_answers();
}

TEST_F(CellWithoutConnections, HoldsNoCallThoughItCannotReachTheMemoriesOfTheCellBefore) {
  close(0);
  cut_memories_between(2, 0);
  expect_prompt_answers();
  EXPECT_TRUE(reads_first_shard(cell(2).back(), 250ms));
}

TEST_F(CellWithoutConnections, HoldsNoCallThoughItsProxyHasNeitherItsMemoriesNorConnections) {
  close(0);
  close(1);
  cut_memories_between(1, 0);
  expect_prompt_answers();
}

TEST_F(CellWithoutConnections, IsReachedAfterTheNextHasChangedItsLeader) {
  close(0);
  Process& first = pod.process(cell(1).front());
  first.crash();
  run_for(1s);
  EXPECT_TRUE(reads_first_shard(cell(1)[1], 2s));
  first.start();
  pod.process(cell(1)[1]).pause();
  run_for(40ms);
  pod.process(cell(1)[1]).resume();
  for (int call = 0; call < 16; ++call) reads_first_shard(cell(1)[1], 100ms);
  expect_all_to_read({0});
}

TEST_F(CellWithoutConnections, GetsItsProxyBackWhenItHasRestarted) {
  close(0);
  close(1);
  for (int round = 0; round < 8; ++round) unanswered_in_a_round({0, 8, 16});
  crash(cell(0));
  for (int round = 0; round < 12; ++round) unanswered_in_a_round({0, 8, 16});
  for (const ServerId id : cell(0)) pod.process(id).start();
  expect_prompt_answers();
  EXPECT_TRUE(reads_first_shard(cell(1).back(), 250ms));
}

TEST_F(CellWithoutConnections, GivesItsNextProxyThePlaceThatTheLastHeld) {
  for (const uint32_t id : {0, 1, 2}) close(id);
  for (int round = 0; round < 3; ++round) unanswered_in_a_round({0, 8, 16});
  crash({cell(1).front()});
  pod.process(cell(1).front()).start();
  expect_prompt_answers();
  EXPECT_TRUE(reads_first_shard(cell(1).back(), 250ms));
}

TEST_F(CellWithoutConnections, HoldsNoCallThoughItsProxyCannotReachItsMemoriesAndFlaps) {
  close(0);
  cut_memories_between(1, 0);
  expect_all_to_read({0}, /*may_refuse=*/true);
  const auto answered = std::make_shared<int>();
  for (int round = 1; round <= 40; ++round) {
    simulation.clients.read(pod.process(cell(2).back()), Epoch(0), {0},
                            [=](const auto&) { ++*answered; });
    const auto cut =
        pod.wire.cut(around({cell(1).front()}, {.memory = false, .spares_signals = true}));
    EXPECT_TRUE(reads_first_shard(cell(0).back(), harness.plan.tuning.timeout * 5));
    pod.wire.heal(cut);
    run_for(harness.plan.tuning.timeout * 2);
    // Two rounds are shorter than a call's patience.
    ASSERT_GE(*answered, round - 1);
  }
}

TEST_F(CellWithoutConnections, RefusesNoCallOnceItTakesThemAgain) {
  const auto cut = pod.wire.cut(around(cell(0), {.memory = false, .spares_signals = true}));
  close(1);
  for (int round = 0; round < 8; ++round) EXPECT_FALSE(reads_first_shard(cell(2).back(), 250ms));
  pod.wire.heal(cut);
  EXPECT_TRUE(reads_first_shard(cell(2).back(), 250ms));
}

TEST_F(CellWithoutConnections, LosesItsProxyOnceItTakesThemAgain) {
  const auto cut = pod.wire.cut(around(cell(0), {.memory = false, .spares_signals = true}));
  EXPECT_TRUE(reads_first_shard(cell(2).back(), 2s));
  pod.wire.heal(cut);
  for (int call = 0; call < 50; ++call) EXPECT_TRUE(reads_first_shard(cell(2).back(), 100ms));
  pod.hooks.posting = [&](ServerId process, ServerId memory, const memory::Request&) {
    EXPECT_EQ(harness.layout.cell_of(process), harness.layout.cell_of(memory));
  };
  run_for(1s);
}

// Of four cells three take no connection, and the first one's proxy cannot reach its memories.
class BrokenRing : public CellWithoutConnections {
 protected:
  BrokenRing() : CellWithoutConnections(4) {
    for (const uint32_t id : {0, 1, 2}) close(id);
    cut_memories_between(1, 0);
  }
};

TEST_F(BrokenRing, HoldsNoCall) { expect_prompt_answers(); }

using DISABLED_ServerBeyondABrokenRing = BrokenRing;

TEST_F(DISABLED_ServerBeyondABrokenRing, AnswersForEveryShard) {
  expect_all_to_read(a_shard_of_each_cell());
}

TEST_F(BrokenRing, HoldsNoCallIfItIsBrokenTwice) {
  cut_memories_between(3, 2);
  expect_prompt_answers();
}

TEST_F(BrokenRing, HoldsNoCallAfterALeaderHasRestarted) {
  close(3);
  // For five rounds on end.
  const auto all_come_to_answer = [&] {
    int answered = 0;
    for (int round = 0; round < 32 && answered < 5; ++round)
      answered = unanswered_in_a_round(a_shard_of_each_cell(), true) ? 0 : answered + 1;
    return answered == 5;
  };
  EXPECT_TRUE(all_come_to_answer());
  for (const ServerId leader : {cell(2)[0], cell(2)[1]}) {
    crash({leader});
    EXPECT_TRUE(all_come_to_answer()) << "without " << leader.value;
    pod.process(leader).start();
    EXPECT_TRUE(all_come_to_answer()) << "with " << leader.value;
  }
}

TEST_F(Routing, ProposalsThatOutliveTheirCallsLeaveAHelperRoomForCalls) {
  const ServerId asker = cell(2).back();
  const ServerId helper = cell(1).front();
  const auto referral = [](uint64_t id, GroupId group, pod::Request request, bool is_orphan) {
    const Bytes query = encode(pod::Item(pod::Query{pod::QueryId(id), group, std::move(request)}));
    return encode(pod::Item(pod::Referral{.query = query, .is_orphan = is_orphan}));
  };
  for (const ServerId id : cell(0)) pod.memories[id.value].pause();
  crash(cell(0));
  run_for(500ms);
  Bytes message;
  for (uint64_t id = 2; id < 40'000; ++id)
    message += referral(id, GroupId(0), pod::ProposeRequest{}, true);
  message += referral(1, harness.layout.groups_in(CellId(1)).front(), pod::ReadRequest{}, false);
  bool is_answered = false;
  pod.hooks.sending = [&](Traffic, ServerId from, ServerId, ByteView sent) {
    for (const auto& response : items_in<pod::Response>(sent))
      is_answered |= from == helper && response.id == pod::QueryId(1);
  };
  pod.process(helper).receive(asker, message);
  run_for(100ms);
  EXPECT_TRUE(is_answered);
}

TEST_F(Routing, AFormerLeaderSaysWhoLeadsNow) {
  const ServerId asker = cell(2).back();
  const ServerId former = cell(0).back();
  bool is_told = false;
  pod.hooks.sending = [&](Traffic, ServerId from, ServerId to, ByteView message) {
    const auto item = decode<pod::Item>(message);
    const auto* round = item ? std::get_if<pod::Round>(&*item) : nullptr;
    is_told |= from == former && to == asker && round && round->rows.size() == 1 &&
               consensus::proposer_of(round->rows[0].claims.at(0).ballot) == cell(0).front();
  };
  pod.process(former).receive(asker, encode(pod::Item(pod::Query{.request = pod::ReadRequest{}})));
  run_for(1ms);
  EXPECT_TRUE(is_told);
}

}  // namespace
}  // namespace tenure::sim
