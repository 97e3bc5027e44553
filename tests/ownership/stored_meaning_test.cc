// What a stored record decides never changes. Random logs of every kind of record that format 4 has
// must give what they gave when that format was new, including logs that no leader would write.

#include <gtest/gtest.h>

#include "base/random.h"
#include "ownership/table.h"

namespace tenure::ownership {
namespace {

class RandomLog {
 public:
  explicit RandomLog(uint64_t seed) : random_(seed) {}

  uint64_t digest_of(int records) {
    for (int count = 0; count < records; ++count) {
      if (one_in(60)) {
        EXPECT_TRUE(table_.restore(table_.snapshot()));
      } else if (one_in(150)) {
        while (!one_in(3)) table_.apply_after_hole(encode(any_change()));
        // What else a recovery makes of a hole may change, since its checkpoint stores the result.
        EXPECT_TRUE(table_.restore(table_.snapshot()));
        // Compilers differ in the order in which they work out arguments.
        const bool coin = one_in(2);
        table_.write_off(soon(), coin);
        EXPECT_TRUE(table_.restore(table_.snapshot()));
      } else {
        add(table_.apply(encode(any_change())));
      }
      add_present();
      if (one_in(8)) add_history();
    }
    return digest_;
  }

 private:
  static constexpr uint32_t kPodSize = 6;

  uint32_t below(uint32_t bound) { return random_.below(bound); }
  bool one_in(uint32_t count) { return below(count) == 0; }
  Epoch soon() { return table_.settled() + 1 + (one_in(3) ? below(3) : 0); }
  ServerId server() { return ServerId(below(kPodSize)); }
  Value value() { return {static_cast<int32_t>(below(kPodSize + 1)) - 1, below(2)}; }
  // Rising.
  std::vector<uint32_t> some_below(uint32_t bound) {
    std::set<uint32_t> numbers;
    for (uint32_t left = below(one_in(10) ? bound : 4); left > 0; --left)
      numbers.insert(below(bound));
    return {numbers.begin(), numbers.end()};
  }
  std::vector<uint32_t> indexes() { return some_below(table_.size()); }
  template <typename List = std::vector<ServerId>>
  List servers() {
    List list;
    for (const uint32_t id : some_below(kPodSize)) list.emplace_back(id);
    return list;
  }
  Early early() {
    Early early{soon()};
    for (const uint32_t index : indexes()) early.values.push_back({index, value()});
    return early;
  }
  std::vector<NewSet> sets() {
    std::vector<NewSet> sets;
    for (const uint32_t index : indexes()) sets.push_back({index, servers<ServerList>()});
    return sets;
  }
  View view() {
    View view{1 + below(2), soon(), {}, !one_in(8), below(kPodSize)};
    while (view.servers.size() < kPodSize) {
      const auto life = static_cast<Life>(one_in(2) ? 0 : std::min(below(7), 4U));
      view.servers.push_back({life, life == Life::kDead && !one_in(4), below(5)});
    }
    return view;
  }
  View failover() {
    View view = this->view();
    for (const ServerId id : servers()) view.runs.push_back({id, 1 + below(9)});
    for (const uint32_t index : indexes()) view.pins.push_back({index, soon(), value()});
    view.keeps_primaries = one_in(2);
    return view;
  }
  // A shard moves at most once in an epoch.
  Seal seal() {
    auto [epoch, changes] = early();
    Seal seal{epoch, changes, {}, indexes()};
    std::erase_if(seal.changes, [&](Assignment change) {
      return table_.carried_into(seal.epoch, change.index).epoch == seal.epoch;
    });
    if (one_in(2)) seal.new_runs = servers();
    if (one_in(3)) seal.view = view();
    if (one_in(3)) seal.renewed = indexes();
    return seal;
  }
  NewLists lists() {
    NewLists lists{1 + below(50), {}, one_in(2)};
    for (const uint32_t index : some_below(table_.size() + 3)) lists.lists.add(index, servers());
    return lists;
  }
  std::vector<OutOfSync> out_of_sync() {
    std::vector<OutOfSync> entries;
    for (const ServerId primary : servers()) {
      const Epoch through = soon();
      entries.push_back(
          {primary, through - std::min<uint64_t>(below(4), through.value), servers()});
    }
    return entries;
  }
  Births births() {
    Births births;
    for (const uint32_t index : some_below(table_.size() + 3))
      births.push_back({index, RequestId(random_.next()), servers<ServerList>(), value().primary});
    return births;
  }
  EndedDoubts ended_doubts() {
    if (!one_in(3)) return {indexes()};
    EndedDoubts all;
    for (uint32_t index = 0; index < table_.size(); ++index) {
      if (table_.is_in_doubt(index)) all.indexes.push_back(index);
    }
    return all;
  }

