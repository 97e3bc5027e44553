// Where a card is less kind than a program would be. tests/rdma checks these on real verbs.

#include "memory/rig.h"

namespace tenure::memory {
namespace {

using enum Status;
using testing::ElementsAre;

// Server 1 has lost one space to server 2, and still holds another.
class Deposed : public Rig {
 protected:
  static constexpr Address kHeld{Space(4), Region::kBuffer0};

  Deposed() {
    settings.attach_cost = 10ms;
    restart();
    for (const uint32_t server : {1, 2}) post(server, {Attach{}});
    wait(20ms);
    post(1, {grant(1), grant(1, kHeld.space)});
    run();
    ask(2, grant(2));
  }
  std::vector<Status> outcome(std::vector<Verb> verbs, Lane lane = Lane::kGroups) {
    const uint64_t ticket = post(1, std::move(verbs), lane);
    run();
    return statuses(ticket);
  }

  const Write stale{kBuffer, "stale", guard(1, 0)};
  const Write beat{kBoard, "beat"};
};

TEST_F(Deposed, IsNotToldSoByAReadOfNoBytes) {
  EXPECT_THAT(outcome({Read{kBuffer, 0, guard(1, 0)}, Read{at(kLog, UINT64_MAX), 0, guard(9, 9)},
                       Read{kBuffer, 1, guard(1, 0)}}),
              ElementsAre(kOk, kOk, kRefused));
}

TEST_F(Deposed, LosesAllThatFollowsOnTheConnectionOfARefusedWrite) {
  EXPECT_THAT(outcome({stale, Write{kHeld, "x", guard(1, 0)}, beat}),
              ElementsAre(kRefused, kFlushed, kFlushed));
  wait(1h);
  EXPECT_THAT(outcome({Read{kBoard, 8}}), ElementsAre(kFlushed));
  EXPECT_EQ(replies[posted].broken, Lane::kGroups);
  EXPECT_EQ(peek(kHeld, 1) + peek(at(kBoard, kBoardSlotBytes), 1), Bytes(2, '\0'));
}

TEST_F(Deposed, BreaksItWithAReadToo) {
  EXPECT_THAT(outcome({Read{kBuffer, 1, guard(1, 0)}, beat}), ElementsAre(kRefused, kFlushed));
  EXPECT_THAT(outcome({Read{at(kBuffer, kMaxOpBytes), 1}, beat}, Lane::kBoard),
              ElementsAre(kInvalid, kFlushed));
}

TEST_F(Deposed, CanStillLearnWhoHasOutbidIt) {
  EXPECT_THAT(outcome({grant(1), beat}), ElementsAre(kRefused, kOk));
  EXPECT_THAT(outcome({stale, grant(1)}), ElementsAre(kRefused, kRefused));
  EXPECT_EQ(replies[posted].completions[1].highest_key, (Key{2, 0}));
}

TEST_F(Deposed, BeatsOnItsOtherConnectionWhileItPaysForANewOne) {
  outcome({stale});
  const uint64_t mended = post(1, {Reconnect{}, Write{kHeld, "x", guard(1, 0)}});
  EXPECT_THAT(outcome({beat}, Lane::kBoard), ElementsAre(kOk));
  EXPECT_EQ(status(2, Write{kBuffer, "new", guard(2, 0)}), kOk);
  wait(settings.attach_cost - 1ns);
  EXPECT_FALSE(answered(mended));
  wait(1ns);
  EXPECT_THAT(statuses(mended), ElementsAre(kOk, kOk));
  EXPECT_FALSE(replies[mended].broken);
}

TEST_F(Deposed, StaysSoWhenTheKeysWouldComeRound) {
  for (uint64_t key = 3; key <= 600; ++key) {
    ask(2, grant(key));
    ASSERT_EQ(status(2, Write{kBuffer, "stale", guard(1, 0)}), kRefused) << key;
    post(2, {Reconnect{}});
    run();
    wait(settings.attach_cost);
    ASSERT_EQ(status(2, Write{kBuffer, "new", guard(key, 0)}), kOk) << key;
  }
  EXPECT_EQ(host->counters().windows_retired, 2);
}

using HungHost = Deposed;

TEST_F(HungHost, ServesReadsAndWritesAndChangesNoPermission) {
  outcome({stale});
  host->set_hung(true);
  const uint64_t mended = post(1, {Reconnect{}});
  const uint64_t granted = post(kOwner, {grant(3)});
  const uint64_t newcomer = post(3, {Attach{}});
  EXPECT_EQ(run(), kNever);
  wait(1h);
  EXPECT_EQ(status(2, Write{kBuffer, "not revoked", guard(2, 0)}), kOk);
  EXPECT_THAT(outcome({beat, Read{kBoard, 8}}, Lane::kBoard), ElementsAre(kOk, kOk));
  EXPECT_FALSE(answered(mended) || answered(granted) || answered(newcomer));

  host->set_hung(false);
  run();
  wait(settings.attach_cost);
  EXPECT_THAT(statuses(mended), ElementsAre(kOk));
  EXPECT_THAT(statuses(granted), ElementsAre(kOk));
}

TEST_F(HungHost, AnswersNoProbeAndKeepsTheConnectionGoing) {
  host->set_hung(true);
  const uint64_t probe = post(2, {Reconnect{}});
  EXPECT_EQ(status(2, Write{kBuffer, "not held up", guard(2, 0)}), kOk);
  EXPECT_FALSE(answered(probe));
}

}  // namespace
}  // namespace tenure::memory
