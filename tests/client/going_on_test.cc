// A client goes on when the pod does, whatever one server says and however slow the way is.

#include <gmock/gmock.h>

#include <array>
#include <atomic>
#include <future>
#include <thread>

#include "base/clock.h"
#include "client/client.h"
#include "client/fake_pod.h"
#include "client/hedges.h"

namespace tenure::client {
namespace {

using testing::ElementsAre;

class GoingOn : public testing::Test {
 protected:
  using State = FakePod::State;

  static v1::ReadRequest read_of_one(uint32_t shard) {
    v1::ReadRequest request;
    request.set_epoch(1);
    request.add_shards(shard);
    return request;
  }

  // It begins at server 0, which is cut off from groups 0 and 1. Server 1 is not.
  std::unique_ptr<Client> behind_a_cut() {
    pod_.change([](State& state) { state.servers[0].cut_off_from = {0, 1}; });
    Options options = pod_.options();
    options.silence = options.hedge_timeout = 60s;
    pod_.change([](State& state) { state.servers[1].near_groups = {0, 1, 2, 3}; });
    return Client::open(options).value();
  }

  // Only the last of twelve reaches group 1, and the client's two standbys are others.
  static std::unique_ptr<Client> far_from_a_cell(FakePod& pod) {
    Options options = pod.options();
    pod.change([&](State& state) {
      for (auto& server : state.servers) server.cut_off_from = {1};
      state.servers.back() = {.near_groups = {1}};
      state.listed = options.servers;
      state.timeout_ms = 400;
    });
    options.servers.resize(2);
    options.standbys = 2;
    return Client::open(options).value();
  }

  static std::future<grpc::Status> first_epoch_of(Client& client, uint32_t group, Watch& watch) {
    const auto promise = std::make_shared<std::promise<grpc::Status>>();
    v1::WatchRequest request;
    request.add_groups(group);
    watch = client.watch(request, {.settled = [=](const auto&) { promise->set_value({}); },
                                   .ended = [=](const auto& why) { promise->set_value(why); }});
    return promise->get_future();
  }

