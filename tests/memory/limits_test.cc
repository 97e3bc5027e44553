#include "memory/rig.h"

namespace tenure::memory {
namespace {

using enum Status;
using testing::ElementsAre;

class Limits : public Rig {
 protected:
  Limits() {
    settings.piece_bytes = 1 << 20;
    restart();
  }
};

TEST_F(Limits, AReadIsNeverShortAndWhatWasNotWrittenIsZeros) {
  ask(kOwner, grant(1));
  ask(kOwner, Write{at(kLog, 3), "ab", guard(1, 0)});
  EXPECT_EQ(peek(kLog, 7), Bytes("\0\0\0ab\0\0", 7));
  EXPECT_EQ(peek(at(kLog, 5), 2), Bytes(2, '\0'));
  EXPECT_EQ(peek({Space(9), Region::kLog}, 2), Bytes(2, '\0'));
  EXPECT_EQ(store.spaces(), 1);
}

TEST_F(Limits, AReadPastTheEndOfARegionIsInvalid) {
  for (const Address end :
       {at(kBuffer, kMaxOpBytes), at(kLog, kMaxLogBytes), at(kBoard, kPlaces * kBoardSlotBytes),
        at(kMail, kPlaces * kMailSlotBytes), at({Space(), Region::kInfo}, kInfoBytes)}) {
    EXPECT_EQ(peek(at(end, end.offset - 8), 8).size(), 8);
    EXPECT_EQ(status(kOwner, Read{at(end, end.offset - 8), 9}), kInvalid);
    EXPECT_EQ(status(kOwner, Read{at(end, UINT64_MAX), 2}), kInvalid);
  }
}

TEST_F(Limits, AddressesOutOfBoundsAreInvalid) {
  uint64_t key = 0;
  for (const Address to : {at(kBuffer, kMaxOpBytes - 1),
                           at(kLog, kMaxLogBytes - 1),
                           at(kLog, UINT64_MAX),
                           at(kMail, UINT64_MAX),
                           {kSpace, Region{200}}}) {
    ask(kOwner, grant(++key));
    EXPECT_EQ(status(kOwner, Write{to, "xy", guard(key, 0)}), kInvalid);
  }
  EXPECT_EQ(status(kOwner, Read{{kSpace, Region{200}}, 8}), kInvalid);
  EXPECT_EQ(status(kOwner, Read{kMail, kMaxOpBytes + 1}), kInvalid);
}

TEST_F(Limits, SpacesAreBounded) {
  for (uint32_t space = 0; space < kMaxSpaces; ++space) {
    ASSERT_EQ(status(kOwner, grant(1, Space(space))), kOk);
  }
  EXPECT_EQ(status(kOwner, grant(1, Space(kMaxSpaces))), kInvalid);
  EXPECT_EQ(status(kOwner, grant(2, Space(0))), kOk);
}

// A host keeps the space of a group that has moved on, so it may come to have them all.
TEST_F(Limits, EveryGroupOfALargePodHasASpace) {
  for (uint32_t space = 0; space < kMaxServers; ++space) {
    ASSERT_EQ(status(kOwner, grant(1, Space(space))), kOk);
  }
}

TEST_F(Limits, AReplyIsBounded) {
  const Read most{kMail, kMaxOpBytes};
  const uint64_t ticket =
      post(kOwner, {most, most, most, Attach{}, Reconnect{}, Write{kBoard, "x"}});
  run();
  EXPECT_THAT(statuses(ticket), ElementsAre(kOk, kOk, kInvalid, kInvalid, kOk, kOk));
}

TEST_F(Limits, ARequestOfTooManyOperationsIsDropped) {
  const uint64_t ticket = post(kOwner, std::vector<Verb>(kMaxOps + 1, Read{kBoard, 1}));
  run();
  EXPECT_FALSE(answered(ticket));
  EXPECT_EQ(host->counters().requests_dropped, 1);
}

TEST_F(Limits, AFloodFillsOnlyItsSendersQueue) {
  attach({1, 2, 3});
  for (size_t i = 0; i < Host::kMaxQueuedRequests + 10; ++i) post(1, {Read{kBoard, 1}});
  EXPECT_EQ(host->counters().requests_dropped, 10);
  for (int i = 0; i < 9; ++i) post(2, {Write{kMail, Bytes(kMailSlotBytes, 'm')}});
  EXPECT_EQ(host->counters().requests_dropped, 11);
  const uint64_t beat = post(3, {Write{kBoard, "beat"}});
  run(3);
  EXPECT_TRUE(answered(beat));
}

Verb random_verb(Random& random, uint64_t key, size_t most_bytes) {
  const Address address{Space(random.below(2)), static_cast<Region>(random.below(7)),
                        random.chance(0.05) ? random.next() : random.below(300)};
  const Guard guard{Incarnation(77), {key - random.below(2), 0}, random.below(3)};
  const std::optional<Guard> maybe = random.chance(0.7) ? std::optional(guard) : std::nullopt;
  switch (random.below(6)) {
    case 0:
      return Attach{random.chance(0.9)};
    case 1:
      return Grant{address.space, guard.incarnation, guard.key};
    case 2:
    case 3:
      return Read{address, static_cast<uint32_t>(random.below(200)), maybe};
    default:
      return Write{address, Bytes(random.below(most_bytes), 'w'), maybe};
  }
}

// By the longest write. Short ones seldom tear: with one seed in seven, none does.
class AnyTraffic : public Limits, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(Limits, AnyTraffic, testing::Values(100, 4000));

TEST_P(AnyTraffic, IsAnsweredOnceAndInFull) {
  settings.piece_bytes = 32;
  settings.permission_cost = 300us;
  settings.attach_cost = 1ms;
  store = RamStore(Durability::kDisk);
  restart();
  Random random(1);
  std::map<uint64_t, size_t> ops;
  for (uint64_t step = 0; step < 50'000; ++step) {
    std::vector<Verb> verbs(random.below(5));
    for (Verb& verb : verbs) verb = random_verb(random, 1 + step / 20, GetParam());
    if (random.chance(0.8)) verbs.insert(verbs.begin(), Reconnect{});
    // Drawn apart, so that every compiler makes the same traffic.
    const auto lane = static_cast<Lane>(random.chance(0.1));
    ops[post(random.below(14), verbs, lane)] = verbs.size();
    now += 1us * random.below(random.chance(0.01) ? 100'000 : 500);
    run(random.below(20));
    if (random.chance(0.2)) store.finish_sync();
    if (random.chance(0.02)) store.set_health(static_cast<Access>(random.below(5) % 3));
  }
  store.set_health(Access::kDone);
  for (Instant due; (due = run()) != kNever || store.sync_wanted(); store.finish_sync()) {
    if (due != kNever) now = due;
  }

  EXPECT_EQ(order.size(), posted);
  for (const auto& [ticket, count] : ops) ASSERT_EQ(statuses(ticket).size(), count);
  EXPECT_EQ(host->counters().max_remote_accessors, kMaxRemoteAccessors);
  EXPECT_GT(host->counters().evictions, 0);
  EXPECT_GT(host->counters().writes_torn, 0);
}

}  // namespace
}  // namespace tenure::memory
