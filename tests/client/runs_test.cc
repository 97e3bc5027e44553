#include <gmock/gmock.h>

#include <future>

#include "client/primaries.h"
#include "fake_pod.h"

namespace tenure::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Ne;

class RunsTest : public testing::Test {
 protected:
  static constexpr int32_t kServer = 0;  // It holds every shard in the first epoch.

  // It begins at another server than the one that it acts as.
  std::unique_ptr<Client> open() {
    Options options = pod_.options();
    options.preferred = (kServer + 1) % options.servers.size();
    return Client::open(options).value();
  }

  static std::unique_ptr<Primaries> filled(Client& client, TableOptions options) {
    auto table = Primaries::follow(client, std::move(options)).value();
    EXPECT_TRUE(table->wait_for(1, 60s));
    return table;
  }

  static void change_set(Client& client) {
    v1::SetCandidatesRequest request;
    request.set_primary(kServer);
    request.add_entries()->add_servers(kServer);
    EXPECT_TRUE(client.set_candidates(request));
  }

  std::vector<uint64_t> lives_at(size_t server) {
    std::vector<uint64_t> lives;
    pod_.change([&](FakePod::State& state) { lives = state.servers[server].lives_of_changes; });
    return lives;
  }

  FakePod pod_{3};
};

TEST_F(RunsTest, OnlyATableThatActsAsThePrimaryGivesTokens) {
  const auto client = open();
  EXPECT_EQ(filled(*client, {.primary = kServer})->owner(0).value().token, 1);
  EXPECT_EQ(filled(*client, {.primary = kServer, .exclusive = false})->owner(0).value().token, 0);
  EXPECT_EQ(filled(*client, {})->owner(0).value().token, 0);
}

TEST_F(RunsTest, AChangeGoesToItsOwnProcessInTheRunOfItsClientOrElseOfTheProgram) {
  const auto first = open();
  const auto second = open();
  filled(*first, {.primary = kServer});
  filled(*second, {.primary = kServer});
  change_set(*first);
  change_set(*second);
  change_set(*open());
  const std::vector<uint64_t> lives = lives_at(kServer);
  ASSERT_THAT(lives, ElementsAre(Ne(0), Ne(0), Ne(0)));
  EXPECT_NE(lives[0], lives[1]);
  EXPECT_EQ(lives[1], lives[2]);
  EXPECT_THAT(lives_at((kServer + 1) % 3), IsEmpty());
}

TEST_F(RunsTest, ATableThatIsRefusedDoesNotBecomeTheProgramsRun) {
  const auto daemon = open();
  filled(*daemon, {.primary = kServer});
  ASSERT_TRUE(
      pod_.wait_until([](const auto& state) { return state.servers[kServer].open_watches == 0; }));
  pod_.change([](FakePod::State& state) {
    state.servers[kServer].ends_next_watch_with = grpc::INVALID_ARGUMENT;
  });
  const auto reader = open();
  EXPECT_FALSE(Primaries::follow(*reader, {.primary = kServer}).value()->wait_for(1, 60s));
  change_set(*daemon);
  change_set(*open());
  EXPECT_EQ(lives_at(kServer).at(0), lives_at(kServer).at(1));
}

TEST_F(RunsTest, AReplacedRunLosesItsShards) {
  std::promise<void> has_lost;
  const auto on_tenure = [&](uint32_t shard, std::optional<Owner> owner) {
    if (shard == 0 && !owner) has_lost.set_value();
  };
  const auto client = open();
  const auto table = filled(*client, {.primary = kServer, .on_tenure = on_tenure});
  pod_.change([](FakePod::State& state) {
    state.servers[kServer].ends_next_watch_with = grpc::INVALID_ARGUMENT;
  });
  ASSERT_EQ(has_lost.get_future().wait_for(60s), std::future_status::ready);
  EXPECT_EQ(table->last_known(0), std::nullopt);
  EXPECT_EQ(table->owner(0).error().error_code(), grpc::INVALID_ARGUMENT);
}

TEST_F(RunsTest, ATableForAServerThatThePodLacksIsRefused) {
  EXPECT_EQ(Primaries::follow(*open(), {.primary = 3}).error().error_code(), grpc::NOT_FOUND);
}

}  // namespace
}  // namespace tenure::client
