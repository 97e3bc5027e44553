#include "cli/command.h"
#include "server/launch/local_pod.h"

namespace tenure::cli {
namespace {

struct Flags {
  std::string dir;
  bool destroy = false;
};

Exit down(const Flags& flags) {
  auto pod = server::LocalPod::open(flags.dir);
  if (!pod) return complain(Exit::kBadInput, pod.error());
  if (flags.destroy) {
    pod->destroy();
    fmt::print("Destroyed the pod in {}.\n", flags.dir);
    return Exit::kOk;
  }
  if (const auto stopped = pod->stop(); !stopped) return complain(Exit::kFailed, stopped.error());
  fmt::print("Stopped. `tenure up --dir {}` resumes the pod.\n", flags.dir);
  return Exit::kOk;
}

Command::Run define(CLI::App& command) {
  auto flags = std::make_shared<Flags>();
  command.add_option("--dir", flags->dir, "The pod's directory")->required();
  command.add_flag("--destroy", flags->destroy, "Also delete the directory, with all its history");
  return [flags] { return down(*flags); };
}

const Command kDown("down", Section::kLocalPod, "Stop every program of a local pod", define);

}  // namespace
}  // namespace tenure::cli
