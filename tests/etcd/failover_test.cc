// etcd's controllers must do the same job as a pod, or the comparison says nothing.
#include <gmock/gmock.h>

#include "lab/etcd/history.h"
#include "lab/etcd/placer.h"

namespace tenure::etcd {
namespace {

using enum Health;
using testing::ElementsAre;

// Four servers and one shard, which server 0 holds in epoch 7.
class EtcdFailover : public testing::Test {
 protected:
  EtcdFailover() { commit({.epoch = Epoch(7), .choices = {{0, {.primary = 0}}}}); }

  void commit(const Seal& seal) {
    table_.apply(seal);
    history_.add(seal);
  }

  // As "epoch: primary".
  std::string fail_over(const std::vector<Health>& health) {
    const std::optional<Seal> seal = placer_.fail_over(table_, health);
    EXPECT_EQ(placer_.needs_failover(table_, health), seal.has_value());
    if (!seal) return "none";
    commit(*seal);
    return fmt::format("{}: {}", seal->epoch, seal->choices.at(0).value.primary);
  }

  std::string newest(bool early) const {
    const pod::Answers answers = history_.answer(Epoch(), std::array{0U}, early);
    return fmt::format("{}: {}", answers.epochs.at(0), answers.primaries.at(0));
  }

  void seal(const std::vector<Health>& health) {
    const Epoch epoch = table_.epoch + 1;
    commit({.epoch = epoch, .choices = placer_.choose(epoch, table_, health)});
  }

  Plan plan_{.racks = {RackId(0), RackId(1), RackId(2), RackId(3)}, .shards = 1};
  Placer placer_{plan_};
  Table table_{.values = std::vector<ownership::Value>(1)};
  History history_{1};
};

TEST_F(EtcdFailover, ALateServerNeitherLosesNorGainsAShard) {
  EXPECT_EQ(fail_over({kLate, kPunctual, kPunctual, kPunctual}), "none");
  EXPECT_EQ(fail_over({kDead, kLate, kDead, kLate}), "none");
  EXPECT_EQ(fail_over({kDead, kLate, kPunctual, kLate}), "8: 2");
}

TEST_F(EtcdFailover, OnlyAnEarlyReadSeesItBeforeTheSeal) {
  EXPECT_EQ(fail_over({kDead, kPunctual, kDead, kDead}), "8: 1");
  EXPECT_EQ(newest(false), "7: 0");
  EXPECT_EQ(newest(true), "8: 1");
}

TEST_F(EtcdFailover, AWaitingProposalWins) {
  placer_.hear({Epoch(8), {{0, {.primary = 3, .tag = 5}}}}, Epoch(7));
  EXPECT_EQ(fail_over({kDead, kPunctual, kPunctual, kPunctual}), "8: 3");
}

TEST_F(EtcdFailover, AThirdHopWaitsForASealWhichKeepsWhatWasDecided) {
  EXPECT_EQ(fail_over({kDead, kPunctual, kLate, kLate}), "8: 1");
  EXPECT_EQ(fail_over({kDead, kDead, kPunctual, kLate}), "9: 2");
  const std::vector last{kDead, kDead, kDead, kPunctual};
  EXPECT_EQ(fail_over(last), "none");
  seal(last);
  EXPECT_THAT(table_.values, ElementsAre(ownership::Value{.primary = 1}));
  EXPECT_EQ(fail_over(last), "10: 3");
}

TEST(EtcdDetector, ItsOwnStallIsNobodysSilence) {
  const Plan plan{.racks = {RackId(0), RackId(1)}, .heartbeat = 10ms, .timeout = 50ms};
  const WallTime start = WallTime() + 1s;
  Detector detector(plan, ServerId(0), start);
  detector.hear({ServerId(1), start});
  EXPECT_EQ(detector.health(start + 100ms), std::nullopt);
  for (auto time = 100ms; time <= 160ms; time += 10ms) {
    detector.hear({ServerId(0), start + time});
    EXPECT_THAT(detector.health(start + time),
                testing::Optional(ElementsAre(kPunctual, time > 150ms ? kDead : kLate)));
  }
}

}  // namespace
}  // namespace tenure::etcd
