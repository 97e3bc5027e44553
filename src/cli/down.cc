#include <thread>

#include "base/clock.h"
#include "cli/target.h"
#include "server/config/files.h"
#include "server/launch/local_pod.h"

namespace tenure::cli::down_command {
namespace {

struct Flags {
  std::string dir;
  bool destroy = false;
};

std::vector<pid_t> running_programs(server::LocalPod& pod) {
  std::vector<pid_t> pids;
  for (const server::LocalServer& server : pod.servers()) {
    for (const Half half : {Half::kProcess, Half::kMemory}) {
      if (const auto pid = pod.pid(server.id, half)) pids.push_back(*pid);
    }
  }
  return pids;
}

// The init of a container may be slow to reap its orphans, and until then `kill -0` and pgrep
// would tell a script that they still run.
void await_reaping(const std::vector<pid_t>& pids) {
  const auto give_up = clock_now() + 3s;
  for (const pid_t pid : pids) {
    const auto is_orphan = [pid] {
      const auto status = server::read_file(fmt::format("/proc/{}/status", pid));
      return status && status->find("\nPPid:\t1\n") != std::string::npos;
    };
    while (is_orphan() && clock_now() < give_up) {
      std::this_thread::sleep_for(10ms);
    }
  }
}

Exit down(const Flags& flags) {
  auto pod = server::LocalPod::open(flags.dir);
  if (!pod) return complain(Exit::kBadInput, pod.error());
  if (flags.destroy) {
    pod->destroy();
    fmt::print("Destroyed the pod in {}.\n", flags.dir);
    if (std::error_code ignored; std::filesystem::exists(flags.dir, ignored)) {
      fmt::print("Other files are left in that directory.\n");
    }
    return Exit::kOk;
  }
  const std::vector<pid_t> pids = running_programs(*pod);
  if (const auto stopped = pod->stop(); !stopped) return complain(Exit::kFailed, stopped.error());
  await_reaping(pids);
  fmt::print("Stopped. `tenure up --dir {}` resumes the pod.\n", flags.dir);
  return Exit::kOk;
}

Command::Run define(CLI::App& command) {
  auto flags = std::make_shared<Flags>();
  add_pod_folder(command, flags->dir, "The pod's directory")->required();
  command.add_flag("--destroy", flags->destroy, "Also delete its files, with all its history");
  return [flags] { return down(*flags); };
}

const Command kDown("down", Section::kLocalPod, "Stop every program of a local pod", define);

}  // namespace
}  // namespace tenure::cli::down_command
