#include "server/backup/restore.h"

#include <gtest/gtest.h>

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
  contents.groups[0].table.apply(ownership::Change(ownership::MapVersion{5}));
  EXPECT_EQ(prepare_restore(contents, std::nullopt).value().past.map.version, 5);
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace tenure::backup
