#include "fabric/process_driver.h"

#include <future>
#include <numeric>
#include <thread>

#include "base/clock.h"
#include "fabric/carrier_test.h"
#include "pod/core/messages.h"
#include "pod/map/stamps.h"

namespace tenure::fabric {
namespace {

class ProcessDriverTest : public testing::Test, private pod::Observer {
 protected:
  void on_event(pod::Event, GroupId, std::string_view) override {}
  void on_map(const pod::Layout& newer) override { versions.push_back(newer.map().version); }
  void on_verdict(const pod::Report&) override {}
  void on_map_forgotten() override {
    ++forgotten;
    driver->stop();
  }

  void tell_of(pod::PodMap map) {
    pod::stamp_pod(map, layout.shape().pod);
    const Bytes news = encode(pod::Item(pod::MapNews{map.version, encode(map)}));
    driver->submit([news](pod::Node& node) { node.on_message(kB, news); });
  }

  std::unique_ptr<ProcessDriver> open(ServerId self) {
    return ProcessDriver::open(rig.config_of(self, Half::kProcess), layout, tuning, *this).value();
  }

  std::vector<uint64_t> versions;
  int forgotten = 0;
  Rig rig{3, Carrier::kRings};
  const pod::Layout layout = pod::Layout::make({.pod = rig.config.pod,
                                                .racks = {RackId(0), RackId(1), RackId(2)},
                                                .shards = 30,
                                                .replicas = 3,
                                                .genesis = wall_now()})
                                 .value();
  const pod::Tuning tuning{};
  const std::unique_ptr<ProcessDriver> driver = open(kA);
};

TEST_F(ProcessDriverTest, RunsEveryTaskThatItAcceptedInOrder) {
  std::vector<size_t> ran;
  size_t accepted = 0;
  while (driver->submit([&, task = accepted](pod::Node&) { ran.push_back(task); })) ++accepted;
  EXPECT_EQ(accepted, ProcessDriver::kMaxWaitingTasks);

  driver->stop();
  driver->run();
  std::vector<size_t> expected(accepted);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(ran, expected);
  EXPECT_FALSE(driver->submit([](pod::Node&) {}));
}

TEST_F(ProcessDriverTest, ItsObserverHearsOfANewMapAndOfOneThatForgotAServer) {
  pod::PodMap map = layout.map();
  map.version = 1;
  tell_of(map);
  map.version = 2;
  map.servers.pop_back();
  tell_of(map);

  // Until it has had time to put that map in the notices, and says that it must stop.
  driver->run();
  EXPECT_EQ(versions, std::vector<uint64_t>{1});
  EXPECT_EQ(forgotten, 1);
}

TEST_F(ProcessDriverTest, ItsNodeReachesTheHostsAndIsMeasured) {
  for (const ServerId host : {kA, kB, kC}) rig.start_host(host);
  const std::jthread thread([&] { driver->run(); });
  EXPECT_TRUE(rig.run_until([&] {
    std::promise<bool> ready;
    std::future<bool> answer = ready.get_future();
    driver->submit(
        [ready = std::move(ready)](pod::Node& node) mutable { ready.set_value(node.ready()); });
    return answer.get();
  }));
  driver->stop();
  EXPECT_GE(driver->gauges().memory_op.count(), 2);
  EXPECT_GE(driver->gauges().memory_op.quantile(0), rig.config.memory_cost * 98 / 100);
}

// Asks for the status. If another process gave the last of it, which is at the start of a step,
// that step is held up for this long and `then` is called in it. Otherwise the result is false.
bool after_a_slow_answer(ProcessDriver& driver, Duration length,
                         const std::function<void(std::function<void(bool)> finish)>& then) {
  const auto shared = std::make_shared<std::promise<bool>>();
  std::future<bool> result = shared->get_future();
  const auto& sent = driver.gauges().messages_sent;
  uint64_t sent_before = 0;
  const auto dawdle = [&, shared](const pod::PodStatus& status) {
    const bool other_answered = sent.get() > sent_before && status.servers.front().memory_up;
    if (!other_answered) return shared->set_value(false);
    for (const Instant until = clock_now() + length; clock_now() < until;) continue;
    then([shared](bool outcome) { shared->set_value(outcome); });
  };
  driver.submit([&, dawdle, shared](pod::Node& node) {
    sent_before = sent.get();
    if (!node.status(dawdle)) shared->set_value(false);
  });
  return result.get();
}

// Whether two tasks ran in one step, after another process's answer had outlasted their budget.
bool shares_a_slow_step(ProcessDriver& driver) {
  const auto& sent = driver.gauges().messages_sent;
  uint64_t sent_before = 0;
  return after_a_slow_answer(driver, 5ms, [&](auto finish) {
    // Its queries leave when the step ends.
    driver.submit([&](pod::Node& node) {
      sent_before = node.status([](const pod::PodStatus&) {}) ? sent.get() : 0;
    });
    driver.submit([&, finish](pod::Node&) { finish(sent.get() == sent_before); });
  });
}

TEST_F(ProcessDriverTest, DoesNotJudgeACallByTheTimeBeforeAPause) {
  for (const ServerId host : {kA, kB, kC}) rig.start_host(host);
  const auto other = open(kB);
  std::atomic<int> stale = 0;
  const std::jthread thread([&] { driver->run(); });
  const std::jthread other_thread([&] { other->run(); });
  const auto calls_after_a_pause = [&](ProcessDriver& one) {
    // These hosts have no clocks, so only its uptime shows which moment a Node takes for now.
    Instant started;
    one.submit([&](pod::Node& node) { started = clock_now() - node.readiness().uptime; });
    return after_a_slow_answer(one, layout.shape().epoch * 3, [&](auto finish) {
      one.submit([&, submitted = clock_now(), finish](pod::Node& node) {
        stale += started + node.readiness().uptime < submitted - layout.shape().epoch;
        finish(true);
      });
    });
  };
  int tried = 0;
  EXPECT_TRUE(rig.run_until([&] {
    tried += calls_after_a_pause(*driver) + calls_after_a_pause(*other);
    return tried >= 3;
  }));
  EXPECT_EQ(stale, 0);
  driver->stop();
  other->stop();
}

TEST_F(ProcessDriverTest, GivesTasksTheirBudgetHoweverLongItsMessagesTook) {
  for (const ServerId host : {kA, kB, kC}) rig.start_host(host);
  const auto other = open(kB);
  const std::jthread thread([&] { driver->run(); });
  const std::jthread other_thread([&] { other->run(); });
  // Twice, since the one that speaks may at first be sending answers to the other's last try.
  const auto does = [](ProcessDriver& one) {
    return shares_a_slow_step(one) && shares_a_slow_step(one);
  };
  // A stall can spoil a try, but with one budget for the whole step none could succeed.
  EXPECT_TRUE(rig.run_until([&] { return does(*driver) || does(*other); }));
  driver->stop();
  other->stop();
}

}  // namespace
}  // namespace tenure::fabric
