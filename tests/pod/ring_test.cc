#include "pod/liveness/ring.h"

#include "pod/leading/ring_ranks.h"
#include "pod/passing_time.h"

namespace tenure::pod {
namespace {

class RingTest : public PassingTime {
 protected:
  // One beat in which the predecessors are watched, and all answer but those of the silent cells.
  std::vector<CellId> beat(const std::set<uint32_t>& silent, bool in_trouble = false) {
    scheduler.beat(1);
    prober.beat();
    std::vector<CellId> predecessors;
    const RingWalk walk{.self = self, .leads_cell = true, .in_trouble = in_trouble};
    for (const auto [cell, rank] :
         ranks_round_ring(layout, membership, ring, walk, [](CellId) { return false; })) {
      if (rank == 0) predecessors.push_back(cell);
    }
    probes = prober.take_due();
    for (const ServerId process : probes) {
      if (!silent.contains(layout.cell_of(process).value)) prober.on_reply(process);
    }
    pass(pace.beat);
    prober.advance();
    return predecessors;
  }

  Membership membership{layout, pace, clock, self, 1};
  PacketScheduler scheduler{pace, clock, self};
  Prober prober{layout, pace, clock, scheduler, self};
  Ring ring{layout, membership, prober, CellId(0)};
  std::vector<ServerId> probes;
};

TEST_F(RingTest, ACalmBeatCostsOneProbe) {
  for (int i = 0; i < 5; ++i) EXPECT_TRUE(beat({}).empty());
  EXPECT_EQ(probes, std::vector{layout.servers_in(CellId(5)).front()});
}

TEST_F(RingTest, SoDoesOneInTroubleOnceTheCellBeforeHasAnswered) {
  beat({}, true);
  EXPECT_EQ(probes.size(), kCellsProbedAhead * kCellSize);
  beat({}, true);
  EXPECT_EQ(probes, std::vector{layout.servers_in(CellId(5)).front()});
}

TEST_F(RingTest, SlowRepliesLengthenTheWaitForOthersUpToALimitAndForAWhile) {
  const auto time_to_be_ignored = [&](ServerId silent) {
    prober.probe(silent);
    return prober.ignores_since(silent) - clock.now();
  };
  EXPECT_EQ(time_to_be_ignored(ServerId(9)), pace.reply_wait);
  pass(1s);
  prober.on_reply(ServerId(9));
  EXPECT_EQ(time_to_be_ignored(ServerId(10)), pace.suspicion / 2);
  for (int i = 0; i < 8; ++i) prober.beat();
  EXPECT_EQ(time_to_be_ignored(ServerId(11)), pace.reply_wait);
}

TEST_F(RingTest, ThePredecessorsToRescueAreTheSilentCellsUpToTheFirstThatAnswers) {
  beat({2, 4, 5});
  EXPECT_EQ(beat({2, 4, 5}), std::vector{CellId(5)});
  EXPECT_EQ(beat({2, 4, 5}), (std::vector{CellId(5), CellId(4)}));
  EXPECT_EQ(ring.successor_of(CellId(2)), CellId(3));
}

TEST_F(RingTest, OnlyCellsThatLiveCountAsRanks) {
  for (const ServerId id : layout.servers_in(CellId(4))) membership.declare(id, Health::kSilent);
  std::vector<int> ranks;
  const RingWalk walk{.self = self, .leads_cell = true, .is_whole = true};
  for (const CellRank any :
       ranks_round_ring(layout, membership, ring, walk, [](CellId) { return false; }))
    ranks.push_back(any.rank);
  EXPECT_EQ(ranks, (std::vector{1, 1, 2, 3, 4}));
}

TEST_F(RingTest, ALongSilenceCostsFewProbesAndItsEndIsNoticed) {
  for (int i = 0; i < 10; ++i) beat({5});
  size_t sent = 0;
  for (int i = 0; i < 8; ++i) {
    beat({5});
    sent += std::ranges::count(probes, CellId(5), [&](ServerId id) { return layout.cell_of(id); });
  }
  EXPECT_EQ(sent, 8);
  for (int i = 0; i < 8; ++i) beat({});
  EXPECT_TRUE(beat({}).empty());
}

TEST_F(RingTest, OneThatAnswersLateButSteadilyIgnoresNothing) {
  const ServerId far(9);
  for (int i = 0; i < 10; ++i) {
    prober.beat();
    prober.on_reply(far);
    pass(1ms);
    prober.probe(far);
    pass(pace.beat - 1ms);
    prober.advance();
    EXPECT_FALSE(prober.ignores(far));
  }
}

TEST_F(RingTest, ACellWithOnlyUnfitProcessesNeedsRescueThoughItAnswers) {
  for (const ServerId id : layout.servers_in(CellId(5))) {
    membership.take({id, {clock.time(), 7, Fitness::kUnfit}});
  }
  EXPECT_EQ(beat({}), std::vector{CellId(5)});
  EXPECT_FALSE(ring.is_silent(CellId(5)));
}

TEST_F(RingTest, OneThatIsUnfitAtHomeFindsThatNoLaterCellCanRescue) {
  membership.issue(Fitness::kUnfit, true);
  for (const ServerId id : layout.servers_in(CellId(0))) {
    if (id != self) membership.declare(id, Health::kUnreachable);
  }
  const std::set<uint32_t> others{1, 2, 3, 4, 5};
  for (int i = 0; i < 10; ++i) beat(others);
  EXPECT_EQ(beat(others).size(), others.size());
}

TEST_F(RingTest, ASingleProbeCountsAsIgnoredHoweverManyBeatsTheTimeoutHas) {
  const Pace slow{Tuning{.heartbeat = 10ms, .timeout = 30s}};
  Prober patient(layout, slow, clock, scheduler, self);
  patient.probe(ServerId(1));
  pass(slow.reply_wait + slow.beat);
  patient.advance();
  EXPECT_TRUE(patient.ignores(ServerId(1)));
}

TEST(Prober, SendsNoMoreThanItsBudgetInABeat) {
  const Layout layout = Layout::make(shape_of(1000)).value();
  const Pace pace{Tuning()};
  const HostClocks hosts(1s);
  const Clock clock(pace, hosts, 3, {});
  PacketScheduler scheduler(pace, clock, ServerId(0));
  scheduler.beat(1);
  Prober prober(layout, pace, clock, scheduler, ServerId(0));
  for (ServerId id; id.value < layout.servers(); ++id) prober.probe(id);
  EXPECT_EQ(prober.take_due().size(), 256);
}

}  // namespace
}  // namespace tenure::pod
