#include "pod/core/packet_scheduler.h"

#include <gtest/gtest.h>

#include "pod/liveness/prober.h"
#include "pod/passing_time.h"

namespace tenure::pod {
namespace {

class PacketSchedulerTest : public PassingTime {
 protected:
  using enum PacketScheduler::Urgency;

  void beat(uint32_t shares = 0) {
    pass(pace.beat);
    scheduler.beat(shares);
    prober.beat();
    prober.advance();
  }
  bool wish(uint32_t target, PacketScheduler::Urgency urgency) {
    return scheduler.may_send({PacketScheduler::Errand::kRound, target}, urgency);
  }
  // Returns how many of so many wishes are granted.
  int wish_many(uint32_t count, PacketScheduler::Urgency urgency) {
    int sent = 0;
    for (uint32_t target = 0; target < count; ++target) sent += wish(target, urgency);
    return sent;
  }

  PacketScheduler scheduler{pace, clock, self};
  Prober prober{layout, pace, clock, scheduler, self};
};

TEST_F(PacketSchedulerTest, KeepsItsBoundHoweverMuchIsWanted) {
  int sent = 0;
  for (int beats = 0; beats < 200; ++beats) {
    sent += wish_many(1000, kForVerdict);
    ASSERT_LE(sent, PacketScheduler::most_in(beats, 0));
    beat();
  }
  EXPECT_EQ(sent, PacketScheduler::most_in(199, 0));
}

TEST_F(PacketSchedulerTest, AShareThatComesAndGoesBringsNoNewBurst) {
  int sent = 0;
  for (int beats = 0; beats < 200; ++beats) {
    beat(beats % 2);
    sent += wish_many(1000, kForVerdict);
  }
  EXPECT_LE(sent, PacketScheduler::most_in(200, 1));
}

TEST_F(PacketSchedulerTest, RepeatsTakeTurnsAtOneInABeat) {
  constexpr uint32_t kPeers = 48;
  wish_many(kPeers, kRepeat);
  std::vector<int> sent(kPeers);
  for (uint32_t beats = 0; beats < kPeers * 10; ++beats) {
    beat();
    for (uint32_t peer = 0; peer < kPeers; ++peer) sent[peer] += wish(peer, kRepeat);
  }
  for (const int count : sent) EXPECT_NEAR(count, 10, 1);
}

TEST_F(PacketSchedulerTest, OtherAsksLeaveAVerdictItsPartOfTheBurst) {
  wish_many(1000, kFirst);
  EXPECT_FALSE(wish(1000, kFirst));
  EXPECT_EQ(wish_many(1000, kForVerdict), 64);
}

TEST_F(PacketSchedulerTest, AVerdictPassesThoseThatWait) {
  wish_many(1000, kForVerdict);
  for (int i = 0; i < 3; ++i) {
    beat();
    wish_many(100, kFirst);
  }
  while (wish(2000, kForVerdict)) continue;
  beat();
  EXPECT_TRUE(wish(2000, kForVerdict));
}

TEST_F(PacketSchedulerTest, AWishThatIsNotMadeAgainIsForgotten) {
  wish_many(1000, kRepeat);
  ASSERT_TRUE(scheduler.has_waiting());
  for (int i = 0; i < 3; ++i) beat();
  EXPECT_FALSE(scheduler.has_waiting());
}

// An overloaded pod once stayed so, because every process probed every late leader at every beat.
TEST_F(PacketSchedulerTest, LeadersThatAnswerAreProbedOnceInABeatTogetherAndStillCountAsAnswering) {
  const auto probes_in_beat = [&] {
    beat();
    for (ServerId id(8); id.value < layout.servers(); ++id) prober.probe(id);
    const std::vector<ServerId> due = prober.take_due();
    for (const ServerId id : due) prober.on_reply(id);
    return due.size();
  };
  for (int i = 0; i < 3; ++i) probes_in_beat();
  for (int i = 0; i < 100; ++i) EXPECT_EQ(probes_in_beat(), 1);
  for (ServerId id(8); id.value < layout.servers(); ++id) EXPECT_TRUE(prober.answers(id));
}

TEST_F(PacketSchedulerTest, AnAnswerThatWasOnceLatePutsNoVerdictOffForMoreThanATimeout) {
  const ServerId accused(1);
  for (int i = 0; i < 20; ++i) {
    beat();
    prober.probe(accused);
  }
  prober.on_reply(accused);
  beat();
  wish_many(1000, kForVerdict);
  prober.probe(accused);
  for (Duration passed{}; passed <= pace.timeout + pace.beat * 3; passed += pace.beat) {
    beat(2);
    prober.probe_for_verdict(accused, clock.now() - passed - pace.beat);
  }
  EXPECT_TRUE(prober.has_had_its_probes(accused));
}

TEST_F(PacketSchedulerTest, AJudgeThatHadToLeaveProbesOutCountsThoseThatItSent) {
  const ServerId accused(1);
  int64_t sent = 0;
  for (int beats = 0; !prober.has_had_its_probes(accused); ++beats) {
    ASSERT_LT(beats, 1000);
    beat();
    wish_many(beats == 0 ? 1000 : 20, kForVerdict);
    prober.probe_for_verdict(accused);
    sent += std::ssize(prober.take_due());
  }
  EXPECT_EQ(sent, pace.probes_before_verdict);
}

}  // namespace
}  // namespace tenure::pod
