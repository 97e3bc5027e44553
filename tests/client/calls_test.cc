#include <gmock/gmock.h>

#include <fstream>
#include <future>

#include "client/client.h"
#include "client/fake_pod.h"

namespace tenure::client {
namespace {

using State = FakePod::State;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

v1::ReadRequest read_of(const std::vector<uint32_t>& shards) {
  v1::ReadRequest request;
  request.set_epoch(1);
  request.mutable_shards()->Add(shards.begin(), shards.end());
  return request;
}

std::future<Reply<v1::Answers>> start_proposal(Client& client, uint64_t epoch, uint32_t shard) {
  v1::ProposeRequest request;
  request.set_epoch(epoch);
  request.add_shards(shard);
  request.add_primaries(0);
  request.add_tags(0);
  const auto promise = std::make_shared<std::promise<Reply<v1::Answers>>>();
  client.propose(request, [promise](auto reply) { promise->set_value(std::move(reply)); });
  return promise->get_future();
}

// On a busy machine a healthy server can be late, and these tests need the client to stay put.
Options patient(Options options) {
  options.silence = options.hedge_timeout = 60s;
  return options;
}

void silence_all_but(FakePod& pod, size_t survivor) {
  pod.change([&](State& state) {
    for (size_t id = 0; id < state.servers.size(); ++id) state.servers[id].silent = id != survivor;
  });
}

TEST(Client, RejectsOptionsThatCannotWork) {
  EXPECT_THAT(Client::open({}).error(), HasSubstr("at least one server"));
  EXPECT_THAT(Client::open({.servers = {"host"}}).error(), HasSubstr("host:port"));
  EXPECT_THAT(Client::open({.servers = {"a:1"}, .preferred = 1}).error(), HasSubstr("preferred"));
  EXPECT_THAT(Client::open({.servers = {"a:1"}, .token = "x\n"}).error(), HasSubstr("token"));
}

TEST(Client, BeginsAtThePreferredServer) {
  FakePod pod(4);
  Options options = patient(pod.options());
  options.preferred = 2;
  EXPECT_EQ(Client::open(options).value()->ping().value().server(), 2);
}

TEST(Client, BeginsElsewhereIfThePreferredServerIsSilent) {
  FakePod pod(3);
  silence_all_but(pod, 1);
  EXPECT_EQ(Client::open(pod.options()).value()->ping().value().server(), 1);
}

TEST(Client, GreetsEveryStandbyBeforeItNeedsOne) {
  FakePod pod(4);
  pod.kill(3);
  const auto client = Client::open(patient(pod.options())).value();
  const auto greeted = [&](size_t server) {
    return pod.wait_until([&](const State& state) { return state.servers[server].pings > 0; });
  };
  EXPECT_TRUE(greeted(1) && greeted(2));
  pod.restart(3);
  EXPECT_TRUE(greeted(3));
}

TEST(Client, PassesOnAServersRefusal) {
  FakePod pod(2);
  const auto reply = Client::open(pod.options()).value()->read(read_of({FakePod::kShards}));
  EXPECT_EQ(reply.error().error_code(), grpc::INVALID_ARGUMENT);
}

TEST(Client, CarriesItsToken) {
  FakePod pod(2);
  pod.change([](State& state) { state.token = "secret"; });
  Options options = pod.options();
  EXPECT_EQ(Client::open(options).value()->read(read_of({0})).error().error_code(),
            grpc::UNAUTHENTICATED);
  options.token = "secret";
  EXPECT_TRUE(Client::open(options).value()->read(read_of({0})));
}

TEST(Client, FollowsItsTokenFile) {
  FakePod pod(2);
  pod.change([](State& state) { state.token = "first"; });
  Options options = pod.options();
  options.token_file = testing::TempDir() + "token-" + std::to_string(getpid());
  EXPECT_THAT(Client::open(options).error(), HasSubstr(options.token_file));
  std::ofstream(options.token_file) << "first\n";
  const auto client = Client::open(options).value();
  EXPECT_TRUE(client->read(read_of({0})));

  pod.change([](State& state) { state.token = "second"; });
  std::ofstream(options.token_file) << "second";
  while (!client->read(read_of({0}))) std::this_thread::sleep_for(20ms);
  // A file that has gone leaves the last token in use.
  std::remove(options.token_file.c_str());
  std::this_thread::sleep_for(1100ms);
  EXPECT_TRUE(client->read(read_of({0})));
}

TEST(Client, TakesAnswersBeyondGrpcsDefaultSize) {
  FakePod pod(1);
  const auto reply =
      Client::open(pod.options()).value()->read(read_of(std::vector<uint32_t>(1'100'000, 1)));
  EXPECT_GT(reply.value().ByteSizeLong(), 4 << 20);
}

TEST(Client, SendsCallsInFlightToTheOnlyServerThatIsNotSilent) {
  FakePod pod(24);
  Options options = pod.options();
  options.standbys = 4;
  silence_all_but(pod, 0);
  const auto client = Client::open(options).value();
  std::vector<std::future<Reply<v1::Answers>>> replies;
  for (uint32_t shard = 0; shard < 8; ++shard) replies.push_back(start_proposal(*client, 4, shard));
  ASSERT_TRUE(pod.wait_until([](const State& state) { return state.servers[0].proposals == 8; }));

  silence_all_but(pod, 17);
  pod.settle_through(4);
  for (uint32_t shard = 0; shard < 8; ++shard) {
    EXPECT_THAT(replies[shard].get().value().tags(), ElementsAre(shard));
  }
}

TEST(Client, FindsASurvivorThatIsNoStandbyAndWasOnceDown) {
  FakePod pod(2);
  Options options = pod.options();
  options.standbys = 1;  // Either of the two.
  options.call_timeout = 20s;
  const auto client = Client::open(options).value();
  for (const size_t survivor : {0, 1}) {
    pod.kill(0);
    pod.kill(1);
    auto reply = std::async(std::launch::async, [&] { return client->read(read_of({0})); });
    ASSERT_EQ(reply.wait_for(300ms), std::future_status::timeout);
    pod.restart(survivor);
    EXPECT_TRUE(reply.get());
  }
}

TEST(Client, MovesWhenItsServerCloses) {
  FakePod pod(3);
  const auto client = Client::open(patient(pod.options())).value();
  auto reply = start_proposal(*client, 2, 5);
  ASSERT_TRUE(pod.wait_until([](const State& state) { return state.servers[0].proposals == 1; }));
  pod.kill(0);
  pod.settle_through(2);
  EXPECT_THAT(reply.get().value().primaries(), ElementsAre(FakePod::primary_in(2)));
}

TEST(Client, DoesNotCallRefusedWhatMayStillLieAtItsFormerServer) {
  FakePod pod(2);
  pod.change([](State& state) { state.servers[1].refuses = true; });
  Options options = patient(pod.options());
  options.hedge_timeout = 0s;
  const auto client = Client::open(options).value();
  auto reply = start_proposal(*client, 99, 5);
  ASSERT_TRUE(pod.wait_until([](const State& state) { return state.servers[0].proposals == 1; }));
  pod.kill(0);
  EXPECT_THAT(reply.get().value().outcomes(), ElementsAre(v1::OUTCOME_UNAVAILABLE));
  EXPECT_THAT(start_proposal(*client, 99, 6).get().value().outcomes(),
              ElementsAre(v1::OUTCOME_REFUSED));
}

TEST(Client, DoesNotTakeAWaitingProposalForSilence) {
  FakePod pod(3);
  const auto client = Client::open(pod.options()).value();
  pod.change([](State& state) { state.servers[1].silent = state.servers[2].silent = true; });
  auto reply = start_proposal(*client, 2, 0);
  ASSERT_TRUE(pod.wait_until([](const State& state) { return state.servers[0].pings > 30; }));
  pod.settle_through(2);
  EXPECT_TRUE(reply.get());
  pod.change([](State& state) { EXPECT_EQ(state.servers[0].proposals, 1); });
}

TEST(Client, StaysWithASilentServerThatIsTheFirstToAnswerAgain) {
  FakePod pod(2);
  silence_all_but(pod, 0);
  const auto client = Client::open(pod.options()).value();
  auto reply = start_proposal(*client, 2, 0);
  ASSERT_TRUE(pod.wait_until([](const State& state) { return state.servers[0].proposals == 1; }));
  size_t probes = 0;
  pod.change([&](State& state) {
    state.servers[0].silent = true;
    probes = state.servers[1].pings;
  });
  ASSERT_TRUE(pod.wait_until([&](const State& state) { return state.servers[1].pings > probes; }));
  silence_all_but(pod, 0);
  pod.settle_through(2);
  EXPECT_TRUE(reply.get());
  pod.change([](State& state) { EXPECT_EQ(state.servers[0].proposals, 1); });
}

TEST(Client, WaitsForAPodThatIsAllDead) {
  FakePod pod(3);
  const auto client = Client::open(pod.options()).value();
  ASSERT_TRUE(client->ping());
  for (size_t server = 0; server < 3; ++server) pod.kill(server);
  auto reply = start_proposal(*client, 1, 0);
  EXPECT_EQ(client->read(read_of({0}), 100ms).error().error_code(), grpc::DEADLINE_EXCEEDED);
  pod.restart(2);
  EXPECT_TRUE(reply.get());
}

TEST(Client, NeverMovesToAnotherPod) {
  FakePod pod(2);
  silence_all_but(pod, 0);
  const auto client = Client::open(pod.options()).value();
  ASSERT_TRUE(client->ping());
  pod.change([](State& state) { state.servers[1] = {.pod_id = "theirs"}; });
  pod.kill(0);
  EXPECT_EQ(client->read(read_of({0}), 300ms).error().error_code(), grpc::DEADLINE_EXCEEDED);
}

TEST(Client, ShunsAnotherPodThatAnswersFirstIfItKnowsItsOwn) {
  FakePod pod(2);
  pod.change([](State& state) { state.servers[0].pod_id = "theirs"; });
  pod.kill(1);
  Options options = pod.options();
  options.pod_id = "ours";
  const auto client = Client::open(options).value();
  EXPECT_FALSE(client->ping(300ms));
  pod.restart(1);
  EXPECT_EQ(client->ping().value().pod_id(), "ours");
}

TEST(Client, UsesAServerThatIsNotReadyIfThereIsNoOther) {
  FakePod pod(2);
  pod.change([](State& state) { state.servers[1].ready = false; });
  pod.kill(0);
  EXPECT_EQ(Client::open(pod.options()).value()->ping().value().server(), 1);
}

TEST(Client, LeavesAServerThatIsNoLongerReady) {
  FakePod pod(2);
  const auto client = Client::open(pod.options()).value();
  auto proposal = start_proposal(*client, 2, 0);
  ASSERT_TRUE(pod.wait_until([](const State& state) { return state.servers[0].proposals > 0; }));
  pod.change([](State& state) { state.servers[0].ready = false; });
  ASSERT_TRUE(pod.wait_until([](const State& state) { return state.servers[1].proposals > 0; }));
  pod.settle_through(2);
  EXPECT_TRUE(proposal.get());
}

TEST(Client, PutsUnavailableEntriesToAnotherServer) {
  FakePod pod(2);
  pod.change([](State& state) {
    state.servers[0].cut_off_from = {1, 2};
    state.servers[1].cut_off_from = {0, 2};
  });
  const auto client = Client::open(patient(pod.options())).value();
  const v1::Answers answers = client->read(read_of({4, 5, 6, 7})).value();
  EXPECT_THAT(answers.outcomes(), ElementsAre(v1::OUTCOME_DECIDED, v1::OUTCOME_DECIDED,
                                              v1::OUTCOME_UNAVAILABLE, v1::OUTCOME_DECIDED));
  EXPECT_THAT(answers.tags(), ElementsAre(4, 5, 0, 7));
}

TEST(Client, LeavesAServerThatIsCutOffFromEverything) {
  FakePod pod(2);
  pod.change([](State& state) { state.servers[0].cut_off_from = {0, 1, 2, 3}; });
  const auto client = Client::open(patient(pod.options())).value();
  EXPECT_THAT(client->read(read_of({0, 1})).value().outcomes(), Each(v1::OUTCOME_DECIDED));
  EXPECT_EQ(client->ping().value().server(), 1);
}

TEST(Client, SparesAPodThatPushesBackButStillReads) {
  constexpr size_t kCalls = 1000;
  FakePod pod(2);
  pod.change([](State& state) { state.servers[0].overloaded = true; });
  const auto client = Client::open(patient(pod.options())).value();
  for (size_t call = 0; call < kCalls; ++call) {
    ASSERT_EQ(start_proposal(*client, 1, 0).get().error().error_code(), grpc::RESOURCE_EXHAUSTED);
  }
  EXPECT_TRUE(client->takes_reads());
  EXPECT_THAT(client->read(read_of({0})).value().outcomes(), ElementsAre(v1::OUTCOME_DECIDED));
  pod.change([&](State& state) {
    EXPECT_LT(state.servers[0].proposals, kCalls / 2);
    EXPECT_EQ(state.servers[1].proposals, 0);
  });
}

TEST(Client, BoundsItsCallsInFlightAndCancelsThemWhenItCloses) {
  FakePod pod(1);
  Options options = pod.options();
  options.max_calls = 1;
  auto client = Client::open(options).value();
  auto first = start_proposal(*client, 9, 0);
  EXPECT_EQ(start_proposal(*client, 9, 1).get().error().error_code(), grpc::RESOURCE_EXHAUSTED);
  client.reset();
  EXPECT_EQ(first.get().error().error_code(), grpc::CANCELLED);
}

}  // namespace
}  // namespace tenure::client
