// Every reader works a view out for itself, so all copies of a table must agree wherever they
// began.

#include <gtest/gtest.h>

#include "base/random.h"
#include "ownership/follower.h"
#include "ownership/seal.h"

namespace tenure::ownership {
namespace {

constexpr uint32_t kServers = 6;
constexpr uint64_t kSeeds = 60;

// Writes the records that a leader would, while servers die, restart and are drained.
class RandomGroup {
 public:
  explicit RandomGroup(uint64_t seed) : seed_(seed), random_(seed), table_(blank()) {
    table_.draw().draw_ahead(below(table_.size() + 1));
  }

  // It has drawn nothing ahead.
  Table blank() const {
    std::vector<RackId> racks;
    for (uint32_t server = 0; server < kServers; ++server) racks.emplace_back(server);
    return Table(12, {Candidates(racks, seed_ % 4, seed_), GroupId(1), 3});
  }
  Table& table() { return table_; }
  uint32_t run_of(int32_t server) const { return runs_[server]; }

  Change next_record() {
    const uint32_t server = below(kServers);
    lives_[server] = below(2) == 0 ? Life::kAlive : static_cast<Life>(std::min(1 + below(6), 4U));
    if (below(3) == 0) ++runs_[below(kServers)];
    const Servers servers{lives_, {}, runs_, below(10) > 0};
    const std::vector<Assignment> proposed = some_proposals();
    const auto proposals = [&](Epoch) { return Proposals{proposed}; };
    const Epoch settled = table_.settled();

    const uint32_t choice = below(10);
    if (choice == 0) return std::vector{Early{settled + 1 + below(3), proposed}};
    if (choice == 1) return Growth{table_.size() + below(3)};
    if (choice == 2) {
      return std::vector{NewSet{below(table_.size()), {ServerId(server), ServerId(server ^ 1)}}};
    }
    const auto view = make_failover(table_, servers, proposals, settled + 1 + below(4));
    if (view && choice > 3) return *view;
    return make_seal(table_, {settled + 1 + below(5) / 4, {proposed}, servers});
  }

 private:
  uint32_t below(uint32_t limit) { return random_.below(limit); }

  std::vector<Assignment> some_proposals() {
    std::vector<Assignment> proposals;
    for (uint32_t index = below(12); index < table_.size(); index += 1 + below(8)) {
      const Assignment proposal{index, {static_cast<int32_t>(below(kServers)), below(2)}};
      if (table_.allows(proposal) && !table_.is_withheld(index)) proposals.push_back(proposal);
    }
    return proposals;
  }

  const uint64_t seed_;
  Random random_;
  Table table_;
  std::vector<Life> lives_ = std::vector(kServers, Life::kAlive);
  std::vector<uint32_t> runs_ = std::vector(kServers, 1U);
};

// Formats 1 and 2 have no columns, and give the tenure of a failover that has yet to settle.
Bytes old_checkpoint_of(const Table& table) {
  Snapshot old = decode<Snapshot>(table.snapshot()).value();
  old.rows.reset();
  for (uint32_t index = 0; index < table.size(); ++index) {
    old.old_values.push_back(table.values()[index]);
    old.old_tenures_began.push_back(table.tenure_began(index));
    if (table.values().is_untagged(index)) old.old_untagged.push_back(index);
  }
  return encode(old);
}

TEST(TableCopies, AgreeFromWhicheverCheckpointTheyBegan) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    RandomGroup group(seed);
    Table& whole = group.table();
    Table restored = group.blank();
    Table migrated = group.blank();
    Follower follower(group.blank());
    for (uint64_t position = 1; position < 100; ++position) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", position " << position);
      const bool is_loss = position == 40 + seed % 100;
      if (is_loss) whole.write_off(whole.settled() + 68, seed % 2 == 0);
      const bool is_checkpoint = is_loss || position % (1 + seed % 7) == 0;
      ASSERT_TRUE(!is_checkpoint || (restored.restore(whole.snapshot()) &&
                                     migrated.restore(old_checkpoint_of(whole))));

      const Cursor from{whole.settled() + 1, position, whole.last_loss().has_value()};
      const Bytes record = encode(group.next_record());
      ASSERT_TRUE(whole.apply(record) && restored.apply(record) && migrated.apply(record));
      // A recovery relies on the very bytes, when it rebuilds a lost checkpoint.
      ASSERT_EQ(restored.snapshot(), whole.snapshot());
      ASSERT_EQ(old_checkpoint_of(migrated), old_checkpoint_of(whole));
      for (int32_t primary = kNoPrimary; std::cmp_less(primary, kServers); ++primary) {
        const auto held = std::ranges::count(whole.values_in_force(), primary, &Value::primary);
        for (const Table* copy : {&whole, &restored, &migrated})
          ASSERT_EQ(copy->held_in_force(primary), held);
      }

      if (!whole.is_decision()) continue;
      const Cursor to{whole.settled() + 1, position + 1, from.branch};
      if (follower.take({{}, from, to, {}, {{position, record}}}) == Follower::Verdict::kGap)
        follower.take({.to = to, .rows = whole.snapshot()});
      ASSERT_EQ(follower.table().snapshot(), whole.snapshot());
    }
  }
}

TEST(LeadersRecords, KeepToSetsAndLossesAndGiveNoTokenToTwoRuns) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    RandomGroup group(seed);
    Table& table = group.table();
    std::map<std::pair<uint32_t, Epoch>, std::pair<int32_t, uint32_t>> holders;  // By token.
    for (uint64_t position = 1; position < 100; ++position) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", position " << position);
      if (position == 40 + seed % 100) table.write_off(table.settled() + 68, seed % 2 == 0);
      const Table before = table;
      const Change record = group.next_record();
      table.apply(record);
      std::vector<uint32_t> runs(kServers);
      for (uint32_t index = 0; index < before.size() && table.is_decision(); ++index) {
        const auto [epoch, value] = table.in_force(index);
        if (value.primary == kNoPrimary) continue;
        ASSERT_FALSE(before.is_withheld(index));
        const bool is_new =
            epoch > before.in_force(index).epoch && !before.early_value(epoch, index);
        ASSERT_TRUE(!is_new || table.allows({index, value})) << "shard " << index;

        // The log must not take a tenure for that of any run but the one that was given it.
        const uint32_t run = runs[value.primary] = group.run_of(value.primary);
        const auto holder =
            holders.try_emplace({index, table.tenure_began(index)}, value.primary, run).first;
        ASSERT_TRUE(holder->second == std::pair(value.primary, run) ||
                    table.row_at(index).is_ended ||
                    table.is_new_incarnation(ServerId(value.primary), runs))
            << "shard " << index;
      }
    }
  }
}

TEST(LeadersRecords, ThatAreDamagedAreRefusedOrLeaveATableThatCanGoOn) {
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    RandomGroup group(seed);
    Random random(seed);
    const auto damaged = [&](Bytes bytes) {
      const uint64_t byte = random.below(random.chance(0.5) ? 8 : 256);
      bytes[random.below(bytes.size())] = static_cast<char>(byte);
      return bytes;
    };
    Table copy = group.blank();
    for (int position = 1; position < 100; ++position) {
      const Bytes record = encode(group.next_record());
      if (position % 5 == 0) copy.restore(damaged(group.table().snapshot()));
      copy.apply(random.chance(0.5) ? damaged(record) : record);
      ASSERT_TRUE(group.blank().restore(copy.snapshot())) << seed << ", position " << position;
      ASSERT_TRUE(group.table().apply(record));
    }
  }
}

}  // namespace
}  // namespace tenure::ownership
