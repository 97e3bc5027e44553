// What a process's reaches, and its monotonic clock, can tell a recovery.

#include "pod/core/messages.h"
#include "pod/core/watermarks.h"
#include "pod/passing_time.h"

namespace tenure::pod {
namespace {

class KeptWatermarks : public PassingTime, public Network, public Observer {
 protected:
  static constexpr GroupId kGroup{0};

  void post(ServerId, memory::Request) override {}
  void send(ServerId, Bytes) override {}
  void signal(ServerId, Bytes message) override { sent = *decode<Item>(message); }
  void on_event(Event, GroupId, std::string_view) override {}
  void on_verdict(const Report&) override {}
  void on_map(const Layout&) override {}
  void on_map_forgotten() override {}
  void on_watermarks(ByteView bytes) override { file = bytes; }
  void on_reach(GroupId group, Epoch reach) override { ram[group] = reach; }

  void decide(Epoch epoch) {
    watermarks.extend_reach(kGroup, epoch);
    watermarks.raise(kGroup, {.mark = epoch.value});
    watermarks.beat();
  }
  bool is_forgetful(const Watermarks& run) const {
    return run.unaccounted_for(kGroup).forgetful.contains(self);
  }
  bool is_forgetful_after_a_crash() {
    Watermarks next(context, *this, *this);
    next.recall(file, std::map(ram));
    return is_forgetful(next);
  }
  WatermarkNews news_of(uint64_t position) {
    leader.raise(kGroup, {.position = consensus::Position(position), .checksum = 1, .mark = 1});
    return {.watermarks = {leader.of(kGroup)}, .decided = {kGroup}};
  }
  // To the request that was sent last.
  WatermarkNews answer() {
    leader.take(self, WatermarkRequest(std::get<WatermarkRequest>(sent)));
    return std::get<WatermarkNews>(sent);
  }
  bool is_forgetful_after(const WatermarkNews& news, uint32_t from = 1) {
    watermarks.take(ServerId(from), news);
    return is_forgetful(watermarks);
  }

  const Tuning tuning;
  const Context context{layout, tuning, clock, self, 1};
  Watermarks watermarks{context, *this, *this};
  Watermarks leader{context, *this, *this};
  Bytes file;
  std::map<GroupId, Epoch> ram;
  Item sent;
};

TEST_F(KeptWatermarks, NoCrashHidesALeap) {
  decide(context.current_epoch() + 1);
  EXPECT_FALSE(is_forgetful_after_a_crash());
  watermarks.extend_reach(kGroup, context.current_epoch() + 3);
  EXPECT_TRUE(is_forgetful_after_a_crash());
  pass(1s);
  EXPECT_FALSE(is_forgetful_after_a_crash());
}

TEST_F(KeptWatermarks, AReachThatSparesTheOperatorsWordBoundsTheLoss) {
  const Epoch reach = context.current_epoch() + 1;
  decide(reach);
  Watermarks next(context, *this, *this);
  next.recall({}, std::map(ram));
  EXPECT_EQ(next.highest(kGroup).mark, 0);
  EXPECT_EQ(next.accounted_reach(kGroup), reach);
  next.extend_reach(kGroup, reach + 100);
  EXPECT_TRUE(is_forgetful(next));
  EXPECT_EQ(next.accounted_reach(kGroup), Epoch());
}

TEST_F(KeptWatermarks, NoFileAnswersForAMachineThatHasStopped) {
  decide(context.current_epoch() + 1);
  ASSERT_FALSE(file.empty());
  ram.clear();
  pass(1min);
  EXPECT_TRUE(is_forgetful_after_a_crash());
}

TEST_F(KeptWatermarks, ARunThatDoesNotKnowItsReachHandsNoneOn) {
  watermarks.extend_reach(kGroup, context.current_epoch() + 1);
  EXPECT_TRUE(is_forgetful_after_a_crash());
}

TEST_F(KeptWatermarks, ProcessesOfEveryCellMustAnswerAndRemember) {
  watermarks.raise(kGroup, {.mark = 1});
  const Lifetime caller;
  watermarks.ask_peers(kGroup, caller.watch(), [] {});
  watermarks.beat();
  const ServerId silent = layout.servers_in(CellId(1)).front();
  const ServerId forgetful = layout.servers_in(CellId(2)).front();
  for (ServerId id(1); id.value < layout.servers(); ++id) {
    WatermarkNews answer{(uint64_t{context.incarnation} << 32) + 1};
    if (id != forgetful) answer.reaches = {{kGroup}};
    if (id != silent) watermarks.take(id, answer);
  }
  EXPECT_EQ(watermarks.unaccounted_for(kGroup).silent, std::set{silent});
  EXPECT_EQ(watermarks.unaccounted_for(kGroup).forgetful, std::set{forgetful});
}

TEST_F(KeptWatermarks, NewsThatLayUnreadDoesNotPassASlowTimeForRight) {
  decide(context.current_epoch() + 150);
  pass(1min);
  watermarks.take(ServerId(1),
                  WatermarkNews{.watermarks = {watermarks.of(kGroup)}, .decided = {kGroup}});
  EXPECT_FALSE(watermarks.has_kept_time(kGroup));
}

TEST_F(KeptWatermarks, TheOldNewsOfAWokenLeaderAnswersForNoEarlierRun) {
  EXPECT_TRUE(is_forgetful_after(news_of(100)));
  EXPECT_TRUE(is_forgetful_after(answer()));
  EXPECT_TRUE(is_forgetful_after(news_of(200)));
  EXPECT_TRUE(is_forgetful_after(news_of(200)));
  pass(1s);
  EXPECT_TRUE(is_forgetful_after(news_of(300), 2));
  EXPECT_TRUE(is_forgetful_after(answer(), 2));
  EXPECT_TRUE(is_forgetful_after(news_of(400), 2));
  EXPECT_FALSE(is_forgetful_after(news_of(500), 2));
}

TEST_F(KeptWatermarks, NorDoesNewsThatWasHeldAcrossARestart) {
  std::vector<WatermarkNews> held;
  for (uint64_t position = 100; position <= 1000; position += 100)
    held.push_back(news_of(position));
  for (const WatermarkNews& news : std::span(held).first(5)) EXPECT_TRUE(is_forgetful_after(news));
  EXPECT_FALSE(watermarks.has_kept_time(kGroup));
  EXPECT_TRUE(is_forgetful_after(answer()));
  for (const WatermarkNews& news : held) EXPECT_TRUE(is_forgetful_after(news));
}

TEST_F(KeptWatermarks, AnAnswerThatWasHeldTimesNoClock) {
  EXPECT_TRUE(is_forgetful_after(news_of(100)));
  const WatermarkNews held = answer();
  pass(1min);
  EXPECT_TRUE(is_forgetful_after(held));
  EXPECT_FALSE(watermarks.has_kept_time(kGroup));
}

TEST_F(KeptWatermarks, OnlyAProcessThatHasSeenADecisionAnswersForTheTime) {
  EXPECT_FALSE(watermarks.has_kept_time(kGroup));
  decide(context.current_epoch());
  pass(1min);
  EXPECT_TRUE(watermarks.has_kept_time(kGroup));
  decide(context.current_epoch() + 150);
  pass(1min);
  EXPECT_FALSE(watermarks.has_kept_time(kGroup)) << "the clocks are behind that decision";
}

}  // namespace
}  // namespace tenure::pod