  Change any_change() {
    const std::function<Change()> kinds[] = {
        [&] { return std::vector{early()}; },
        [&] {
          return Growth{table_.announced() + below(3), one_in(2)};
        },
        [&] { return Failovers{{early()}}; },
        [&] { return OldSets{sets()}; },
        [&] { return OldMapRecord{table_.map_version() + 1}; },
        [&] { return Refusals{{early()}}; },
        [&] { return ended_doubts(); },
        [&] {
          return Roster{table_.map_version() + 1, kPodSize, {{server(), Standing::kLeaving}}};
        },
        [&] { return lists(); },
        [&] { return Retirement{table_.roster().leaving()}; },
        [&] { return Eviction{server()}; },
        [&] { return failover(); },
        [&] { return out_of_sync(); },
        [&] { return out_of_sync(); },
        [&] { return HandOver{early()}; },
        [&] { return births(); },
        [&] {
          return Deaths{indexes(), soon()};
        },
        [&] {
          return ForcedSets{sets(), sets(), indexes()};
        },
        [&] {
          return Evictions{server(), indexes()};
        }};
    return one_in(3) ? seal() : kinds[below(std::size(kinds))]();
  }

  void add(const auto&... facts) {
    for (const char byte : (encode(facts) + ...))
      digest_ = mix(digest_ + static_cast<uint8_t>(byte) + 1);
  }
  void add_present() {
    add(table_.settled(), table_.size(), table_.withholds_all(), table_.has_shard_in_doubt());
    for (uint32_t index = 0; index < table_.size(); ++index) {
      const Row row = table_.row_at(index);
      add(table_.values()[index], table_.values().began(index), table_.is_clients(index), row.epoch,
          row.value, row.hops, row.is_ended, table_.set_of(index), table_.is_withheld(index),
          table_.has_shard(index), table_.born(index), table_.registry().barred_through(index),
          table_.held_in_force(row.value.primary));
    }
    for (uint32_t number = 0; number < table_.failovers().size(); ++number)
      add(table_.failover(number));
  }
  void add_history() {
    for (Epoch epoch = table_.settled(); table_.knows(epoch); epoch = epoch - 1) {
      for (const uint32_t index : table_.renewals_in(epoch)) add(epoch, index);
      for (const Move& move : table_.moves_in(epoch)) add(epoch, move.index, move.from, move.to);
    }
  }

  Random random_;
  Table table_{1 + below(one_in(4) ? 300 : 12),
               {{std::vector{RackId(0), RackId(1), RackId(2), RackId(3), RackId(4), RackId(5)},
                 one_in(4) ? 0U : 3U, 1}}};
  uint64_t digest_ = 0;
};

// If this fails, mend the table. A new rule belongs in a new kind of record, or a new field.
TEST(StoredMeaning, OfRandomLogsIsWhatItWas) {
  uint64_t digest = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) digest = mix(digest + RandomLog(seed).digest_of(300));
  EXPECT_EQ(digest, 10389035974178506333U);
}

}  // namespace
}  // namespace tenure::ownership
