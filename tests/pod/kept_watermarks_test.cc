// What a process's file of watermarks, and its monotonic clock, can tell a recovery.

#include "pod/core/watermarks.h"
#include "pod/passing_time.h"

namespace tenure::pod {
namespace {

class KeptWatermarks : public PassingTime, public Network, public Observer {
 protected:
  static constexpr GroupId kGroup{0};

  void post(ServerId, memory::Request) override {}
  void send(ServerId, Bytes) override {}
  void signal(ServerId, Bytes) override {}
  void on_event(Event, GroupId, std::string_view) override {}
  void on_verdict(const Report&) override {}
  void on_map(const Layout&) override {}
  void on_map_forgotten() override {}
  void on_watermarks(ByteView bytes) override { unwritten = Bytes(bytes); }
  bool is_writing_watermarks() override { return unwritten.has_value(); }

  void sync() { file = std::exchange(unwritten, std::nullopt).value_or(file); }
  void decide(Epoch epoch) {
    ASSERT_TRUE(watermarks.prepare_to_decide(kGroup, epoch));
    watermarks.raise(kGroup, {.mark = epoch.value});
  }
  void decide_and_keep(Epoch epoch) {
    decide(epoch);
    watermarks.beat();
    sync();
  }
  // Empty if the next run would say that it does not know.
  std::optional<Epoch> bound_after_a_crash() {
    Watermarks next(context, *this, *this);
    next.recall(file);
    if (next.unaccounted_for(kGroup).forgetful.contains(self)) return std::nullopt;
    return next.may_have_reached(kGroup);
  }

  const Tuning tuning;
  const Context context{layout, tuning, clock, self, 1};
  Watermarks watermarks{context, *this, *this};
  Bytes file;
  std::optional<Bytes> unwritten;
};

TEST_F(KeptWatermarks, NoCrashHidesALeap) {
  decide_and_keep(Epoch(10));
  EXPECT_FALSE(watermarks.prepare_to_decide(kGroup, Epoch(1000)));
  watermarks.beat();
  sync();
  decide(Epoch(1000));
  EXPECT_EQ(bound_after_a_crash(), std::nullopt);
  decide_and_keep(Epoch(1001));
  EXPECT_GE(bound_after_a_crash(), Epoch(1001));
}

TEST_F(KeptWatermarks, NoOrdinaryEpochWaitsForTheDisk) {
  for (Epoch epoch(1); epoch < Epoch(200); ++epoch) {
    decide(epoch);
    sync();
    watermarks.beat();
    EXPECT_GE(bound_after_a_crash().value_or(Epoch(1)), epoch);
  }
}

TEST_F(KeptWatermarks, ARescuerWaitsForNoDiskAndStillHidesNoEpoch) {
  decide_and_keep(Epoch(10));
  watermarks.raise(layout.groups_in(context.home).back(), {.mark = 1000});
  watermarks.beat();
  sync();
  decide(Epoch(1001));
  EXPECT_GE(bound_after_a_crash(), Epoch(1001));
}

TEST_F(KeptWatermarks, ProcessesOfEveryCellMustAnswerAndRemember) {
  decide(Epoch(10));
  const Lifetime caller;
  watermarks.ask_peers(kGroup, caller.watch(), [] {});
  watermarks.beat();
  const ServerId silent = layout.servers_in(CellId(1)).front();
  const ServerId forgetful = layout.servers_in(CellId(2)).front();
  for (ServerId id(1); id.value < layout.servers(); ++id) {
    WatermarkNews answer{(uint64_t{context.incarnation} << 32) + 1};
    if (id != forgetful) answer.accounts = {{kGroup}};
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
  Watermarks leader(context, *this, *this);
  const auto is_forgetful_after = [&](uint32_t from, uint64_t position) {
    leader.raise(kGroup, {.position = consensus::Position(position), .checksum = 1, .mark = 10});
    watermarks.take(ServerId(from),
                    WatermarkNews{.watermarks = {leader.of(kGroup)}, .decided = {kGroup}});
    return watermarks.unaccounted_for(kGroup).forgetful.contains(self);
  };
  EXPECT_TRUE(is_forgetful_after(1, 100));
  EXPECT_TRUE(is_forgetful_after(1, 200));
  EXPECT_TRUE(is_forgetful_after(1, 200));
  EXPECT_TRUE(is_forgetful_after(2, 300));
  EXPECT_TRUE(is_forgetful_after(2, 400));
  EXPECT_FALSE(is_forgetful_after(2, 500));
}

TEST_F(KeptWatermarks, ADiskThatHangsHoldsUpOneLeapForASecond) {
  decide_and_keep(Epoch(10));
  EXPECT_FALSE(watermarks.prepare_to_decide(kGroup, Epoch(1000)));
  pass(1s);
  decide(Epoch(1000));
  watermarks.beat();
  decide(Epoch(2000));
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
