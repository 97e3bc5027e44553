#include "memory/origin.h"

#include <gmock/gmock.h>

namespace tenure::memory {
namespace {

constexpr Incarnation kFresh{9};
const Identity kBefore{Incarnation(2), {Incarnation(1)}, Origin::kUnwitnessed};
constexpr Evidence::Witness kMatching{Incarnation(2), Mark(10)};

Identity verdict(Condition condition, bool complete, std::optional<Evidence::Witness> witness) {
  return judge({{condition, kBefore, Mark(10), complete}, witness}, kFresh);
}

Identity stranger(Origin origin) { return {kFresh, {}, origin}; }

TEST(Verdict, FilesThatMatchTheWitnessKeepAllOfTheirIdentity) {
  EXPECT_EQ(verdict(Condition::kSound, false, kMatching), kBefore);
}

TEST(Verdict, ACleanStopDoesNotExcuseAMismatch) {
  EXPECT_EQ(verdict(Condition::kSound, true, {{Incarnation(2), Mark(11)}}), stranger(Origin::kOld));
  EXPECT_EQ(verdict(Condition::kSound, true, {{Incarnation(3), Mark(10)}}), stranger(Origin::kOld));
}

TEST(Verdict, NoWitnessExcusesBadFiles) {
  for (const auto witness : {std::optional(kMatching), std::optional<Evidence::Witness>()}) {
    EXPECT_EQ(verdict(Condition::kMissing, true, witness), stranger(Origin::kEmpty));
    EXPECT_EQ(verdict(Condition::kMixed, true, witness), stranger(Origin::kOld));
    EXPECT_EQ(verdict(Condition::kDamaged, true, witness), stranger(Origin::kDamaged));
    EXPECT_EQ(verdict(Condition::kTorn, true, witness), stranger(Origin::kDamaged));
  }
}

TEST(Verdict, OnlyAPowerCutExplainsTornFiles) {
  EXPECT_EQ(verdict(Condition::kTorn, false, std::nullopt), stranger(Origin::kUnsynced));
  EXPECT_EQ(verdict(Condition::kTorn, false, kMatching), stranger(Origin::kDamaged));
}

TEST(Verdict, WithoutAWitnessOnlyCompleteFilesMakeAnHeir) {
  EXPECT_EQ(verdict(Condition::kSound, false, std::nullopt), stranger(Origin::kUnsynced));
  EXPECT_EQ(verdict(Condition::kSound, true, std::nullopt),
            (Identity{kFresh, {Incarnation(1), Incarnation(2)}, Origin::kUnwitnessed}));
}

TEST(Verdict, TheOldestForebearsAreForgotten) {
  Identity identity{Incarnation(1)};
  for (uint64_t next = 2; next <= 100; ++next) {
    identity = judge({{Condition::kSound, identity, Mark(), true}}, Incarnation(next));
  }
  EXPECT_EQ(identity.forebears.size(), kMaxForebears);
  EXPECT_EQ(identity.forebears.back(), Incarnation(99));
}

TEST(Verdict, ButNotOneThatABufferMentions) {
  const Bytes record = "a record of " + encode(Incarnation(1040));
  const std::vector<ByteView> buffers{"", record};
  Identity identity{Incarnation(1001)};
  for (uint64_t next = 1002; next <= 1200; ++next) {
    identity = judge({{Condition::kSound, identity, Mark(), true}}, Incarnation(next), buffers);
  }
  EXPECT_EQ(identity.forebears.size(), kMaxForebears);
  EXPECT_EQ(identity.forebears.front(), Incarnation(1040));
  EXPECT_EQ(identity.forebears.back(), Incarnation(1199));
}

}  // namespace
}  // namespace tenure::memory