  FakePod pod_{2};
};

TEST_F(GoingOn, AReadGoesBeyondTheStandbys) {
  FakePod pod(12);
  const auto client = far_from_a_cell(pod);
  const Instant give_up_at = clock_now() + 30s;
  while (client->read(read_of_one(1)).value().outcomes(0) != v1::OUTCOME_DECIDED)
    ASSERT_LT(clock_now(), give_up_at);
}

TEST_F(GoingOn, AWatchGoesBeyondTheStandbys) {
  FakePod pod(12);
  const auto client = far_from_a_cell(pod);
  Watch watch;
  EXPECT_EQ(first_epoch_of(*client, 1, watch).wait_for(30s), std::future_status::ready);
}

TEST_F(GoingOn, GetCandidatesIsHedged) {
  v1::GetCandidatesRequest request;
  request.set_partial(true);
  for (const uint32_t shard : {6, 5}) request.add_shards(shard);
  const auto response = behind_a_cut()->candidates(request).value();
  EXPECT_EQ(response.candidates(0).version(), 6);
  EXPECT_EQ(response.candidates(1).version(), 5);
  EXPECT_FALSE(response.candidates(1).unavailable());
}

TEST_F(GoingOn, SetCandidatesIsHedged) {
  v1::SetCandidatesRequest request;
  for (const uint32_t shard : {6, 5}) {
    auto& entry = *request.add_entries();
    entry.set_shard(shard);
    entry.set_version(shard);
  }
  const auto response = behind_a_cut()->set_candidates(request).value();
  EXPECT_THAT(response.verdicts(), testing::Each(v1::SetCandidatesResponse::DECIDED));
  EXPECT_THAT(response.versions(), ElementsAre(7, 6));
}

TEST_F(GoingOn, AHedgedProposalRepeatsItsLosses) {
  v1::ProposeRequest request;
  v1::Answers first;
  for (const uint32_t shard : {0, 1}) {
    request.add_shards(shard);
    request.add_primaries(2);
    request.add_tags(0);
    request.add_lost_through(5 + shard);
    first.add_outcomes(shard == 0 ? v1::OUTCOME_DECIDED : v1::OUTCOME_UNAVAILABLE);
  }
  EXPECT_THAT(hedge_for(request, first).value().request.lost_through(), ElementsAre(6));
}

TEST_F(GoingOn, AChangeIsHedged) {
  EXPECT_EQ(behind_a_cut()->change({}).value().verdict(), v1::ChangeResponse::DECIDED);
}

TEST_F(GoingOn, ARecoveryIsHedged) { EXPECT_TRUE(behind_a_cut()->recover({}).value().possible()); }

TEST_F(GoingOn, OnlyAPreviewIsHedgedForWantOfMemories) {
  v1::RecoverRequest request;
  request.set_group(1);
  EXPECT_TRUE(behind_a_cut()->recover(request).value().possible());
  request.set_confirmed(true);
  EXPECT_FALSE(behind_a_cut()->recover(request).value().done());
}

TEST_F(GoingOn, ARecoveryThatWasRefusedIsNotPutToAnotherServer) {
  pod_.change([](State& state) { state.servers[0].refuses = true; });
  v1::RecoverRequest request;
  request.set_group(2);
  request.set_confirmed(true);
  EXPECT_FALSE(behind_a_cut()->recover(request).value().done());
}

TEST_F(GoingOn, ASecondServerCannotRefuseARecoveryForTheFirst) {
  pod_.change([](State& state) { state.servers[1].refuses = true; });
  EXPECT_THAT(behind_a_cut()->recover({}).value().detail(), testing::EndsWith("try again"));
}

TEST_F(GoingOn, AClientStartsThoughTheOnlyServerToAnswerLacksItsToken) {
  pod_.change([](State& state) {
    state.servers[0].turns_away_with = grpc::UNAUTHENTICATED;
    state.servers[1].silent = true;
  });
  const auto client = Client::open(pod_.options()).value();
  Watch watch;
  auto first = first_epoch_of(*client, 0, watch);
  EXPECT_EQ(client->ping(1s).error().error_code(), grpc::UNAUTHENTICATED);
  pod_.change([](State& state) { state.servers[1].silent = false; });
  ASSERT_TRUE(first.get().ok());
  EXPECT_EQ(client->ping().value().server(), 1);
}

TEST_F(GoingOn, ACallOutlivesOneServersRefusal) {
  for (const grpc::StatusCode code : {grpc::UNAUTHENTICATED, grpc::PERMISSION_DENIED}) {
    FakePod pod(2);
    Options options = pod.options();
    options.silence = 60s;
    const auto client = Client::open(options).value();
    ASSERT_EQ(client->ping().value().server(), 0);
    pod.change([&](State& state) { state.servers[0].turns_away_with = code; });
    EXPECT_TRUE(client->read(read_of_one(0))) << code;
  }
}

TEST_F(GoingOn, ADenialOfARepeatedCallLeavesItsOutcomeOpen) {
  FakePod pod(1);
  const auto client = Client::open(pod.options()).value();
  v1::ProposeRequest request;
  request.set_epoch(9);
  request.add_shards(0);
  auto reply = std::async(std::launch::async, [&] { return client->propose(request, 60s); });
  ASSERT_TRUE(pod.wait_until([](const State& state) { return state.servers[0].proposals > 0; }));
  pod.kill(0);
  pod.change([](State& state) { state.servers[0].turns_away_with = grpc::PERMISSION_DENIED; });
  pod.restart(0);
  const grpc::Status status = reply.get().error();
  EXPECT_EQ(status.error_code(), grpc::UNAVAILABLE) << status.error_message();
}

TEST_F(GoingOn, ServersThatAllFailACallAreNotCalledSilent) {
  pod_.change([](State& state) {
    for (auto& server : state.servers) server.turns_away_with = grpc::UNAVAILABLE;
  });
  const auto client = Client::open(pod_.options()).value();
  int answered = 0;
  for (int tries = 0; tries < 400 && answered < 10; ++tries) {
    const std::string why = client->read(read_of_one(0), 150ms).error().error_message();
    if (why.find("as the test asked") == std::string::npos) continue;
    ++answered;
    EXPECT_EQ(why.find("silent"), std::string::npos) << why;
  }
  EXPECT_GT(answered, 0);
}

TEST_F(GoingOn, AReadEndsThoughPingsWaitBehindItsAnswer) {
  pod_.change([](State& state) {
    for (auto& server : state.servers) server.read_takes = 400ms;
  });
  EXPECT_TRUE(Client::open(pod_.options()).value()->read(read_of_one(0), 30s));
}

TEST_F(GoingOn, ASlowHedgedRequestIsWaitedFor) {
  pod_.change([](State& state) {
    state.servers[0].cut_off_from = {0};
    state.servers[1].read_takes = 700ms;
  });
  Options options = pod_.options();
  options.silence = 60s;
  const auto client = Client::open(options).value();
  const Instant give_up_at = clock_now() + 10s;
  while (client->read(read_of_one(0)).value().outcomes(0) != v1::OUTCOME_DECIDED)
    ASSERT_TRUE(clock_now() < give_up_at);
}

TEST_F(GoingOn, ASecondServerThatFallsSilentDoesNotKeepACall) {
  pod_.change([](State& state) {
    state.servers[0].cut_off_from = {0};
    state.servers[1].read_takes = 24h;
  });
  Options options = pod_.options();
  options.silence = 1s;
  const auto reply = Client::open(options).value()->read(read_of_one(0), 24h);
  EXPECT_THAT(reply.value().outcomes(), ElementsAre(v1::OUTCOME_UNAVAILABLE));
}

TEST_F(GoingOn, ASlowCallEndsThoughNoServerIsReady) {
  pod_.change([](State& state) {
    for (auto& server : state.servers)
      server = {.ready = false, .read_takes = 3s, .pings_pass_reads = true};
  });
  Options options = pod_.options();
  options.silence = 250ms;
  EXPECT_TRUE(Client::open(options).value()->read(read_of_one(0), 30s));
}

TEST_F(GoingOn, ASlowHedgedRequestEndsThoughNoOtherServerIsReady) {
  FakePod pod(3);
  pod.change([](State& state) {
    for (auto& server : state.servers)
      server = {.ready = false, .read_takes = 3s, .pings_pass_reads = true};
    state.servers[0] = {.cut_off_from = {0}};
  });
  Options options = pod.options();
  options.silence = 250ms;
  options.hedge_timeout = 30s;
  const auto reply = Client::open(options).value()->read(read_of_one(0), 30s);
  EXPECT_THAT(reply.value().outcomes(), ElementsAre(v1::OUTCOME_DECIDED));
}

TEST_F(GoingOn, AReadFindsARescuerThatIsNotReady) {
  for (const bool others_are_ready : {false, true}) {
    FakePod pod(12);
    pod.change([&](State& state) {
      for (auto& server : state.servers) server = {.ready = others_are_ready, .cut_off_from = {1}};
      state.servers[7] = {.ready = false, .rescued_groups = {1}};
    });
    Options options = pod.options();
    options.silence = options.hedge_timeout = 10s;
    for (int turn = 0; turn < 3; ++turn) {
      const auto reply = Client::open(options).value()->read(read_of_one(1), 60s);
      ASSERT_THAT(reply.value().outcomes(), ElementsAre(v1::OUTCOME_DECIDED));
    }
  }
}

TEST_F(GoingOn, AClientMovesOnceAnotherServerIsReady) {
  pod_.change([](State& state) {
    for (auto& server : state.servers) server.ready = false;
  });
  const auto client = Client::open(pod_.options()).value();
  const uint32_t other = 1 - client->ping().value().server();
  ASSERT_TRUE(pod_.wait_until([&](const State& state) { return state.servers[other].pings > 3; }));
  pod_.change([&](State& state) { state.servers[other].ready = true; });
  const Instant give_up_at = clock_now() + 60s;
  while (client->ping().value().server() != other) ASSERT_TRUE(clock_now() < give_up_at);
}

TEST_F(GoingOn, ALossThatOnlyADetourTellsOfEndsTheWatch) {
  pod_.change([](State& state) {
    state.servers[0].cut_off_from = {0};
    state.servers[1].ends_next_watch_with = grpc::DATA_LOSS;
    state.timeout_ms = 1000;
  });
  const auto client = Client::open(pod_.options()).value();
  Watch watch;
  EXPECT_EQ(first_epoch_of(*client, 0, watch).get().error_code(), grpc::DATA_LOSS);
}

// Each server reaches one group.
class CutFourWays : public testing::Test {
 protected:
  CutFourWays() {
    pod_.change([](FakePod::State& state) {
      for (uint32_t side = 0; side < FakePod::kGroups; ++side) {
        state.servers[side] = {.cut_off_from = {0, 1, 2, 3}, .near_groups = {side}};
        state.servers[side].cut_off_from.erase(side);
      }
      state.timeout_ms = 400;
    });
  }

