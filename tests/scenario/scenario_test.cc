#include "lab/scenario/scenario.h"

#include <gmock/gmock.h>

namespace tenure::scenario {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::StartsWith;

Scenario parsed(std::string_view text, std::vector<std::string> overrides = {}) {
  const auto scenario = parse(text, "s.toml", overrides);
  EXPECT_TRUE(scenario) << scenario.error();
  return scenario.value_or(Scenario{});
}

std::string error_of(std::string_view text, std::vector<std::string> overrides = {}) {
  const auto scenario = parse(text, "s.toml", overrides);
  return scenario ? "no error" : scenario.error();
}

std::string fault_with(std::string_view keys) {
  return fmt::format("[[fault]]\nat_ms = 1\n{}", keys);
}

TEST(Scenario, EveryFileInTheRepositoryIsValid) {
  int files = 0;
  for (const auto& file : std::filesystem::directory_iterator(SCENARIOS_DIR)) {
    if (file.path().extension() != ".toml") continue;
    const auto scenario = read(file.path());
    ASSERT_TRUE(scenario) << scenario.error();
    EXPECT_EQ(scenario->name, file.path().stem());
    ++files;
  }
  EXPECT_GE(files, 9);
}

TEST(Scenario, AnEmptyFileGivesTheDefaults) {
  const Scenario scenario = parsed("");
  EXPECT_EQ(scenario.length, 30s);
  EXPECT_EQ(scenario.pod, server::PodOptions{});
  EXPECT_EQ(scenario.load_at(0s).moves_per_epoch, 2500);
}

TEST(Scenario, AnAccentedLetterIsAnErrorOnlyOutsideQuotes) {
  EXPECT_FALSE(parse("nam\u00e9 = 1", "accent.toml", {}));
  EXPECT_FALSE(parse("seed = \u00e9", "accent.toml", {}));
  EXPECT_EQ(parsed("name = \"caf\u00e9\"").name, "caf\u00e9");
}

TEST(Scenario, TheDefaultMovesFitASmallPod) {
  EXPECT_EQ(parsed("[pod]\nshards = 100").load_at(0s).moves_per_epoch, 100);
}

TEST(Scenario, APhaseBuildsOnTheOneBeforeItInTime) {
  const Scenario scenario = parsed(
      "[load]\nbatch = 7\n[[phase]]\nat_ms = 2000\nzipf = 0\n[[phase]]\nat_ms = 1000\nbatch = 9");
  EXPECT_EQ(scenario.load_at(-1s).batch, 7);
  EXPECT_EQ(scenario.load_at(999ms).batch, 7);
  EXPECT_EQ(scenario.load_at(1s).batch, 9);
  EXPECT_EQ(scenario.load_at(1s).zipf, 0.99);
  EXPECT_EQ(scenario.load_at(2s).batch, 9);
  EXPECT_EQ(scenario.load_at(2s).zipf, 0);
}

TEST(Scenario, ReadsAFault) {
  const Fault fault = parsed(fault_with("do = 'tear'\npick = 'memories:7:2'\nfor_ms = 500\n"
                                        "every_ms = 900\nuntil_ms = 4000\nback = 'old'"))
                          .faults.at(0);
  EXPECT_EQ(fault.harm, Harm::kTear);
  EXPECT_EQ(fault.what, What::kMemory);
  EXPECT_EQ(fault.pick.kind, Pick::Kind::kMemories);
  EXPECT_THAT(fault.pick.numbers, ElementsAre(7, 2));
  EXPECT_EQ(fault.lasts, 500ms);
  EXPECT_EQ(fault.every, 900ms);
  EXPECT_EQ(fault.until, 4s);
  EXPECT_EQ(fault.back, Back::kOld);
}

TEST(Scenario, AnErrorNamesTheFileTheLineAndTheKey) {
  const std::pair<std::string, const char*> cases[] = {
      {"secs = 3", "s.toml:1: secs: unknown key"},
      {"seconds = 0", "s.toml:1: seconds:"},
      {"pod = 3", "s.toml:1: pod:"},
      {"[fault]\nat_ms = 1", "s.toml:1: fault:"},
      {"\n[pod]\nserver = 3", "s.toml:3: pod.server: unknown key"},
      {"[pod]\nreplicas = 4", "s.toml:2: pod.replicas:"},
      {"[pod]\nservers = 4", "s.toml:2: pod.servers: 5 replicas need"},
      {"[pod]\nservers = 'many'", "s.toml:2: pod.servers:"},
      {"[pod]\nracks = 2\ncandidates = 3", "s.toml:3: pod.candidates:"},
      {"[pod]\ndurability = 'tape'", "s.toml:2: pod.durability:"},
      {"[fabric]\nmemory_us = -1", "s.toml:2: fabric.memory_us:"},
      {"[load]\nold_read_share = 1.5", "s.toml:2: load.old_read_share:"},
      {"[load]\nzipf = nan", "s.toml:2: load.zipf:"},
      {"[load]\nmoves_per_epoch = 250001", "s.toml:2: load.moves_per_epoch:"},
      {"[[phase]]\nbatch = 1", "s.toml:1: phase.at_ms: is missing"},
      {fault_with("do = 'melt'\npick = 'all'"), "s.toml:3: fault.do:"},
      {fault_with("do = 'kill'"), "s.toml:1: fault.pick: is missing"},
      {fault_with("do = 'kill'\npick = 'random:49'"), "s.toml:4: fault.pick:"},
      {fault_with("do = 'kill'\npick = 'ids:1,48'"), "s.toml:4: fault.pick:"},
      {fault_with("do = 'kill'\npick = 'racks:6'"), "s.toml:4: fault.pick:"},
      {fault_with("do = 'kill'\npick = 'memories:7'"), "s.toml:4: fault.pick:"},
      {fault_with("do = 'pause'\npick = 'all'\nback = 'old'"), "s.toml:5: fault.back:"},
      {fault_with("do = 'slow'\npick = 'all'\nby_ms = -5"), "s.toml:5: fault.by_ms:"},
      {fault_with("do = 'hold'\npick = 'all'\nwhat = 'memory'"), "s.toml:5: fault.what:"},
      {fault_with("do = 'kill'\npick = 'all'\nwhat = 'machine'"), "s.toml:5: fault.what:"},
      {"name = 'a'\nseed = = 2", "s.toml:2: "},
  };
  for (const auto& [text, error] : cases) EXPECT_THAT(error_of(text), StartsWith(error));
}

TEST(Scenario, OverridesReplaceWhatTheFileSays) {
  const Scenario scenario =
      parsed(fault_with("do = 'kill'\npick = 'all'"),
             {"seconds=2.5", "pod.servers=8", "pod.durability=disk", "fault.0.pick=ids:3,4"});
  EXPECT_EQ(scenario.length, 2500ms);
  EXPECT_EQ(scenario.pod.servers, 8);
  EXPECT_EQ(scenario.pod.durability, server::Durability::kDisk);
  EXPECT_THAT(scenario.faults.at(0).pick.numbers, ElementsAre(3, 4));
}

TEST(Scenario, OverridesAreCheckedLikeTheFile) {
  EXPECT_THAT(error_of("", {"pod.replicas=4"}), StartsWith("s.toml, as overridden: pod.replicas"));
  EXPECT_THAT(error_of("", {"pod.size=4"}), HasSubstr("pod.size: unknown key"));
  EXPECT_THAT(error_of("", {"servers"}), HasSubstr("KEY=VALUE"));
  EXPECT_THAT(error_of("fault = []", {"fault.0.pick=all"}), HasSubstr("count from 0"));
}

}  // namespace
}  // namespace tenure::scenario
