#include "fabric/process_driver.h"

#include <future>
#include <numeric>
#include <thread>

#include "base/clock.h"
#include "fabric/carrier_test.h"

namespace tenure::fabric {
namespace {

class ProcessDriverTest : public testing::Test, private pod::Observer {
 protected:
  void on_event(pod::Event, GroupId, std::string_view) override {}

  Rig rig{3, Carrier::kRings};
  const pod::Layout layout = pod::Layout::make({.pod = rig.config.pod,
                                                .racks = {RackId(0), RackId(1), RackId(2)},
                                                .shards = 30,
                                                .replicas = 3,
                                                .genesis = wall_now()})
                                 .value();
  const pod::Tuning tuning{};
  const std::unique_ptr<ProcessDriver> driver =
      ProcessDriver::open(rig.config_of(kA, Half::kProcess), layout, tuning, *this).value();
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

}  // namespace
}  // namespace tenure::fabric
