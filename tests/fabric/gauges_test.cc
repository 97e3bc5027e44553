#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "fabric/rig.h"

namespace tenure::fabric {
namespace {

TEST(Histogram, IsRightToTwoPercent) {
  for (Duration duration = 1ns; duration < 60s; duration += duration / 7 + 1ns) {
    Histogram histogram;
    histogram.record(duration);
    EXPECT_LE(std::chrono::abs(histogram.quantile(0.5) - duration), duration / 50);
  }
}

TEST(Histogram, AddsSubtractsAndRanks) {
  Histogram early;
  early.record(Duration::max());
  early.record(-1s);
  Histogram all;
  all.add(early);
  for (int ns = 1; ns <= 50; ++ns) all.record(Duration(ns));
  all.subtract(early);

  EXPECT_EQ(all.count(), 50);
  EXPECT_EQ(all.count_up_to(10ns), 10);
  EXPECT_EQ(all.sum(), 1275ns);
  EXPECT_EQ(all.quantile(0), 1ns);
  EXPECT_EQ(all.quantile(0.5), 25ns);
  EXPECT_EQ(all.quantile(1), 50ns);
}

TEST(GaugeFile, CarriesOnUnlessItIsDamaged) {
  const Rig rig(1, Carrier::kTcp);
  const std::filesystem::path path = rig.config_of(kA, Half::kProcess).gauges_file;
  EXPECT_FALSE(GaugeFile::open(path));
  GaugeFile::keep(path).value()->messages_sent.add(2);
  GaugeFile::keep(path).value()->messages_sent.add(3);
  EXPECT_EQ(GaugeFile::open(path).value()->messages_sent.get(), 5);

  std::ofstream(path) << "damaged";
  EXPECT_FALSE(GaugeFile::open(path));
  EXPECT_EQ(GaugeFile::keep(path).value()->starts.get(), 1);
}

TEST(GaugeFile, MovesIntoANewFileIfItsOwnIsDeleted) {
  const Rig rig(1, Carrier::kTcp);
  const std::filesystem::path path = rig.config_of(kA, Half::kMemory).gauges_file;
  const GaugeFile gauges = GaugeFile::keep(path).value();
  Counter& evictions = gauges->evictions;
  evictions.add(2);
  std::filesystem::remove(path);
  gauges.keep_in_place();
  evictions.add(3);
  EXPECT_EQ(GaugeFile::open(path).value()->evictions.get(), 5);
}

// A file in RAM gets a page only when that is touched, and then it is too late to say no.
TEST(GaugeFile, HasRoomFromTheStartForAllThatItsProgramTouches) {
  const Rig rig(1, Carrier::kTcp);
  const auto path = rig.config_of(kA, Half::kProcess).gauges_file;
  const auto blocks_of = [&] {
    struct stat status {};
    return stat(path.c_str(), &status) == 0 ? status.st_blocks : -1;
  };
  const GaugeFile gauges = GaugeFile::keep(path, /*most_groups=*/4000).value();
  const auto blocks = blocks_of();
  gauges->commit.record(1ms);
  gauges->ballots[3999].set(1);
  EXPECT_EQ(blocks_of(), blocks);
}

TEST(GaugeFile, IsPrivateWhereNoFileCanBeHad) {
  EXPECT_EQ(GaugeFile::keep("/dev/null/gauges").value()->starts.get(), 1);
}

}  // namespace
}  // namespace tenure::fabric
