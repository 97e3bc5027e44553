#include <gmock/gmock.h>

#include <thread>

#include "fabric/burst.h"
#include "fabric/inbox.h"
#include "fabric/link/backlog.h"
#include "fabric/loop/task_queue.h"

namespace tenure::fabric {
namespace {

constexpr Instant kStart{1000s};

TEST(Inbox, KeepsEachFrameUntilItIsDueAndEachServersInOrder) {
  Inbox inbox;
  inbox.push(kStart + 3ms, {ServerId(0), {.payload = "slow"}});
  inbox.push(kStart + 1ms, {ServerId(0), {.payload = "behind"}});
  inbox.push(kStart + 2ms, {ServerId(1), {.payload = "other"}});
  EXPECT_EQ(inbox.next_due(), kStart + 2ms);
  EXPECT_FALSE(inbox.pop(kStart + 2ms - 1ns));
  for (const char* payload : {"other", "slow", "behind"}) {
    EXPECT_EQ(inbox.pop(kStart + 3ms).value().frame.payload, payload);
  }
  EXPECT_EQ(inbox.next_due(), kNever);
}

TEST(Inbox, IsBounded) {
  Inbox inbox;
  for (size_t i = 0; i < Inbox::kMaxFrames; ++i) ASSERT_TRUE(inbox.push(kStart, {}));
  EXPECT_FALSE(inbox.push(kStart, {}));
}

TEST(Backlog, DropsWhatIsTooMuchOrTooOld) {
  Counter dropped;
  Backlog backlog(1s, dropped);
  backlog.push({.payload = Bytes(Backlog::kMaxBytes, 'x')}, kStart);
  backlog.push({.payload = "no room"}, kStart + 1s);
  EXPECT_EQ(dropped.get(), 1);
  backlog.push({.payload = "fresh"}, kStart + 2s);
  EXPECT_EQ(dropped.get(), 2);
  EXPECT_EQ(backlog.pop(kStart + 3s).value().payload, "fresh");
  EXPECT_TRUE(backlog.empty());
}

TEST(Freshness, NeedsNoCommonClockAndAllowsForDrift) {
  for (const Duration offset : {-900s, 0s, 900s}) {
    Freshness freshness;
    Instant stamp = kStart + offset;
    Instant now = kStart;
    for (int hour = 0; hour < 100; ++hour) {
      EXPECT_FALSE(freshness.stale(stamp += 1h - 1s, 100, now += 1h));
    }
    EXPECT_FALSE(freshness.stale(stamp, 100, now + 900ms));
    EXPECT_TRUE(freshness.stale(stamp, 100, now + 1100ms));
  }
}

// A frame every 10 ms.
class FreshnessTest : public testing::Test {
 protected:
  // Of frames that were sent over so long, and are read so far apart.
  int dropped_in(Duration sending, Duration apart) {
    int dropped = 0;
    for (int frame = 0; frame < sending / 10ms; ++frame) {
      dropped += freshness.stale(stamp += 10ms, 100, now += apart) ? 1 : 0;
    }
    return dropped;
  }

  Freshness freshness;
  Instant stamp = kStart;
  Instant now = kStart;
};

TEST_F(FreshnessTest, ASenderThatWasSuspendedIsSoonHeardAgain) {
  for (const Duration lost : {3s, 60s, 86400s}) {
    EXPECT_EQ(dropped_in(1s, 10ms), 0);
    now += lost;
    EXPECT_LE(dropped_in(1s, 10ms), Freshness::kLongestDoubt / 10ms);
  }
}

TEST_F(FreshnessTest, AClockThatIsSlewedCostsNoFrame) { EXPECT_EQ(dropped_in(10min, 10900us), 0); }

TEST_F(FreshnessTest, ABacklogIsDroppedThoughItTakesLongToRead) {
  EXPECT_EQ(dropped_in(1s, 10ms), 0);
  now += 60s;
  EXPECT_EQ(dropped_in(50s, 100us), 5000);
}

TEST_F(FreshnessTest, ABacklogDoesNotProlongTheDoubtOfAClock) {
  EXPECT_EQ(dropped_in(1s, 10ms), 0);
  now += 1h;
  EXPECT_EQ(dropped_in(60s, 1us), 6000);
  EXPECT_LE(dropped_in(1s, 10ms), 2 * Freshness::kLongestDoubt / 10ms);
}

TEST(TaskQueue, KeepsEachThreadsTasksInOrder) {
  constexpr int kEach = 20'000;
  TaskQueue<std::pair<int, int>> queue(100);
  std::array<int, 3> next{};
  std::vector<std::jthread> threads;
  for (int thread = 0; thread < 3; ++thread) {
    threads.emplace_back([&, thread] {
      for (int task = 0; task < kEach; ++task) {
        while (!queue.push({thread, task})) std::this_thread::yield();
      }
    });
  }
  for (int popped = 0; popped < 3 * kEach; ++popped) {
    while (queue.empty()) std::this_thread::yield();
    const auto [thread, task] = queue.pop();
    EXPECT_EQ(task, next.at(thread)++);
  }
}

TEST(TaskQueue, RefusesWhenFullOrClosed) {
  TaskQueue<int> queue(1);
  EXPECT_TRUE(queue.push(1));
  EXPECT_FALSE(queue.push(2));
  queue.close();
  EXPECT_EQ(queue.pop(), 1);
  EXPECT_FALSE(queue.push(3));
}

TEST(Burst, IsLandingOnlyFromItsFirstPromptReplyUntilAMajority) {
  const Instant start = Instant() + 1s;
  Burst burst;
  burst.note_post(start - 1ms);
  for (int post = 0; post < 5; ++post) burst.note_post(start + post * 300ns);
  const Instant soon = start + 3us;
  burst.note_reply(start - 1ms);
  EXPECT_FALSE(burst.is_landing(soon));
  burst.note_reply(start);
  EXPECT_TRUE(burst.is_landing(soon));
  EXPECT_FALSE(burst.is_landing(soon + Burst::kPrompt));
  burst.note_reply(start + 300ns);
  EXPECT_TRUE(burst.is_landing(soon));
  burst.note_reply(start + 600ns);
  EXPECT_FALSE(burst.is_landing(soon));
}

}  // namespace
}  // namespace tenure::fabric
