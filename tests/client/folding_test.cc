// A table that is sent records goes on when it meets another release.

#include <gmock/gmock.h>

#include "client/fake_pod.h"
#include "client/primaries.h"
#include "ownership/follower.h"

namespace tenure::client {
namespace {

// Server 0 sends records, and server 1 only lists. The records begin with rows of epoch 2, in which
// FakePod's shards have just gone to server 1. They stay there until epoch 4.
class AnotherRelease : public testing::Test {
 protected:
  AnotherRelease() {
    for (uint32_t group = 0; group < FakePod::kGroups; ++group) {
      ownership::Table table(FakePod::kShards / FakePod::kGroups);
      ownership::Seal seal{Epoch(2)};
      for (uint32_t index = 0; index < table.size(); ++index)
        seal.changes.push_back({index, {1, index * FakePod::kGroups + group}});
      table.apply(seal);
      send({.group = GroupId(group), .to = {Epoch(3), 10}, .rows = table.snapshot()});
    }
    pod_.change([](FakePod::State& state) {
      state.epoch = 2;
      state.servers[0].has_records = true;
      state.timeout_ms = 600'000;  // So that no detour is taken.
    });
    client_ = Client::open(pod_.options()).value();
    const auto count = [this](uint32_t, std::optional<Owner>) { ++tenures_; };
    table_ = Primaries::follow(*client_, {.on_tenure = count}).value();
    EXPECT_TRUE(table_->wait_for(2, 60s));
  }

  void send(const ownership::Records& records) { send(encode(records)); }
  void send(const Bytes& bytes) {
    pod_.change([&](FakePod::State& state) { state.records.push_back(bytes); });
  }
  // Of group 1: the seal of epoch 3, and then that.
  void send_after_a_seal(const Bytes& change) {
    const Bytes seal = encode(ownership::Change(ownership::Seal{Epoch(3)}));
    send({GroupId(1), {Epoch(3), 10}, {Epoch(4), 12}, {}, {{10, seal}, {11, change}}});
  }
  void expect_it_to_go_on_with_its_tenures() {
    pod_.change([](FakePod::State& state) {
      state.epoch = 3;
      state.fail_over(5, 4, 2);
    });
    ASSERT_TRUE(table_->wait_for(3, 60s));
    ASSERT_TRUE(client_->ping());  // By now it has taken the whole response.
    EXPECT_EQ(table_->last_known(1), (Owner{1, 1, 3, 2}));
    EXPECT_EQ(table_->last_known(5), (Owner{2, 0, 4, 4}));
    EXPECT_EQ(tenures_, FakePod::kShards + 1);
    pod_.settle_through(4);
    ASSERT_TRUE(table_->wait_for(4, 60s));
    EXPECT_EQ(table_->last_known(1), (Owner{2, 1, 4, 4}));
  }

  FakePod pod_{2};
  std::atomic<uint32_t> tenures_ = 0;
  std::unique_ptr<Client> client_;
  std::unique_ptr<Primaries> table_;
};

TEST_F(AnotherRelease, HasARuleThatTheLibraryDoesNotKnow) {
  const ownership::View view{.rule = ownership::View::kRule + 1, .furthest = Epoch(5)};
  send_after_a_seal(encode(ownership::Change(view)));
  expect_it_to_go_on_with_its_tenures();
}

TEST_F(AnotherRelease, HasARecordThatTheLibraryDoesNotKnow) {
  send_after_a_seal(encode(uint32_t{std::variant_size_v<ownership::Change>}));
  expect_it_to_go_on_with_its_tenures();
}

TEST_F(AnotherRelease, HasRowsThatTheLibraryCannotRead) {
  send({.group = GroupId(1), .to = {Epoch(9), 99}, .rows = "of a later day"});
  expect_it_to_go_on_with_its_tenures();
}

TEST_F(AnotherRelease, SendsWhatAreNoRecordsAtAll) {
  send(Bytes("\xff"));
  expect_it_to_go_on_with_its_tenures();
}

TEST_F(AnotherRelease, TakesOverWithPlainLists) {
  pod_.kill(0);
  expect_it_to_go_on_with_its_tenures();
}

}  // namespace
}  // namespace tenure::client
