#include "fabric/process_driver.h"

#include <future>
#include <numeric>
#include <thread>

#include "base/clock.h"
#include "fabric/carrier_test.h"
#include "pod/core/messages.h"

namespace tenure::fabric {
namespace {

class ProcessDriverTest : public testing::Test, private pod::Observer {
 protected:
  void on_event(pod::Event, GroupId, std::string_view) override {}
  void on_map(const pod::Layout& newer) override { versions.push_back(newer.map().version); }
  void on_map_forgotten() override {
    ++forgotten;
    driver->stop();
  }

  void tell_of(const pod::PodMap& map) {
    const Bytes news = encode(pod::Item(pod::MapNews{map.version, encode(map)}));
    driver->submit([news](pod::Node& node) { node.on_message(kB, news); });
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

}  // namespace
}  // namespace tenure::fabric
