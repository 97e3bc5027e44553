#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "client/client.h"
#include "client/fake_pod.h"

namespace tenure::client {
namespace {

using State = FakePod::State;

// Checks each epoch as it arrives: it follows the last, and leaves the right values.
class Follower {
 public:
  Follower(Client& client, uint64_t from_epoch) : next_(FakePod::kGroups, from_epoch) {
    v1::WatchRequest request;
    request.set_from_epoch(from_epoch);
    watch_ = client.watch(request, {[this](const v1::Settled& settled) { receive(settled); }});
  }

  [[nodiscard]] bool reaches(uint64_t epoch, const std::vector<uint32_t>& groups = {0, 1, 2, 3}) {
    std::unique_lock lock(mutex_);
    return changed_.wait_for(lock, 60s, [&] {
      return std::ranges::all_of(groups, [&](uint32_t group) { return next_[group] > epoch; });
    });
  }

 private:
  void receive(const v1::Settled& settled) {
    const std::lock_guard lock(mutex_);
    EXPECT_EQ(settled.epoch(), next_[settled.group()]++);
    for (int entry = 0; entry < settled.shards_size(); ++entry) {
      primaries_[settled.shards(entry)] = settled.primaries(entry);
    }
    for (uint32_t shard = settled.group(); shard < FakePod::kShards; shard += FakePod::kGroups) {
      EXPECT_EQ(primaries_[shard], FakePod::primary_in(settled.epoch())) << "shard " << shard;
    }
    changed_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<uint64_t> next_;
  std::vector<int32_t> primaries_ = std::vector<int32_t>(FakePod::kShards, -1);
  Watch watch_;
};

grpc::StatusCode end_of_watch(Client& client, const v1::WatchRequest& request) {
  std::promise<grpc::StatusCode> code;
  const Watch watch =
      client.watch(request, {.settled = [](const v1::Settled&) {},
                             .ended = [&](auto status) { code.set_value(status.error_code()); }});
  return code.get_future().get();
}

TEST(Watch, CutsASkipToTheEpochsThatNoOtherStreamHasBrought) {
  FakePod pod(2);
  pod.change([](State& state) { state.timeout_ms = 200; });
  const auto client = Client::open(pod.options()).value();
  std::atomic<uint64_t> last = 0;
  const auto receive = [&](const v1::Settled& settled) {
    if (settled.group() != 0) return;
    EXPECT_EQ(settled.epoch() - settled.skipped(), last + 1);
    last = settled.epoch();
    pod.change([](State&) {});
  };
  const Watch watch = client->watch({}, {receive});
  ASSERT_TRUE(pod.wait_until([&](const State&) { return last == 1; }));
  pod.change([](State& state) {
    state.servers[0].cut_off_from = {0};
    state.epoch = 3;
  });
  ASSERT_TRUE(pod.wait_until([&](const State&) { return last == 3; }));
  pod.change([](State& state) {
    std::swap(state.servers[0].cut_off_from, state.servers[1].cut_off_from);
    state.servers[0].skips = true;
    state.epoch = 2000;
  });
  ASSERT_TRUE(pod.wait_until([&](const State&) { return last == 2000; }));
}

TEST(Watch, HasNoGapAndNoRepeatAsOneServerAfterAnotherFallsSilent) {
  FakePod pod(6);
  const auto client = Client::open(pod.options()).value();
  Follower follower(*client, 1);
  for (size_t round = 1; round <= 12; ++round) {
    pod.change([&](State& state) {
      state.epoch += 3;
      for (size_t id = 0; id < 6; ++id) state.servers[id].silent = id != round % 6;
    });
    ASSERT_TRUE(follower.reaches(1 + 3 * round));
  }
}

TEST(Watch, ResumesWhenItsServerClosesOrFindsItSlow) {
  FakePod pod(2);
  const auto client = Client::open(pod.options()).value();
  Follower follower(*client, 1);
  ASSERT_TRUE(follower.reaches(1));
  pod.kill(0);
  pod.settle_through(5);
  ASSERT_TRUE(follower.reaches(5));
  pod.change([](State& state) {
    state.servers[1].ends_next_watch_with = grpc::RESOURCE_EXHAUSTED;
    state.epoch = 9;
  });
  ASSERT_TRUE(follower.reaches(9));
}

TEST(Watch, GivesAGroupThatHadNothingBeforeAMoveAllItsShards) {
  FakePod pod(2);
  pod.change([](State& state) {
    state.epoch = 6;
    state.servers[0].cut_off_from = {2};
    state.servers[1].silent = true;
  });
  const auto client = Client::open(pod.options()).value();
  Follower follower(*client, 3);  // Nothing changed in epoch 3.
  ASSERT_TRUE(follower.reaches(6, {0, 1, 3}));
  pod.kill(0);
  pod.change([](State& state) { state.servers[1].silent = false; });
  ASSERT_TRUE(follower.reaches(6));
}

TEST(Watch, TakesEachGroupFromWhicheverSideOfACutHasIt) {
  FakePod pod(6);
  const auto client = Client::open(pod.options()).value();
  Follower follower(*client, 1);
  ASSERT_TRUE(follower.reaches(1));
  pod.change([](State& state) {
    for (auto& server : state.servers) server.cut_off_from = {1};
    state.servers[4].cut_off_from = {0, 2, 3};
  });
  for (uint64_t epoch = 2; epoch < 6; ++epoch) {
    pod.settle_through(epoch);
    ASSERT_TRUE(follower.reaches(epoch));
  }
}

TEST(Watch, AsksAServerThatIsNearAnOverdueGroup) {
  FakePod pod(12);
  pod.change([](State& state) {
    for (auto& server : state.servers) server.cut_off_from = {1};
    state.servers[7] = {.near_groups = {0, 1, 2, 3}};
    state.timeout_ms = 1000;  // So that no server is given up on for being slow.
  });
  Options options = pod.options();
  options.silence = 1min;  // So that it would wait a long time for a better server.
  const auto client = Client::open(options).value();
  Follower follower(*client, 1);
  ASSERT_TRUE(follower.reaches(1));
  pod.change([](State& state) {
    for (size_t id = 1; id < state.servers.size(); ++id) {
      EXPECT_EQ(state.servers[id].watches > 0, id == 7) << "server " << id;
    }
  });
}

TEST(Watch, EndsWhenNoServerCouldDoBetter) {
  FakePod pod(1);
  const auto client = Client::open(pod.options()).value();
  v1::WatchRequest request;
  pod.change([](State& state) { state.servers[0].ends_next_watch_with = grpc::DATA_LOSS; });
  EXPECT_EQ(end_of_watch(*client, request), grpc::DATA_LOSS);
  request.add_groups(FakePod::kGroups);
  EXPECT_EQ(end_of_watch(*client, request), grpc::INVALID_ARGUMENT);
  pod.change([](State& state) { state.token = "secret"; });
  EXPECT_EQ(end_of_watch(*Client::open(pod.options()).value(), {}), grpc::UNAUTHENTICATED);
}

TEST(Watch, OutlivesADenialOnlyOnceItHasBeenLetIn) {
  FakePod pod(1);
  const auto client = Client::open(pod.options()).value();
  const auto deny = [](State& state) {
    state.servers[0].ends_next_watch_with = grpc::PERMISSION_DENIED;
  };
  pod.change(deny);
  EXPECT_EQ(end_of_watch(*client, {}), grpc::PERMISSION_DENIED);
  Follower follower(*client, 1);
  ASSERT_TRUE(follower.reaches(1));
  pod.change(deny);
  ASSERT_TRUE(
      pod.wait_until([](const State& state) { return !state.servers[0].ends_next_watch_with; }));
  pod.settle_through(3);
  EXPECT_TRUE(follower.reaches(3));
}

TEST(Watch, CanBeStoppedFromItsOwnCallback) {
  FakePod pod(1);
  const auto client = Client::open(pod.options()).value();
  pod.change([](State& state) { state.servers[0].silent = true; });
  std::atomic<int> calls = 0;
  std::promise<void> stopped;
  Watch watch;
  watch = client->watch({}, {[&](const v1::Settled&) {
                          watch = {};
                          if (calls++ == 0) stopped.set_value();
                        }});
  pod.change([](State& state) { state.servers[0].silent = false; });
  stopped.get_future().wait();
  ASSERT_TRUE(
      pod.wait_until([](const State& state) { return state.servers[0].open_watches == 0; }));
  EXPECT_EQ(calls, 1);
}

// Both streams begin at "the newest epoch". The second's first list lacks the shard, and that is
// all.
TEST(Watch, TellsAServerOfALossThatFallsBetweenTheBeginningsOfTwoStreams) {
  FakePod pod(2);
  pod.change([](State& state) {
    for (auto& server : state.servers) server.cut_off_from = {1};
    state.timeout_ms = 400;
  });
  const auto client = Client::open(pod.options()).value();
  v1::WatchRequest request;
  request.add_groups(1);
  request.set_primary(FakePod::primary_in(1));
  std::promise<v1::Settled> second;
  const Watch watch =
      client->watch(request, {[&](const v1::Settled& settled) {
                      if (settled.epoch() == 2) return second.set_value(settled);
                      pod.change([](State& state) {
                        std::swap(state.servers[0].cut_off_from, state.servers[1].cut_off_from);
                        state.epoch = 2;
                      });
                    }});
  ASSERT_TRUE(pod.wait_until([](const State& state) { return state.servers[1].open_watches > 0; }));
  pod.change([](State& state) { state.servers[0].cut_off_from = {}; });
  const auto lost = FakePod::primary_in(2);
  EXPECT_THAT(second.get_future().get().primaries(), testing::ElementsAre(lost, lost, lost));
}

TEST(Watch, SaysWhenItHasStalledAndWhenEpochsComeAgain) {
  FakePod pod(1);
  pod.kill(0);
  Options options = pod.options();
  options.stale_after = 100ms;
  const auto client = Client::open(options).value();
  std::atomic<bool> stalled = false;
  std::atomic<int> resumptions = 0;
  const Watch watch = client->watch({}, {.settled = [](const v1::Settled&) {},
                                         .stalled =
                                             [&](const grpc::Status& why) {
                                               resumptions += why.ok();
                                               stalled = !why.ok();
                                               stalled.notify_all();
                                             }});
  stalled.wait(false);
  pod.restart(0);
  for (uint64_t epoch = 2; stalled && epoch < 10'000; ++epoch) {
    pod.settle_through(epoch);
    std::this_thread::sleep_for(5ms);
  }
  EXPECT_GT(resumptions, 0);
}

TEST(Watch, GoesOnAtAServerThatWasAddedWhileItsOwnWasNeverQuiet) {
  FakePod pod(3);
  Options options = pod.options();
  const std::string added = options.servers.back();
  options.servers.resize(1);
  options.silence = 1h;
  const auto client = Client::open(options).value();
  Follower follower(*client, 1);
  ASSERT_TRUE(follower.reaches(1));
  pod.change([&](State& state) {
    state.listed = {added};
    ++state.map_version;
  });
  ASSERT_TRUE(pod.wait_until([](const State& state) { return state.servers[2].pings > 0; }));
  pod.kill(0);
  pod.settle_through(5);
  ASSERT_TRUE(follower.reaches(5));
  pod.change([](State& state) { EXPECT_EQ(state.servers[2].lists_of_servers, 0); });
}

}  // namespace
}  // namespace tenure::client
