// The guards that keep readers from costing a leader its beats. No seed has such a crowd.

#include "../sim/greedy_readers.h"

#include "base/planted.h"

namespace tenure::sim {
namespace {

class PlantedGreed : public testing::Test {
 protected:
  void TearDown() override { planted_bug = Bug::kNone; }
};

TEST_F(PlantedGreed, UnsharedWatches) {
  planted_bug = Bug::kUnsharedWatches;
  EXPECT_GT(GreedyReaders().cost_of_a_crowd(), kMostTablesForACrowd);
}

TEST_F(PlantedGreed, UnrationedWatches) {
  planted_bug = Bug::kUnrationedWatches;
  EXPECT_GT(GreedyReaders().cost_of_old_tables_unheard(), kMostTablesUnheard);
}

TEST_F(PlantedGreed, AnswerAllAtOnce) {
  planted_bug = Bug::kAnswerAllAtOnce;
  EXPECT_GT(GreedyReaders().longest_step_of_big_reads(Epoch(0)), kMostReadsInStep);
}

TEST_F(PlantedGreed, AskForFarEpochs) {
  planted_bug = Bug::kAskForFarEpochs;
  EXPECT_GT(GreedyReaders().cost_of_cancelled_watches_ahead(60), kMostBytesForCancelled);
}

}  // namespace
}  // namespace tenure::sim
