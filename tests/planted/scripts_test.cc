// The scripts of tests/pod must notice the loss of a guard too, and in a moment.

#include <gtest/gtest.h>

#include "base/planted.h"
#include "pod/harness/player.h"

namespace tenure::pod::script {
namespace {

bool passes(const std::string& script) try {
  return played(script) == script;
} catch (const std::runtime_error&) {
  // An answer took so long that the script missed its next tick.
  return false;
}

TEST(Scripts, ShowEachBugThatTheyTellOf) {
  const std::pair<Bug, const char*> plantings[] = {
      {Bug::kSealByOwnClock, "ticks.txt"},         {Bug::kWaitForClocks, "ticks.txt"},
      {Bug::kIgnoreRestart, "exit.txt"},           {Bug::kLateFailover, "silence.txt"},
      {Bug::kDaemonNeverLate, "daemons.txt"},      {Bug::kIgnoreDaemonRestart, "daemons.txt"},
      {Bug::kNoColdStart, "cold_start.txt"},       {Bug::kGoHomeAtOnce, "failback.txt"},
      {Bug::kClientsValuesGoHome, "failback.txt"}, {Bug::kSetWithoutTenure, "candidates.txt"},
      {Bug::kSetAnyVersion, "candidates.txt"},     {Bug::kMapKeepsItsDead, "map_replicas.txt"},
      {Bug::kIgnoreIncarnation, "recovery.txt"},   {Bug::kResumeOnMajority, "power_cut.txt"},
  };
  for (const auto& [bug, file] : plantings) {
    const std::string script = text_of(scripts_folder() / file);
    EXPECT_TRUE(passes(script)) << file << " fails with the guard too";
    planted_bug = bug;
    EXPECT_FALSE(passes(script)) << file << " misses bug " << static_cast<int>(bug);
    planted_bug = Bug::kNone;
  }
}

}  // namespace
}  // namespace tenure::pod::script
