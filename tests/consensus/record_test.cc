#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <map>

#include "consensus/checkpoint.h"
#include "consensus/inspect.h"

namespace tenure::consensus {
namespace {

const LogId kLog{PodId(1), GroupId(2)};
constexpr Position kAt(100);

Bytes buffer_of(ByteView payload) {
  const Members members{{ServerId(0), Incarnation(5)}};
  const Record record{.position = kAt,
                      .before = members,
                      .after = members,
                      .entry = make_entry(kLog, kAt, EntryKind::kChange, payload)};
  return make_buffer(kLog, Ballot(9), record, Incarnation(5), {});
}

std::optional<Accepted> parse(ByteView buffer) {
  return parse_buffer(kLog.pod, kLog.group, buffer);
}

TEST(Buffer, ReadsBackWhateverLiesBeyondIt) {
  const auto accepted = parse(buffer_of("value") + "left over from a longer record");
  ASSERT_TRUE(accepted);
  EXPECT_EQ(accepted->ballot, Ballot(9));
  ByteView entry = accepted->record.entry;
  EXPECT_EQ(pop_entry(entry).payload, "value");
}

TEST(Buffer, IsAbsentWithAnyBitFlippedOrAnyEndMissing) {
  const Bytes buffer = buffer_of("value");
  for (size_t bit = 0; bit < buffer.size() * 8; ++bit) {
    Bytes damaged = buffer;
    damaged[bit / 8] ^= static_cast<char>(1 << bit % 8);
    EXPECT_FALSE(parse(damaged)) << bit;
    EXPECT_FALSE(parse(buffer.substr(0, bit / 8))) << bit;
  }
}

TEST(Buffer, IsAbsentWithANewHeadOverARivalsEntry) {
  const Bytes ours = buffer_of("ours.");
  const size_t head = parse_buffer_head(kLog.pod, kLog.group, ours)->entry_offset;
  EXPECT_FALSE(parse(ours.substr(0, head) + buffer_of("rival").substr(head)));
}

TEST(Buffer, IsFoundThoughManyRecoveriesHaveMadeItsHeadLong) {
  LogId log = kLog;
  for (uint64_t fork = 0; fork < 5000; ++fork) log.forks.push_back({Position(fork), Ballot(fork)});
  const Position at(5000);
  const Members members{{ServerId(0), Incarnation(5)}};
  const Record record{.position = at,
                      .before = members,
                      .after = members,
                      .forks = log.forks,
                      .entry = make_entry(log, at, EntryKind::kChange, "value")};
  const std::map<memory::Region, Bytes> regions{
      {memory::Region::kInfo, encode(memory::HostInfo{.incarnation = Incarnation(5)})},
      {memory::Region::kBuffer0, make_buffer(log, Ballot(9000), record, Incarnation(5), {})},
      {memory::Region::kBuffer1, {}}};

  std::deque<std::function<void()>> reads;
  const auto read = [&](memory::Address from, uint32_t length, OnAnswer done) {
    reads.emplace_back([&, from, length, done = std::move(done)] {
      Answer answer{
          memory::Status::kOk, Incarnation(5), {}, regions.at(from.region).substr(0, length)};
      done(answer);
    });
  };
  const Settings settings{.pod = log.pod, .group = log.group};
  std::optional<Finding> found;
  inspect(settings, ServerId(0), read, [&](auto finding) { found = std::move(finding); });
  for (; !reads.empty(); reads.pop_front()) reads.front()();

  ASSERT_TRUE(found && found->newest);
  EXPECT_FALSE(found->torn);
  EXPECT_EQ(found->newest->record.forks, log.forks);
}

TEST(Buffer, BelongsToOnePodAndGroup) {
  EXPECT_FALSE(parse_buffer(PodId(2), kLog.group, buffer_of("value")));
  EXPECT_FALSE(parse_buffer(kLog.pod, GroupId(3), buffer_of("value")));
}

TEST(Entry, BelongsToOnePositionOfOneBranch) {
  const Bytes entry = make_entry(kLog, kAt, EntryKind::kChange, "value");
  EXPECT_EQ(sound_prefix(kLog, kAt, entry + entry), entry.size());
  EXPECT_EQ(sound_prefix({kLog.pod, kLog.group, {{kAt, Ballot(4)}}}, kAt, entry), 0);
  EXPECT_EQ(sound_prefix({kLog.pod, kLog.group, {{kAt + 1, Ballot(4)}}}, kAt, entry), entry.size());
}

TEST(Entry, IsNeverMadeOfZeros) { EXPECT_EQ(sound_prefix(kLog, kAt, Bytes(64, '\0')), 0); }

TEST(Index, ReachesAnyOfManyCheckpointsInAFewHops) {
  constexpr uint64_t kCount = 5000;
  std::vector<Index> indexes{extend_index({}, 0, Position(0))};
  for (uint64_t n = 1; n < kCount; ++n)
    indexes.push_back(extend_index(indexes.back(), n, Position(n)));
  EXPECT_LE(indexes.back().size(), 64);

  for (uint64_t sought = 0; sought + 1 < kCount; ++sought) {
    int hops = 0;
    for (uint64_t at = kCount - 1; at != sought + 1; ++hops) {
      ASSERT_LT(hops, 4) << sought;
      at = std::ranges::upper_bound(indexes[at], sought, {}, &CheckpointRef::number)->number;
    }
  }
}

}  // namespace
}  // namespace tenure::consensus
