#include "memory/rig.h"

namespace tenure::memory {
namespace {

using enum Status;
using testing::ElementsAre;
using Permissions = Rig;

TEST_F(Permissions, AGrantNeedsAKeyAboveAllBefore) {
  EXPECT_EQ(status(kOwner, grant(0)), kRefused);
  EXPECT_EQ(status(kOwner, grant(5)), kOk);
  EXPECT_EQ(status(kOwner, grant(5)), kRefused);
  const Completion lower = ask(kOwner, grant(4));
  EXPECT_EQ(lower.status, kRefused);
  EXPECT_EQ(lower.highest_key, (Key{5, 0}));
  EXPECT_EQ(status(kOwner, Grant{kSpace, kIncarnation, {5, 1}}), kOk);
  EXPECT_EQ(status(kOwner, grant(1, Space(4))), kOk);
}

TEST_F(Permissions, NoGrantFollowsOneOfALaterGeneration) {
  const auto grant_for = [&](Key key) { return ask(kOwner, Grant{kSpace, kIncarnation, key}); };
  EXPECT_EQ(grant_for({5, 0, 1}).status, kOk);
  EXPECT_EQ(grant_for({4, 0, 2}).status, kRefused) << "a generation makes up for no low ballot";
  EXPECT_EQ(grant_for({5, 0, 2}).status, kRefused);
  EXPECT_EQ(grant_for({6, 0, 2}).status, kOk);
  const Completion earlier = grant_for({99, 0, 1});
  EXPECT_EQ(earlier.status, kRefused);
  EXPECT_EQ(earlier.highest_key, (Key{6, 0, 2}));
}

TEST_F(Permissions, AnotherIncarnationIsRefused) {
  EXPECT_EQ(status(kOwner, Grant{kSpace, Incarnation(1), {1, 0}}), kRefused);
  ask(kOwner, grant(1));
  EXPECT_EQ(status(kOwner, Write{kBuffer, "x", Guard{Incarnation(1), {1, 0}, 0}}), kRefused);
  EXPECT_EQ(status(kOwner, Write{kBuffer, "y", guard(1, 0)}), kOk);
}

TEST_F(Permissions, AWriteNeedsAGuardAndAGrant) {
  EXPECT_EQ(status(kOwner, Write{kBuffer, "x", guard(1, 0)}), kRefused);
  ask(kOwner, grant(1));
  EXPECT_EQ(status(kOwner, Write{kBuffer, "x"}), kInvalid);
  EXPECT_EQ(peek(kBuffer), "");
}

TEST_F(Permissions, AGrantBelongsToItsKeyAndNotToAProcess) {
  attach({1, 2});
  ask(1, grant(1));
  ask(1, grant(2));
  EXPECT_EQ(status(1, Write{kBuffer, "late", guard(1, 0)}), kRefused);
  EXPECT_EQ(status(2, Write{kBuffer, "relayed", guard(2, 0)}), kOk);
  EXPECT_EQ(peek(kBuffer), "relayed");
  EXPECT_EQ(host->counters().stale_writes_refused, 1);
}

TEST_F(Permissions, AWriteOutOfTurnEndsTheGrant) {
  ask(kOwner, grant(1));
  EXPECT_EQ(status(kOwner, Write{kBuffer, "second", guard(1, 1)}), kRefused);
  EXPECT_EQ(status(kOwner, Write{kBuffer, "first", guard(1, 0)}), kRefused);
  EXPECT_EQ(peek(kBuffer), "");
}

TEST_F(Permissions, ARepeatedWriteDoesNotLandAgain) {
  const uint64_t ticket =
      post(kOwner, {grant(1), Write{kBuffer, "a", guard(1, 0)}, Write{kBuffer, "b", guard(1, 1)},
                    Write{kBuffer, "a", guard(1, 0)}});
  run();
  EXPECT_THAT(statuses(ticket), ElementsAre(kOk, kOk, kOk, kRefused));
  EXPECT_EQ(peek(kBuffer), "b");
}

TEST_F(Permissions, AnInvalidWriteEndsTheGrant) {
  ask(kOwner, grant(1));
  EXPECT_EQ(status(kOwner, Write{at(kBuffer, kMaxOpBytes), "x", guard(1, 0)}), kInvalid);
  EXPECT_EQ(status(kOwner, Write{kBuffer, "x", guard(1, 1)}), kRefused);
}

TEST_F(Permissions, AGuardedReadTakesANumberAndFailsWithTheGrant) {
  ask(kOwner, grant(1));
  EXPECT_EQ(status(kOwner, Read{kBuffer, 8, guard(1, 0)}), kOk);
  EXPECT_EQ(status(kOwner, Read{kBuffer, 8, guard(1, 0)}), kRefused);
  EXPECT_EQ(status(kOwner, Write{kBuffer, "x", guard(1, 1)}), kOk);
  ask(kOwner, grant(2));
  EXPECT_EQ(status(kOwner, Read{kBuffer, 8, guard(1, 2)}), kRefused);
}

TEST_F(Permissions, ARestartEndsEveryGrantAndKeepsTheKeys) {
  ask(kOwner, grant(3));
  restart();
  EXPECT_EQ(status(kOwner, Write{kBuffer, "x", guard(3, 0)}), kRefused);
  EXPECT_EQ(status(kOwner, grant(3)), kRefused);
  EXPECT_EQ(status(kOwner, grant(4)), kOk);
}

TEST_F(Permissions, ChangesAreServedOneAtATimeAndHoldUpNoOneElse) {
  settings.permission_cost = 1200us;
  restart();
  attach({1, 2, 3});
  const uint64_t first = post(1, {grant(1), grant(1, Space(4)), grant(1, Space(5))});
  const uint64_t behind_first = post(1, {Read{kBoard, 8}});
  const uint64_t second = post(2, {grant(2)});
  EXPECT_EQ(run(), now + 1200us);
  EXPECT_EQ(status(3, Write{kBoard, "beat"}), kOk);

  wait(1199us);
  EXPECT_FALSE(answered(first) || answered(behind_first));
  wait(1us);
  EXPECT_THAT(statuses(first), ElementsAre(kOk, kOk, kOk));
  EXPECT_TRUE(answered(behind_first));
  wait(1199us);
  EXPECT_EQ(status(1, Write{kBuffer, "not yet revoked", guard(1, 0)}), kOk);
  wait(1us);
  EXPECT_THAT(statuses(second), ElementsAre(kOk));
  EXPECT_EQ(host->counters().permission_changes, 2);
  EXPECT_EQ(host->counters().grants, 4);
}

TEST_F(Permissions, AGrantThatIsOutbidWhileItWaitsIsRefused) {
  settings.permission_cost = 1ms;
  restart();
  attach({1, 2});
  post(1, {grant(9)});
  run();
  const uint64_t lower = post(2, {grant(8)});
  run();
  wait(1ms);
  EXPECT_EQ(status(kOwner, grant(7)), kRefused) << "a refusal does not wait in line";
  wait(1ms);
  EXPECT_THAT(statuses(lower), ElementsAre(kRefused));
}

}  // namespace
}  // namespace tenure::memory
