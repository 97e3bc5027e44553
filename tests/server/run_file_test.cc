#include "server/daemon/run_file.h"

#include <gmock/gmock.h>

namespace tenure::server {
namespace {

using pod::DaemonRun;

class RunFiles : public testing::Test {
 protected:
  ~RunFiles() override { std::filesystem::remove_all(top_); }

  void meet(RunFile& file, uint64_t life) {
    if (runs_.size() == RunFile::kSlots) runs_.erase(runs_.begin());
    runs_.push_back({life % 3 == 0 ? DaemonRun::Call::kWatch : DaemonRun::Call::kKeepAlive, life});
    file.keep(runs_);
  }
  RunFile open(uint64_t seed = 7) const { return {top_ / "runs", seed}; }

  std::string name_ = testing::TempDir() + "runs-XXXXXX";
  const Path top_ = ::mkdtemp(name_.data());
  std::vector<DaemonRun> runs_;
};

TEST_F(RunFiles, TheNewestStayInOrderAroundTheRingAndAcrossStarts) {
  uint64_t life = 0;
  for (int start = 0; start < 4; ++start) {
    RunFile file = open();
    ASSERT_TRUE(file.recall() == runs_);
    for (uint64_t run = 0; run < RunFile::kSlots * 2 / 5; ++run) meet(file, --life);
  }
  EXPECT_TRUE(open().recall() == runs_);
}

TEST_F(RunFiles, OneThatIsLostOrCannotBeWrittenIsWholeAfterTheNextRun) {
  RunFile file = open();
  meet(file, 1);
  std::filesystem::remove_all(top_);
  meet(file, 2);
  std::filesystem::create_directory(top_);
  meet(file, 3);
  EXPECT_EQ(open().recall(), runs_);
  std::filesystem::remove(top_ / "runs");
  meet(file, 4);
  EXPECT_EQ(open().recall(), runs_);
}

TEST_F(RunFiles, ARunThatCouldNotBeAddedIsAddedWithTheNext) {
  RunFile file = open();
  meet(file, 1);
  std::filesystem::rename(top_ / "runs", top_ / "aside");
  std::filesystem::create_directory(top_ / "runs");
  meet(file, 2);
  std::filesystem::remove(top_ / "runs");
  std::filesystem::rename(top_ / "aside", top_ / "runs");
  meet(file, 3);
  EXPECT_EQ(open().recall(), runs_);
}

TEST_F(RunFiles, AnotherPodsIsIgnoredAndReplaced) {
  RunFile others = open(8);
  for (const uint64_t life : {1, 2, 3}) meet(others, life);
  RunFile file = open();
  runs_ = file.recall();
  EXPECT_THAT(runs_, testing::IsEmpty());
  meet(file, 4);
  EXPECT_EQ(open().recall(), runs_);
}

}  // namespace
}  // namespace tenure::server
