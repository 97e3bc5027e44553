#include "client/keep_alive.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "client/life.h"
#include "fake_pod.h"

namespace tenure::client {
namespace {

class KeepAliveTest : public testing::Test {
 protected:
  std::unique_ptr<KeepAlive> start(KeepAliveOptions options = {.server = 1, .ttl = 20ms}) {
    return KeepAlive::start(pod.options(), std::move(options)).value();
  }

  std::vector<v1::KeepAliveRequest> requests() {
    std::vector<v1::KeepAliveRequest> all;
    pod.change([&](FakePod::State& state) { all = state.servers[1].keep_alives; });
    return all;
  }

  bool gets_more(size_t count) {
    count += requests().size();
    return pod.wait_until(
        [&](auto& state) { return state.servers[1].keep_alives.size() >= count; });
  }

  static void await_code(const KeepAlive& daemon, grpc::StatusCode code) {
    while (daemon.status().error_code() != code) std::this_thread::sleep_for(1ms);
  }

  FakePod pod{2};
};

TEST_F(KeepAliveTest, ARunHasOneLifeThroughARestartOfTheProcessAndEndsByLeaving) {
  auto daemon = start();
  ASSERT_TRUE(gets_more(3));
  pod.kill(1);
  await_code(*daemon, grpc::UNAVAILABLE);
  pod.restart(1);
  ASSERT_TRUE(gets_more(3));
  daemon.reset();

  const auto first_run = requests();
  for (const auto& request : first_run) {
    EXPECT_EQ(request.life(), first_run[0].life());
    EXPECT_EQ(request.first_stamp(), &request == &first_run.front() ? 0 : 1);
    EXPECT_EQ(request.ttl_ms(), 20);
    EXPECT_EQ(request.leaving(), &request == &first_run.back());
  }
  start().reset();
  EXPECT_NE(requests().back().life(), first_run[0].life());
}

TEST_F(KeepAliveTest, EachInTurnSharesTheLifeOfATableForAsLongAsThatIsOpen) {
  auto tables = Life::take(1, Life::User::kTable);
  const uint64_t life = tables->number;
  for (const bool is_open : {true, true, false}) {
    if (!is_open) tables.reset();
    const auto daemon = start();
    ASSERT_TRUE(gets_more(1));
    daemon->leave();
    EXPECT_EQ(requests().back().life() == life, is_open);
  }
}

TEST_F(KeepAliveTest, OneThatHasYetToCallGoesWithTheProgramsNewestTable) {
  std::atomic<bool> is_healthy = false;
  auto tables = Life::take(1, Life::User::kTable);
  const auto daemon =
      start({.server = 1, .ttl = 20ms, .is_healthy = [&] { return is_healthy.load(); }});
  tables = Life::take(1, Life::User::kTable);
  is_healthy = true;
  await_code(*daemon, grpc::OK);
  const auto later = Life::take(1, Life::User::kTable);
  ASSERT_TRUE(gets_more(3));
  for (const auto& request : requests()) EXPECT_EQ(request.life(), tables->number);
}

TEST(LifeDeathTest, AForkedChildDoesNotTakeItsParents) {
  const auto parents = Life::take(1, Life::User::kTable);
  GTEST_FLAG_SET(death_test_style, "fast");
  EXPECT_EXIT(std::_Exit(Life::take(1, Life::User::kKeepAlive) == parents),
              testing::ExitedWithCode(0), "");
}

TEST_F(KeepAliveTest, NothingIsSentWhileTheDaemonIsNotHealthy) {
  std::atomic<bool> is_healthy = false;
  const auto daemon =
      start({.server = 1, .ttl = 20ms, .is_healthy = [&] { return is_healthy.load(); }});
  await_code(*daemon, grpc::FAILED_PRECONDITION);
  EXPECT_TRUE(requests().empty());
  is_healthy = true;
  await_code(*daemon, grpc::OK);
}

TEST_F(KeepAliveTest, LeavingDoesNotWaitForEverForASilentProcess) {
  pod.change([](FakePod::State& state) { state.servers[1].silent = true; });
  const auto daemon = start();
  ASSERT_TRUE(pod.wait_until([](auto& state) { return !state.servers[1].keep_alives.empty(); }));
  daemon->leave();
  EXPECT_EQ(daemon->status().error_code(), grpc::CANCELLED);
}

TEST_F(KeepAliveTest, ItStopsWhenItIsToldThatItIsWrong) {
  const auto daemon = start({.server = 0, .address = pod.options().servers[1]});
  await_code(*daemon, grpc::INVALID_ARGUMENT);
  daemon->leave();
  EXPECT_EQ(requests().size(), 1);
}

TEST_F(KeepAliveTest, ItMayBeDestroyedFromIsHealthy) {
  std::mutex mutex;
  std::unique_ptr<KeepAlive> daemon;
  const auto is_healthy = [&] {
    const std::lock_guard lock(mutex);
    daemon.reset();
    return false;
  };
  std::unique_lock lock(mutex);
  daemon = start({.server = 1, .ttl = 20ms, .is_healthy = is_healthy});
  lock.unlock();
  ASSERT_TRUE(pod.wait_until([](auto& state) { return !state.servers[1].keep_alives.empty(); }));
  EXPECT_TRUE(requests().front().leaving());
}

TEST_F(KeepAliveTest, ItNeverCallsForAServerOfAnotherPod) {
  Options options = pod.options();
  options.pod_id = "another";
  const auto daemon = KeepAlive::start(options, {.server = 1}).value();
  const auto has_called = [&] { return !requests().empty(); };
  while (daemon->status().error_code() != grpc::INVALID_ARGUMENT && !has_called())
    std::this_thread::sleep_for(1ms);
  EXPECT_FALSE(has_called());
}

TEST_F(KeepAliveTest, BadOptionsAreRefused) {
  EXPECT_FALSE(KeepAlive::start(pod.options(), {.server = 2}));
  EXPECT_FALSE(KeepAlive::start(pod.options(), {.ttl = 9ms}));
}

}  // namespace
}  // namespace tenure::client