  Watch watch(Client& client, const std::vector<uint32_t>& groups) {
    v1::WatchRequest request;
    request.mutable_groups()->Add(groups.begin(), groups.end());
    const auto note = [this](const v1::Settled& news) { reached_[news.group()] = news.epoch(); };
    return client.watch(request, {.settled = note});
  }

  // Whether every group keeps up through the last 2 of 15 seconds' epochs. Each epoch waits for a
  // call of the client, so they come no faster than the machine lets it work.
  bool comes_to_keep_up(Client& client) {
    constexpr Duration kEpoch = 20ms;
    constexpr uint64_t kLast = 15s / kEpoch;
    constexpr uint64_t kFirstJudged = 13s / kEpoch;
    constexpr uint64_t kMostLag = 500ms / kEpoch;
    for (uint64_t epoch = 2; epoch <= kLast; ++epoch) {
      pod_.settle_through(epoch);
      std::this_thread::sleep_for(kEpoch);
      if (!client.ping()) return false;
      const auto lags = [&](const auto& own) { return own + kMostLag < epoch; };
      if (epoch >= kFirstJudged && std::ranges::any_of(reached_, lags)) return false;
    }
    return true;
  }

  FakePod pod_{FakePod::kGroups};
  std::array<std::atomic<uint64_t>, FakePod::kGroups> reached_{};
};

TEST_F(CutFourWays, LeavesAWatchEveryGroupAndOneStreamOnceItHasHealed) {
  const auto client = Client::open(pod_.options()).value();
  const Watch all = watch(*client, {});
  ASSERT_TRUE(comes_to_keep_up(*client));

  pod_.change([](FakePod::State& state) {
    for (auto& server : state.servers) server.cut_off_from.clear();
  });
  size_t open = 0;
  for (uint64_t epoch = 750; open != 1; ++epoch) {
    ASSERT_LT(epoch, 1200);
    pod_.settle_through(epoch);
    std::this_thread::sleep_for(50ms);
    pod_.change([&](FakePod::State& state) {
      open = 0;
      for (const auto& server : state.servers) open += server.open_watches;
    });
  }
}

TEST_F(CutFourWays, LeavesEachOfAClientsWatchesItsGroup) {
  const auto client = Client::open(pod_.options()).value();
  std::vector<Watch> watches;
  for (uint32_t group = 0; group < FakePod::kGroups; ++group)
    watches.push_back(watch(*client, {group}));
  EXPECT_TRUE(comes_to_keep_up(*client));
}

TEST_F(CutFourWays, MovesNoClientForTheSakeOfOneWatchAmongFour) {
  std::atomic<int> servers_used = 0;
  Options options = pod_.options();
  options.on_move = [&](size_t) { ++servers_used; };
  options.silence = 5s;  // So that a busy machine does not move it.
  const auto client = Client::open(options).value();
  std::vector<Watch> watches;
  for (uint32_t group = 0; group < FakePod::kGroups; ++group)
    watches.push_back(watch(*client, {group}));
  for (uint64_t epoch = 2; epoch < 300; ++epoch) {
    pod_.settle_through(epoch);
    std::this_thread::sleep_for(20ms);
  }
  EXPECT_EQ(servers_used, 1);
}

}  // namespace
}  // namespace tenure::client
