#include "pod/deciding/seal_hold.h"

#include "pod/passing_time.h"

namespace tenure::pod {
namespace {

class SealHoldTest : public PassingTime {
 protected:
  // The leader is no longer new, and the epoch has just ticked.
  SealHoldTest() { pass(layout.tick_of(epoch) - clock.time()); }

  bool is_held() { return clock.now() < hold.review(epoch); }

  const Tuning tuning{};
  const Context context{layout, tuning, clock, self, 1};
  const Membership membership{layout, pace, clock, self, 1};
  Admission admission{layout, tuning, clock};
  SealHold hold{context, membership, admission};
  const Epoch epoch = context.current_epoch() + 3;
};

TEST_F(SealHoldTest, ASealWaitsUntilABeatAfterALargeFailoverWasListed) {
  EXPECT_FALSE(is_held());
  admission.note_listing();
  pass(pace.beat - 1ms);
  EXPECT_TRUE(is_held());
  pass(1ms);
  EXPECT_FALSE(is_held());
}

TEST_F(SealHoldTest, NoStreamOfFailoversMakesASealMissItsEpoch) {
  admission.note_listing();
  while (is_held() && context.current_epoch() == epoch) {
    pass(1ms);
    admission.note_listing();
  }
  EXPECT_GT(clock.time() - layout.tick_of(epoch), pace.timeout);
  EXPECT_LT(clock.time() - layout.tick_of(epoch), Pace::seal_slack(layout.shape().epoch));
}

}  // namespace
}  // namespace tenure::pod
