#include "pod/liveness/pulser.h"

#include <gtest/gtest.h>

#include "pod/liveness/beat.h"

namespace tenure::pod {
namespace {

// A process with places on three memories. It watches the first, on which one other pulses.
class PulserTest : public testing::Test {
 protected:
  PulserTest() {
    pulser.set_beat(encode_beat({}, PodId(7)), {});
    pulser.set_memories({ServerId(0), ServerId(1), ServerId(2)}, ServerId(0));
    for (int i = 0; i < 4; ++i) {
      pulse();
      step_loop();
    }
  }

  // Returns whether the loop is woken.
  bool pulse(Duration after = 10ms) {
    now += after;
    if (other_pulses) other.stamp += after;
    if (memory_answers && !turn.requests.empty()) {
      Bytes board =
          write_of_mail_word(mail).data + write_of_pulse(other, encode_beat(beat, PodId(7))).data;
      board.resize(read_of_board().length);
      const memory::OpId read = turn.requests.back().second.ops.back().id;
      pulser.on_reply(ServerId(0), {.completions = {{.id = read, .data = board}}});
    }
    turn = pulser.step(now);
    return turn.wakes_loop;
  }

  Pulser::Outlook step_loop(Duration sleep = 1h) {
    Pulser::Outlook outlook = pulser.begin_step(now);
    pulser.end_step(now + sleep, 1h);
    return outlook;
  }

  Duration loop_late() const {
    const auto& write = std::get<memory::Write>(turn.requests.at(0).second.ops.at(0).verb);
    return parse_slot(write_of_mail_word(0).data + write.data, 0).value().pulse.loop_late;
  }

  const Pace pace{Tuning{.heartbeat = 10ms, .timeout = 50ms}};
  Instant now{1h};
  Pulser pulser{pace, {now, WallTime(2h)}};
  Pulser::Turn turn;
  Pulse other;
  Beat beat;
  uint64_t mail = 0;
  bool other_pulses = true;
  bool memory_answers = true;
};

TEST_F(PulserTest, WritesToEveryMemoryAndWantsOneReply) {
  ASSERT_EQ(turn.requests.size(), 4);
  for (uint32_t id = 0; id < 3; ++id) {
    EXPECT_EQ(turn.requests[id].first, ServerId(id));
    EXPECT_FALSE(turn.requests[id].second.wants_reply);
  }
  EXPECT_TRUE(turn.requests[3].second.wants_reply);
  EXPECT_EQ(turn.due, now + 10ms);
}

TEST_F(PulserTest, InAFullCellReachesTheWatchedMemoryAtEveryBeatAndEachOtherBeforeASuspicion) {
  const Pace usual{Tuning{.heartbeat = 10ms, .timeout = 150ms}};
  Pulser of_eight{usual, {now, WallTime(2h)}};
  of_eight.set_beat(encode_beat({}, PodId(7)), {});
  std::vector<ServerId> memories;
  for (ServerId id; id.value < 8; ++id) memories.push_back(id);
  of_eight.set_memories(memories, ServerId(2));
  std::vector<Instant> pulsed_at(8, now);
  for (int i = 0; i < 50; ++i) {
    now += usual.beat;
    const Pulser::Turn next = of_eight.step(now);
    EXPECT_EQ(next.requests.size(), 4);
    for (const auto& [memory, request] : next.requests) {
      if (!request.wants_reply) pulsed_at[memory.value] = now;
    }
    EXPECT_EQ(pulsed_at[2], now);
    EXPECT_LT(now + usual.beat - std::ranges::min(pulsed_at), usual.suspicion);
  }
}

TEST_F(PulserTest, LetsTheLoopSleepWhileNothingChanges) {
  for (int i = 0; i < 100; ++i) EXPECT_FALSE(pulse());
  EXPECT_EQ(step_loop().pulsing, Pulser::Places(1));
}

TEST_F(PulserTest, WakesTheLoopOnceForEachChange) {
  const auto wakes_once = [&] {
    const bool wakes = pulse();
    step_loop();
    return wakes && !pulse();
  };
  beat.map_version = 2;
  EXPECT_TRUE(wakes_once());
  mail = 5;
  EXPECT_TRUE(wakes_once());
  other.loop_late = pace.stuck;
  EXPECT_TRUE(wakes_once());
  other_pulses = false;
  EXPECT_TRUE(wakes_once());
  EXPECT_TRUE(step_loop().pulsing.none());
  other_pulses = true;
  EXPECT_TRUE(wakes_once());
  memory_answers = false;
  EXPECT_TRUE(wakes_once());
  EXPECT_TRUE(step_loop().pulsing.none());
}

TEST_F(PulserTest, TellsOfAStepThatLastsAndFallsSilentOnlyMuchLater) {
  pulser.begin_step(now);
  for (int i = 1; i < pace.hung / pace.beat; ++i) {
    pulse();
    EXPECT_EQ(loop_late(), pace.beat * i);
    EXPECT_TRUE(pulser.answer_probe(now));
  }
  pulse();
  EXPECT_TRUE(turn.requests.empty());
  EXPECT_FALSE(pulser.answer_probe(now));
  step_loop();
  pulse();
  EXPECT_EQ(loop_late(), 0ns);
}

TEST_F(PulserTest, CountsNoTimeWhileTheProcessIsPaused) {
  pulse(3s);
  const Clock::Pauses pauses = step_loop().pauses;
  EXPECT_EQ(pauses.total, 3s - pace.pause);
  EXPECT_EQ(pauses.last_ended, now);
  EXPECT_EQ(pulser.longest_stall(), 3s);
}

TEST_F(PulserTest, KnowsOfAPauseThoughTheLoopWakesFromItFirst) {
  now += 3s;
  EXPECT_EQ(step_loop().pauses.total, 3s - pace.pause);
}

TEST_F(PulserTest, ALateLoopStopsItsTimeoutsButGivesNobodyTimeToWake) {
  step_loop(0ns);
  for (int i = 0; i < 20; ++i) pulse();
  const Clock::Pauses pauses = step_loop().pauses;
  EXPECT_EQ(pauses.total, 200ms - pace.beat);
  EXPECT_EQ(pauses.last_ended, kLongAgo);
}

}  // namespace
}  // namespace tenure::pod
