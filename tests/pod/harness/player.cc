#include "pod/harness/player.h"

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
  tuning.patience = command.duration("patience", tuning.patience);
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

}  // namespace

std::filesystem::path scripts_folder() { return SCRIPTS_DIR; }

std::string text_of(const std::filesystem::path& file) {
  std::ifstream in(file);
  if (!in) throw std::runtime_error("cannot read " + file.string());
  return {std::istreambuf_iterator<char>(in), {}};
}

std::string played(const std::string& script) {
  const ThrowOnFailedCheck throwing;
  Player player;
  std::string text;
  std::istringstream lines(script);
  for (std::string line; std::getline(lines, line);) {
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

}  // namespace tenure::pod::script
