#include "client/subscription.h"

#include <gmock/gmock.h>

#include "client/fake_pod.h"

namespace tenure::client {
namespace {

// The test's thread is the loop's, so the test decides when records are folded.
class SubscriptionInHand : public testing::Test {
 protected:
  bool run_until(const std::function<bool()>& condition) {
    const Instant deadline = clock_now() + 30s;
    Loop::Timer wake(*loop_, [] {});
    loop_->run_until([&] {
      wake.set(clock_now() + 1ms);
      return condition() || clock_now() > deadline;
    });
    return condition();
  }
  size_t open_streams() {
    size_t count = 0;
    pod_.change([&](FakePod::State& state) { count = state.servers[0].open_watches; });
    return count;
  }

  FakePod pod_{1};
  const Options options_ = pod_.options();
  const std::unique_ptr<Loop> loop_ = Loop::open().value();
  Servers servers_{*loop_, options_, Access::from(options_).value(), 1};
  Scout scout_{servers_, 2};
  Link main_{servers_, scout_, options_, nullptr, 3, [] {}};
  Link spare_{servers_, scout_, options_, &main_, 4, [] {}};
  const Links links_{servers_, main_, spare_, [](size_t) {}};
};

TEST_F(SubscriptionInHand, ClosesAFormerStreamWhoseRecordsAreStillToBeFolded) {
  pod_.change([](FakePod::State& state) {
    state.timeout_ms = 600'000;
    state.servers[0].has_records = true;
    state.records.assign(FakePod::kGroups, "records");
  });
  uint32_t next_group = 0;
  const auto take = [&](const v1::Draw&, std::span<const Bytes> batch) {
    std::vector<Folding::Folded> results(batch.size());
    for (auto& result : results) result = {Folding::Verdict::kTaken, next_group++, 1};
    return results;
  };
  Subscription watch(links_, options_, {}, {}, Folding{[](uint32_t) { return Bytes(); }, take});
  main_.set_stake(Stake::kWatches);
  ASSERT_TRUE(run_until([&] {
    main_.poll(clock_now());
    watch.poll(clock_now());
    return watch.has_every_group();
  }));

  watch.on_main_moved(/*may_be_cut=*/true);
  pod_.change([](FakePod::State& state) { state.records.emplace_back("more"); });
  const Instant delivered_by = clock_now() + 200ms;
  ASSERT_TRUE(run_until([&] { return open_streams() == 2 && clock_now() > delivered_by; }));
  watch.stop();
  EXPECT_TRUE(run_until([&] { return open_streams() == 0; }));
}

}  // namespace
}  // namespace tenure::client
