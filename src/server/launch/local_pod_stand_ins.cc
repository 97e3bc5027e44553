// The stand-ins for a local pod's storage daemons.

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "pod/calls.h"
#include "server/launch/daemons.h"
#include "server/launch/local_pod_state.h"

namespace tenure::server {
namespace {

// It holds their --ttl-ms, their command and its further flags, with spaces between.
constexpr char kStandInsFile[] = "stand-ins";

// Empty if the pod has no stand-ins. Before 0.4.0 the file named no command.
std::vector<std::string> stand_in_words(const Path& dir) {
  const Result<std::string> text = read_file(dir / kStandInsFile);
  if (!text) return {};
  std::vector<std::string> words = absl::StrSplit(*text, ' ');
  if (words.size() == 1) words.emplace_back("keepalive");
  return words;
}

}  // namespace

Result<> LocalPod::use_stand_ins(Duration ttl, std::string_view command) {
  if (!options().keepalive) return fail("stand-in daemons need a pod with keepalive");
  if (ttl == 0ns) ttl = std::clamp(tuning().timeout, pod::kLeastTtl, pod::kMostTtl);
  return write_file(dir() / kStandInsFile, fmt::format("{} {}", ttl / 1ms, command));
}

bool LocalPod::has_stand_ins() const { return read_file(dir() / kStandInsFile).has_value(); }

bool LocalPod::stand_ins_serve() const {
  const std::vector<std::string> words = stand_in_words(dir());
  return !words.empty() && words[1] == "serve";
}

std::map<ServerId, pid_t> LocalPod::find_stand_ins() const {
  std::map<ServerId, pid_t> found;
  const std::vector<std::string> own = stand_in_words(dir());
  if (own.empty()) return found;
  for_each_program([&](pid_t pid, const std::vector<std::string>& words) {
    ServerId server;
    if (words.size() > 4 && words[1] == own[1] && words[3] == "--dir" &&
        words[4] == dir().string() && absl::SimpleAtoi(words[2], &server.value) &&
        server.value < servers().size()) {
      found[server] = pid;
    }
  });
  return found;
}

Result<pid_t> LocalPod::start_stand_in(ServerId server) {
  const std::vector<std::string> own = stand_in_words(dir());
  if (own.empty()) return fail("this pod has no stand-in daemons");
  const Result<Path> program = program_path("tenure");
  if (!program) return tl::unexpected(program.error());
  std::vector<std::string> command{*program,   own[1], std::to_string(server.value), "--dir", dir(),
                                   "--ttl-ms", own[0]};
  command.insert(command.end(), own.begin() + 2, own.end());
  return state_->spawner.spawn(command, folder_of(dir(), server.value) / "daemon.log", nullptr)
      .map(&Running::pid);
}

Result<> LocalPod::start_stand_ins() {
  if (!has_stand_ins()) return {};
  const std::map<ServerId, pid_t> running = find_stand_ins();
  for (const LocalServer& server : servers()) {
    if (server.removed || running.contains(server.id)) continue;
    if (const auto started = start_stand_in(server.id); !started) {
      return tl::unexpected(started.error());
    }
  }
  return {};
}

}  // namespace tenure::server
