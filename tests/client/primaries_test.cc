#include "client/primaries.h"

#include <gmock/gmock.h>

#include <thread>

#include "base/clock.h"
#include "client/fake_pod.h"

namespace tenure::client {
namespace {

using State = FakePod::State;

[[nodiscard]] bool eventually(const std::function<bool()>& holds) {
  for (const Instant end = clock_now() + 60s; clock_now() < end; std::this_thread::sleep_for(5ms)) {
    if (holds()) return true;
  }
  return false;
}

class PrimariesTest : public testing::Test {
 protected:
  void follow(Duration stale_after = 1h, TableOptions table_options = {}) {
    Options options = pod_.options();
    options.stale_after = stale_after;
    if (never_moves_) options.silence = 1h;
    client_ = Client::open(options).value();
    table_ = Primaries::follow(*client_, std::move(table_options)).value();
    ASSERT_TRUE(table_->wait_for(1, 60s));
  }
  grpc::StatusCode code(uint32_t shard = 0) const {
    const auto owner = table_->owner(shard);
    return owner ? grpc::OK : owner.error().error_code();
  }
  // Epochs go on settling meanwhile.
  [[nodiscard]] bool comes_to(grpc::StatusCode wanted, uint32_t shard = 0) {
    return eventually([&] {
      pod_.change([](State& state) { ++state.epoch; });
      return code(shard) == wanted;
    });
  }
  void change_every_server(const std::function<void(FakePod::Server&)>& change) {
    pod_.change([&](State& state) { std::ranges::for_each(state.servers, change); });
  }

