#include "server/backup/restore.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/clock.h"

namespace tenure::backup {
namespace {

TEST(Restore, GivesThePodAMapAsNewAsAnyThatItsLogsName) {
  std::string folder = testing::TempDir() + "restore-XXXXXX";
  ASSERT_NE(mkdtemp(folder.data()), nullptr);
  Contents contents{.path = server::Path(folder) / "backup",
                    .pod = {.id = PodId(7), .genesis = wall_now() - 1h},
                    .map = {.version = 3},
                    .taken_at = wall_now() - 1min};
  contents.groups.push_back({ownership::Table(1)});
  contents.groups[0].table.apply(ownership::Change(ownership::OldMapRecord{5}));
  EXPECT_EQ(prepare_restore(contents, Epoch(0)).value().past.map.version, 5);
  std::filesystem::remove_all(folder);
}

class Files : public testing::Test {
 protected:
  Files() { EXPECT_NE(mkdtemp(folder_.data()), nullptr); }
  ~Files() override { std::filesystem::remove_all(folder_); }

  server::Path path_of(const char* name) const { return server::Path(folder_) / name; }
  // All but its finish. Its history is one entry at each of these positions.
  std::unique_ptr<Writer> write(const char* name, pod::PodMap map, const char* since = nullptr,
                                std::initializer_list<uint64_t> positions = {}) {
    const auto base = since ? read_base(path_of(since), path_of(name), pod_.id).value()
                            : std::pair<Base, Inventory>();
    auto writer = Writer::open(path_of(name), base.second).value();
    EXPECT_TRUE(writer->append(Opening{pod_.to_toml()}));
    EXPECT_TRUE(!since || writer->append(base.first));
    for (const uint64_t at : positions) {
      const consensus::Position position(at);
      const Bytes entry =
          make_entry(consensus::LogId{pod_.id}, position, consensus::EntryKind::kChange, "x");
      EXPECT_TRUE(writer->append(Stretch{.position = position, .entries = entry}));
    }
    EXPECT_TRUE(writer->append(Closing{std::move(map)}));
    return writer;
  }

 private:
  static server::PodFile three_servers() {
    server::PodFile pod{.options = {.servers = 3,
                                    .racks = 3,
                                    .replicas = 3,
                                    .heartbeat_ms = 10,
                                    .timeout_ms = 50,
                                    .rollbacks = 1},
                        .id = PodId(7),
                        .genesis = WallTime(1h)};
    for (const uint32_t id : {0, 1, 2}) {
      pod.servers.push_back(
          {RackId(id), server::Address::parse(fmt::format("10.0.0.{}", id + 1)).value()});
    }
    return pod;
  }

  std::string folder_ = testing::TempDir() + "backups-XXXXXX";
  server::PodFile pod_ = three_servers();
};

TEST_F(Files, AnIncrementalOneFailsIfItsBaseIsReplacedMeanwhile) {
  ASSERT_TRUE(write("full", {.version = 1})->finish());
  const auto slow = write("next", {.version = 3}, "full");
  ASSERT_EQ(write("full", {.version = 2})->finish().value(), std::nullopt);
  EXPECT_FALSE(slow->finish());
  EXPECT_FALSE(exists(path_of("next")));
  EXPECT_TRUE(write("next", {.version = 3}, "full")->finish());
}

TEST_F(Files, TheEndOfAWholeChainIsKeptBesideABackupWithHoles) {
  ASSERT_TRUE(write("full", {}, nullptr, {0})->finish());
  ASSERT_TRUE(write("next", {}, "full", {100})->finish());
  EXPECT_NE(write("next", {}, nullptr, {100})->finish().value(), std::nullopt);
  ASSERT_TRUE(write("other", {}, "full", {100})->finish());
  EXPECT_EQ(write("other", {}, nullptr, {0, 100})->finish().value(), std::nullopt);
}

TEST_F(Files, KeepTheChangesThatAreUnderWay) {
  const pod::PodMap map{
      .swaps = {{ServerId(1), true}},
      .machines = {{ServerId(1), 5}},
      .leaving_alive = {ServerId(0)},
      .drains = {{.server = ServerId(2), .kept_until = WallTime(2h), .is_checked = true}},
      .drain_owners = {{ServerId(2), "night shift"}},
      .new_drains = {{ServerId(2), 3}}};
  ASSERT_TRUE(write("full", map)->finish());
  Part last;
  ASSERT_TRUE(read_parts(path_of("full"), [&](Part& part) {
    last = part;
    return Result<>();
  }));
  EXPECT_TRUE(std::get<Closing>(last).map == map);
}

TEST_F(Files, TwoWritersWithOneProcessIdShareNoFile) {
  const auto first = write("full", {.version = 1}, nullptr, {0, 100});
  const auto second = write("full", {.version = 2});
  for (Writer* writer : {first.get(), second.get()}) {
    EXPECT_TRUE(writer->finish());
    EXPECT_TRUE(read_parts(path_of("full"), [](Part&) { return Result<>(); }));
  }
}

TEST_F(Files, TheLastBeforeAnUpgradeIsKept) {
  ASSERT_TRUE(write("full", {.version = 1})->finish());
  constexpr int kVersionOfEntries = 12;
  std::fstream(path_of("full")).seekp(kVersionOfEntries).put(2);
  EXPECT_NE(write("full", {.version = 2})->finish().value(), std::nullopt);
}

}  // namespace
}  // namespace tenure::backup
