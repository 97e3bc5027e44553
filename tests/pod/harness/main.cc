// Runs each file of tests/pod/scripts as a test: the file must be what its commands make of it.
// With
// --rewrite, it is made so.

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/check.h"
#include "pod/harness/scripted_pod.h"

namespace tenure::pod::script {
namespace {

constexpr std::string_view kPrompt = "> ";
constexpr std::string_view kIndent = "    ";

// Each server has a rack of its own, so the cells are runs of ids, and shard n starts on server n.
std::unique_ptr<ScriptedPod> make_pod(Command& command) {
  Shape shape{.pod = PodId(1), .genesis = WallTime(1000h)};
  const uint32_t servers = command.number("servers", 5);
  for (uint32_t id = 0; id < servers; ++id) shape.racks.emplace_back(id);
  shape.shards = command.number("shards", servers);
  shape.replicas = command.number("replicas", shape.replicas);
  shape.candidates = command.number("candidates", 0);

  Tuning tuning{.heartbeat = 10ms, .timeout = 60ms};
  tuning.keepalive = command.flag("keepalive");
  tuning.fails_over_early = !command.flag("only_in_seals");
  if (command.flag("fanout_caches")) tuning.most_cells_without_fanout_cache = 0;
  tuning.replace_after = command.duration("replace_after", tuning.replace_after);
  tuning.failback_after = command.duration("failback_after", tuning.failback_after);
  tuning.cold_start = command.duration("cold_start", tuning.cold_start);
  tuning.checkpoint_bytes = command.number("checkpoint_bytes", tuning.checkpoint_bytes);
  const Reporter::Shown shown{command.flag("show_mail"), command.flag("show_places")};
  return std::make_unique<ScriptedPod>(shape, tuning, shown);
}

class Player {
 public:
  Player() {
    commands_.merge(client_commands());
    commands_.merge(operator_commands());
  }

  std::vector<std::string> play(Command command) {
    const std::string name = command.word();
    if (name == "pod") {
      pod_ = make_pod(command);
    } else if (pod_ && commands_.contains(name)) {
      commands_.at(name)(*pod_, command);
    } else {
      throw std::invalid_argument(pod_ ? "there is no such command" : "make a pod first");
    }
    command.expect_end();
    for (const auto& summarise : pod_->summaries) summarise();
    return pod_->transcript().take();
  }

 private:
  Commands commands_ = fault_commands();
  std::unique_ptr<ScriptedPod> pod_;
};

// The same text, with a new transcript under each command.
std::string played(std::istream& script) {
  const ThrowOnFailedCheck throwing;
  Player player;
  std::string text;
  for (std::string line; std::getline(script, line);) {
    if (line.starts_with(kIndent)) continue;
    text += line + "\n";
    if (!line.starts_with(kPrompt)) continue;
    try {
      for (const std::string& said : player.play(Command(line.substr(kPrompt.size())))) {
        text += fmt::format("{}{}\n", kIndent, said);
      }
    } catch (const std::exception& error) {
      throw std::runtime_error(fmt::format("{}: {}", line, error.what()));
    }
  }
  return text;
}

class ScriptTest : public testing::Test {
 public:
  ScriptTest(std::filesystem::path file, bool rewrite)
      : file_(std::move(file)), rewrite_(rewrite) {}

  void TestBody() override {
    std::stringstream expected;
    expected << std::ifstream(file_).rdbuf();
    const std::string actual = played(expected);
    if (rewrite_) {
      std::ofstream(file_) << actual;
    } else if (actual != expected.str()) {
      ADD_FAILURE_AT(file_.c_str(), 1)
          << testing::internal::edit_distance::CreateUnifiedDiff(
                 absl::StrSplit(expected.str(), '\n'), absl::StrSplit(actual, '\n'), 4)
          << "If that is right, run pod_scripts --rewrite.";
    }
  }

 private:
  std::filesystem::path file_;
  bool rewrite_;
};

}  // namespace
}  // namespace tenure::pod::script

int main(int argc, char** argv) {
  testing::InitGoogleTest(&argc, argv);
  const bool rewrite = argc > 1 && argv[1] == std::string_view("--rewrite");
  const std::filesystem::directory_iterator folder(SCRIPTS_DIR);
  for (const auto& file : std::set<std::filesystem::path>(begin(folder), end(folder))) {
    if (file.extension() != ".txt") continue;
    testing::RegisterTest(
        "Script", file.stem().c_str(), nullptr, nullptr, file.c_str(), 1,
        [=]() -> testing::Test* { return new tenure::pod::script::ScriptTest(file, rewrite); });
  }
  return RUN_ALL_TESTS();
}
