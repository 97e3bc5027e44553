#include "pod/leading/assigner.h"

#include <gtest/gtest.h>

#include "pod/passing_time.h"
#include "pod/shapes.h"

namespace tenure::pod {
namespace {

class AssignerTest : public PassingTime {
 protected:
  AssignerTest() {
    for (ServerId id; id.value < layout.servers(); ++id) membership.take({id, {clock.time(), 7}});
  }
  void seal(Epoch epoch) { table.apply(ownership::Change(assigner.seal(epoch, {}))); }

  const Tuning tuning{};
  const Context context{layout, tuning, clock, self, 1};
  Membership membership{layout, pace, clock, self, 1};
  const DaemonMonitor daemons{layout, tuning, clock, membership, self};
  Eligibility eligibility{layout, tuning, membership, daemons};
  const GroupId group{0};
  const uint32_t known = layout.shards_in(group);
  ownership::Table table{known};
  uint64_t effort = 0;
  Assigner assigner{context, membership, eligibility, group, table, effort};
};

TEST_F(AssignerTest, PlacesNoShardThatItsMapHasYetToHearOf) {
  seal(Epoch(1));
  table.apply(ownership::Change(ownership::Growth{known + 2}));
  table.apply(ownership::Change(ownership::Seal{.epoch = Epoch(2), .changes = {{known, {5, 0}}}}));
  seal(Epoch(3));
  EXPECT_NE(table.values()[0].primary, ownership::kNoPrimary);
  EXPECT_EQ(table.values()[known].primary, 5);
  EXPECT_EQ(table.values()[known + 1].primary, ownership::kNoPrimary);
  EXPECT_TRUE(
      assigner.failovers([](Epoch) { return Assigner::Proposals(); }, Epoch(9)).moves.empty());
}

}  // namespace
}  // namespace tenure::pod
