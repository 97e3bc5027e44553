#include "memory/rig.h"

namespace tenure::memory {
namespace {

using enum Status;
using testing::ElementsAre;

class Accessors : public Rig {
 protected:
  bool attached(uint32_t server) const {
    return std::ranges::count(host->info().remote_accessors, ServerId(server)) == 1;
  }
  // Each speaks a little later than the one before.
  void speak(std::initializer_list<uint32_t> servers) {
    for (const uint32_t server : servers) {
      wait(1us);
      ASSERT_EQ(status(server, Read{kBoard, 8}), kOk);
    }
  }
};

TEST_F(Accessors, OnlyTheOwnerNeedsNoAttach) {
  const uint64_t ticket = post(1, {Read{kBoard, 8}, Write{kBoard, "x"}, grant(1)});
  EXPECT_THAT(statuses(ticket), ElementsAre(kNotAttached, kNotAttached, kNotAttached));
  EXPECT_EQ(status(kOwner, Attach{false}), kOk);
  EXPECT_EQ(status(kOwner, grant(1)), kOk);
}

TEST_F(Accessors, AttachingYieldsTheInfo) {
  attach({4});
  const auto info = parse_info(ask(9, Attach{}).data);
  ASSERT_TRUE(info);
  EXPECT_EQ(info->incarnation, kIncarnation);
  EXPECT_THAT(info->remote_accessors, ElementsAre(ServerId(4), ServerId(9)));
  EXPECT_THAT(peek({Space(), Region::kInfo}, kInfoBytes), testing::StartsWith(encode(*info)));
}

TEST_F(Accessors, ANinthIsRefusedUntilOneIsSilentForTheTimeout) {
  attach({1, 2, 3, 4, 5, 6, 7, 8});
  wait(settings.timeout - 1ms);
  speak({1, 2, 3, 5, 6, 7, 8});
  EXPECT_EQ(status(9, Attach{}), kNoPlace);
  wait(1ms);
  EXPECT_EQ(status(9, Attach{}), kOk);
  EXPECT_EQ(status(4, Read{kBoard, 8}), kNotAttached);
  EXPECT_EQ(host->counters().max_remote_accessors, 8);
  EXPECT_EQ(host->counters().evictions, 1);
}

TEST_F(Accessors, OfTheSilentOutsidersGoFirstAndThenTheLongestSilent) {
  attach({1, 2, 3, 4, 5, 6, 8, 9});
  speak({3, 1, 2, 4, 5, 6, 9, 8});
  wait(settings.timeout);
  for (const auto& [newcomer, victim] : {std::pair{10, 9}, {11, 8}, {12, 3}, {13, 1}}) {
    EXPECT_TRUE(attached(victim));
    EXPECT_EQ(status(newcomer, Attach{}), kOk);
    EXPECT_FALSE(attached(victim)) << victim;
  }
}

TEST_F(Accessors, OfTheSilentResidentsALeaderGoesLast) {
  attach({1, 2, 3, 4, 5, 6, 7, 8});
  ASSERT_EQ(status(1, grant(1)), kOk);
  speak({2, 3, 4, 5, 6, 7, 8});
  wait(settings.timeout);
  attach({9, 10, 11, 12, 13, 14, 15});
  EXPECT_TRUE(attached(1));
}

TEST_F(Accessors, ReturningResidentsEvictOutsidersBeyondOne) {
  attach({10, 11, 12, 13, 14, 15, 16, 17});
  speak({10, 11, 12, 14, 15, 16, 17, 13});
  EXPECT_EQ(status(18, Attach{}), kNoPlace);
  attach({1, 2, 3, 4, 5, 6, 7});
  EXPECT_TRUE(attached(13));
}

TEST_F(Accessors, TheLastOutsiderStaysWhileItSpeaks) {
  settings.residents.emplace_back(20);
  restart();
  attach({1, 2, 3, 4, 5, 6, 7, 8});
  EXPECT_EQ(status(20, Attach{}), kNoPlace);
}

TEST_F(Accessors, AResidentTakesASilentPlaceBeforeThatOfALiveRescuer) {
  attach({1, 2, 3, 4, 5, 6, 8, 9});
  wait(settings.timeout);
  speak({8, 9});
  attach({7});
  EXPECT_TRUE(attached(8) && attached(9));
}

TEST_F(Accessors, DetachingFreesThePlaceAndKeepsTheOrder) {
  attach({1});
  const uint64_t leaving = post(1, {Read{kBoard, 8}, Attach{false}, Read{kBoard, 8}});
  const uint64_t returning = post(1, {Attach{}, Read{kBoard, 8}, Attach{false}});
  run();
  EXPECT_THAT(statuses(leaving), ElementsAre(kOk, kOk, kNotAttached));
  EXPECT_THAT(statuses(returning), ElementsAre(kOk, kOk, kOk));
  EXPECT_FALSE(attached(1));
}

TEST_F(Accessors, AreAdmittedOneAtATimeAndRefusedAtOnce) {
  settings.attach_cost = 10ms;
  restart();
  for (uint32_t server = 11; server <= 18; ++server) post(server, {Attach{}, Read{kBoard, 8}});
  EXPECT_EQ(run(), now + 10ms);
  EXPECT_EQ(status(19, Attach{}), kNoPlace);
  for (uint64_t ticket = 1; ticket <= 8; ++ticket) {
    wait(10ms - 1ns);
    EXPECT_FALSE(answered(ticket));
    wait(1ns);
    EXPECT_THAT(statuses(ticket), ElementsAre(kOk, kOk));
    EXPECT_EQ(status(11, Attach{}), kOk) << "one who has a place pays nothing";
  }
}

TEST_F(Accessors, OneWhoWaitsToBeAdmittedIsNotSilent) {
  settings.attach_cost = 100ms;
  restart();
  for (uint32_t server = 11; server <= 18; ++server) post(server, {Attach{}});
  wait(99ms);
  EXPECT_EQ(status(19, Attach{}), kNoPlace);
}

TEST_F(Accessors, EachWritesItsOwnSlotWhichIsEmptiedWhenItLeaves) {
  attach({5});
  ask(kOwner, Write{at(kBoard, kBoardSlotBytes - 2), "ab"});
  ask(5, Write{at(kBoard, 1), "c"});
  ask(5, Write{at(kMail, 100), "letter"});
  EXPECT_EQ(peek(at(kBoard, kBoardSlotBytes - 2), 5), Bytes("ab\0c\0", 5));
  EXPECT_EQ(peek(at(kMail, kMailSlotBytes + 99), 8), Bytes("\0letter\0", 8));
  EXPECT_EQ(peek(kBoard, kPlaces * kBoardSlotBytes).size(), kPlaces * kBoardSlotBytes);
  EXPECT_EQ(status(5, Write{at(kBoard, kBoardSlotBytes - 1), "xy"}), kInvalid);
  EXPECT_EQ(status(5, Write{{Space(), Region::kInfo}, "x"}), kInvalid);

  ask(5, Attach{false});
  EXPECT_EQ(peek(at(kBoard, kBoardSlotBytes), 2), Bytes(2, '\0'));
  EXPECT_EQ(peek(at(kMail, kMailSlotBytes + 100), 6), Bytes(6, '\0'));
}

}  // namespace
}  // namespace tenure::memory
