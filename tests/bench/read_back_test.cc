#include "lab/bench/check/read_back.h"

#include <gtest/gtest.h>

#include "bench/story.h"

namespace tenure::bench {
namespace {

// Group 0 has three memories. Clients were told of two epochs, and the memories hold both.
class ReadBack : public ::testing::Test, protected Story, private Internals {
 protected:
  using Tables = std::map<uint64_t, std::vector<Value>>;
  struct Memory {
    Tables log = {{1, {{0, 0}, {2, 0}}}, {2, {{1, 0}, {2, 0}}}};
    Tables accepted;
    std::optional<Value> early;  // For shard 0 in epoch 3.
  };

  ReadBack() { at(401).settle(2, {{0, {1, 0}}}); }

  uint64_t violations() {
    Violations found;
    copies = bench::read_back(checker.group(GroupId(0)),
                              std::array{ServerId(0), ServerId(1), ServerId(2)}, 2, *this, found);
    return found.count(Rule::kStored);
  }

  Memory memories[3];
  uint64_t copies = 0;

 private:
  std::vector<pid_t> pids() override { return {}; }
  void read_back(GroupId, ServerId id, bool accepted, const StoredVisitor& visitor) override {
    const Memory& memory = memories[id.value];
    for (const auto& [epoch, values] : memory.log) visitor.settled(Epoch(epoch), values);
    if (memory.early) visitor.early(Epoch(3), 0, *memory.early);
    if (!accepted) return;
    for (const auto& [epoch, values] : memory.accepted) visitor.settled(Epoch(epoch), values);
  }
};

TEST_F(ReadBack, AMajorityForEachEpochIsEnough) {
  memories[0].log.erase(1);
  memories[1].log.erase(2);
  memories[2].accepted.insert(memories[2].log.extract(2));
  EXPECT_EQ(violations(), 0);
  EXPECT_EQ(copies, 4);
}

TEST_F(ReadBack, AMinorityIsNot) {
  memories[0].log.erase(2);
  memories[1].log.erase(2);
  EXPECT_EQ(violations(), 1);
}

TEST_F(ReadBack, NoLogMayContradictClients) {
  memories[0].log[2][1] = {3, 0};
  EXPECT_EQ(violations(), 1);
}

TEST_F(ReadBack, ALoserInABufferIsHarmlessButHoldsNothing) {
  memories[0].log.erase(2);
  memories[0].accepted[2] = {{0, 0}, {3, 0}};
  EXPECT_EQ(violations(), 0);
  memories[1] = memories[0];
  EXPECT_EQ(violations(), 1);
}

TEST_F(ReadBack, ADecisionThatNoWatchReachedMustBeStoredToo) {
  reply(propose(3, 0, {0, 7}, true), decided(3, {0, 7}));
  memories[0].early = {0, 7};
  EXPECT_EQ(violations(), 1);
  memories[1].accepted[3] = {{0, 7}, {2, 0}};
  EXPECT_EQ(violations(), 0);
}

}  // namespace
}  // namespace tenure::bench