  FakePod pod_{2};
  bool never_moves_ = false;
  std::atomic<uint64_t> told_since_ = 0;
  std::unique_ptr<Client> client_;
  std::unique_ptr<Primaries> table_;
};

TEST_F(PrimariesTest, KnowsEachShardsOwnerAndEpochAcrossAMove) {
  follow();
  pod_.kill(0);
  pod_.settle_through(7);
  ASSERT_TRUE(table_->wait_for(7, 60s));
  EXPECT_EQ(table_->owner(10).value(), (Owner{FakePod::primary_in(7), 10, 7, 6}));
  EXPECT_EQ(code(FakePod::kShards), grpc::NOT_FOUND);
  EXPECT_EQ(table_->wait_for(8, 1ms).error().error_code(), grpc::DEADLINE_EXCEEDED);
}

TEST_F(PrimariesTest, LearnsOfShardsThatAreAddedLater) {
  pod_.change([](State& state) { state.shards_in_pings = 4; });
  follow();
  EXPECT_EQ(table_->owner(10).value(), (Owner{FakePod::primary_in(1), 10, 1, 1}));
}

TEST_F(PrimariesTest, CarriesOnAfterEpochsThatWereLost) {
  follow();
  pod_.change([](State& state) { state.epoch = 1 + (state.lost_through = 40); });
  ASSERT_TRUE(table_->wait_for(41, 60s));
  EXPECT_EQ(table_->owner(10).value(), (Owner{FakePod::primary_in(41), 10, 41, 41}));
}

TEST_F(PrimariesTest, SaysThatItsWatchHasEnded) {
  follow();
  change_every_server([](auto& server) { server.ends_next_watch_with = grpc::INVALID_ARGUMENT; });
  EXPECT_TRUE(comes_to(grpc::INVALID_ARGUMENT));
}

TEST_F(PrimariesTest, SaysThatItsTokenWasRetired) {
  follow(200ms);
  pod_.kill(0);
  pod_.kill(1);
  pod_.change([](State& state) { state.token = "another"; });
  pod_.restart(1);
  EXPECT_TRUE(comes_to(grpc::UNAUTHENTICATED));
  EXPECT_TRUE(table_->last_known(0));
}

TEST_F(PrimariesTest, SaysThatNoServerHasRoomUntilOneHas) {
  follow(200ms);
  change_every_server([](auto& server) { server.has_room = false; });
  EXPECT_TRUE(comes_to(grpc::RESOURCE_EXHAUSTED));
  pod_.change([](State& state) { state.servers[1].has_room = true; });
  EXPECT_TRUE(comes_to(grpc::OK));
}

TEST_F(PrimariesTest, FailsOnlyForTheGroupThatHasStopped) {
  follow(200ms);
  change_every_server([](auto& server) { server.cut_off_from = {1}; });
  EXPECT_TRUE(comes_to(grpc::UNAVAILABLE, 1));
  EXPECT_TRUE(comes_to(grpc::OK, 0));
}

TEST_F(PrimariesTest, IsNotCurrentWhileTheEpochsThatComeAreOld) {
  follow();
  pod_.change([](State& state) { state.time = 2h; });
  EXPECT_TRUE(comes_to(grpc::UNAVAILABLE));
  pod_.change([](State& state) { state.time = 1ms; });
  EXPECT_TRUE(comes_to(grpc::OK));
}

TEST_F(PrimariesTest, IsNotCurrentWhileItLagsBehindALogThatIsAheadOfTime) {
  follow();
  pod_.change([](State& state) { state.ahead[1] = 1'000'000; });
  EXPECT_TRUE(comes_to(grpc::UNAVAILABLE, 1));
  EXPECT_EQ(code(0), grpc::OK);
}

TEST_F(PrimariesTest, ReckonsNoFurtherThanAServerThatTellsNoTimeSays) {
  pod_.change([](State& state) {
    state.time = 1ms;
    state.ahead = {{0, 2'000'000}, {1, 2'000'000}};
  });
  follow();
  ASSERT_TRUE(eventually([&] { return client_->epoch_ahead(1) != 0; }));
  pod_.change([](State& state) {
    state.time = 0ns;
    state.ahead = {{0, 1'000'000}};
  });
  EXPECT_TRUE(comes_to(grpc::OK, 1));
  EXPECT_EQ(code(0), grpc::UNAVAILABLE);
}

TEST_F(PrimariesTest, GoesByTheGuessOfAServerThatHasNoTime) {
  change_every_server([](auto& server) { server.guessed_time = 2h; });
  follow();
  EXPECT_EQ(code(), grpc::UNAVAILABLE);
  change_every_server([](auto& server) { server.guessed_time = 1ms; });
  EXPECT_TRUE(comes_to(grpc::OK));
}

TEST_F(PrimariesTest, LetsNoGuessSetTheTimeBack) {
  pod_.change([](State& state) { state.time = 2h; });
  follow();
  change_every_server([](auto& server) {
    server.guessed_time = 1ms;
    server.behind_ms = {{1, 1}};
  });
  ASSERT_TRUE(eventually([&] { return client_->lag_of(1) != 0ns; }));
  EXPECT_EQ(code(), grpc::UNAVAILABLE);
}

TEST_F(PrimariesTest, JudgesAGroupOnADetourByTheTimeOfTheServerThatBringsIt) {
  pod_.change([](State& state) {
    state.time = 1ms;
    state.servers[0].lead = 2h;
  });
  never_moves_ = true;
  follow();
  pod_.change([](State& state) {
    state.servers[0].cut_off_from = {1};
    state.servers[1].cut_off_from = {0, 2, 3};
    state.epoch = 5;
  });
  ASSERT_TRUE(table_->wait_for(5, 60s));
  EXPECT_TRUE(comes_to(grpc::OK, 1));
  EXPECT_EQ(code(0), grpc::UNAVAILABLE);
  change_every_server([](auto& server) { server.lead = 2h; });
  EXPECT_TRUE(comes_to(grpc::UNAVAILABLE, 1));
}

TEST_F(PrimariesTest, KnowsOfALogThatIsAheadByLessThanItsPingsAreLate) {
  pod_.change([](State& state) {
    state.genesis = clock_now();
    state.pings_return_in = 200ms;
  });
  follow();
  EXPECT_TRUE(eventually([&] {
    pod_.change(
        [](State& state) { state.ahead[1] = (clock_now() - *state.genesis + 150ms) / 20ms; });
    return client_->epoch_ahead(1) != 0;
  }));
}

TEST_F(PrimariesTest, GoesByATimeThatLatePingsDoNotSetBack) {
  const Instant genesis = clock_now();
  pod_.change([&](State& state) {
    state.genesis = genesis;
    state.pings_return_in = 200ms;
    state.ahead[1] = 1'000'000;
  });
  follow();
  for (int ping = 0; ping < 3; ++ping) {
    const Duration age = clock_now() - genesis;
    EXPECT_GE(client_->pod_time().value().time_since_epoch(), age);
    std::this_thread::sleep_for(200ms);
  }
  pod_.change([](State& state) { state.ahead[1] = 2'000'000; });
  ASSERT_TRUE(eventually([&] { return client_->epoch_ahead(1) >= 2'000'000; }));
  EXPECT_GE(client_->epoch_ahead(1), 2'000'000 + 200ms / 40ms);
}

TEST_F(PrimariesTest, GoesByATimeWhoseLeapsLatePingsDoNotHide) {
  pod_.change([](State& state) {
    state.genesis = clock_now();
    state.pings_return_in = 200ms;
  });
  follow();
  const Instant genesis = clock_now() - 1h;
  pod_.change([&](State& state) { state.genesis = genesis; });
  Duration age{};
  Duration time{};
  ASSERT_TRUE(eventually([&] {
    age = clock_now() - genesis;
    time = client_->pod_time().value_or(WallTime()).time_since_epoch();
    return time > 1h;
  }));
  EXPECT_GE(time, age);
}

TEST_F(PrimariesTest, MayBeDestroyedByItsOwnCallback) {
  client_ = Client::open(pod_.options()).value();
  std::mutex mutex;
  int calls = 0;
  const auto on_tenure = [&](uint32_t, std::optional<Owner>) {
    const std::lock_guard lock(mutex);
    ++calls;
    table_.reset();
  };
  ASSERT_TRUE(client_->ping());
  std::unique_lock lock(mutex);
  table_ = Primaries::follow(*client_, {.on_tenure = on_tenure}).value();
  lock.unlock();
  EXPECT_TRUE(eventually([&] {
    const std::lock_guard held(mutex);
    return calls > 0;
  }));
  client_.reset();
  EXPECT_EQ(calls, 1);
}

TEST_F(PrimariesTest, BeginsANewTenureAtAFailoverThatCameWhileItChangedServers) {
  const auto on_tenure = [this](uint32_t shard, std::optional<Owner> owner) {
    if (shard == 5) told_since_ = owner ? owner->since : 0;
  };
  follow(1h, {.primary = 0, .on_tenure = on_tenure, .exclusive = false});
  pod_.change([](State& state) {
    state.servers[0].silent = true;
    state.fail_over(5, 2, 1);
    state.fail_over(5, 3, 0);
  });
  ASSERT_TRUE(eventually([&] { return told_since_ == 3; }));
  EXPECT_EQ(table_->owner(5).value(), (Owner{.primary = 0, .epoch = 3, .since = 3}));
  EXPECT_EQ(table_->owner(1).value(), (Owner{.primary = 0, .tag = 1, .epoch = 1, .since = 1}));
}

TEST_F(PrimariesTest, TakesNoAnswerToAReadForBeingInForce) {
  follow();
  v1::ReadRequest ahead;
  ahead.set_epoch(8);
  ahead.add_shards(5);
  ASSERT_EQ(client_->read(ahead).value().primaries(0), FakePod::primary_in(8));
  EXPECT_EQ(table_->owner(5).value(), (Owner{FakePod::primary_in(1), 5, 1, 1}));

  // Nor does one shard's failover say anything of its neighbour.
  pod_.change([](State& state) { state.fail_over(1, 8, 7); });
  ASSERT_TRUE(eventually([&] { return table_->owner(1)->primary == 7; }));
  EXPECT_EQ(table_->owner(5).value().epoch, 1);
}

TEST_F(PrimariesTest, CanWaitForTheTick) {
  pod_.change([](State& state) { state.fail_over(5, 9, 7); });
  follow(1h, {.early = false});
  pod_.settle_through(2);
  ASSERT_TRUE(table_->wait_for(2, 60s));
  EXPECT_EQ(table_->owner(5).value().epoch, 2);
}

}  // namespace
}  // namespace tenure::client
