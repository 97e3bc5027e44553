// `tenure`. Its commands `bench` and `sim` are carried out by `tenure-lab`, so that a server need
// not carry the bench, the simulator and the driver for etcd.

#include <fmt/core.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>

#include "cli/command.h"
#include "cli/command_line.h"

namespace tenure::cli::lab_commands {
namespace {

// The words are the lab's to parse. They are declared here only for --help and the manual.
Command::Run define(CLI::App& command) {
  command.footer("It needs the package tenure-lab, and tenure-lab(1) has its flags.");
  return [] { return Exit::kBadInput; };
}

const Command kBench("bench", Section::kLab, "Run a scenario, check every answer, and report",
                     define);
const Command kSim("sim", Section::kLab, "Run the protocol under simulated faults, seed by seed",
                   define);

bool has(std::string_view name) { return name == kBench.name || name == kSim.name; }

// Returns only if the lab cannot be started. It is looked for beside this program and not on the
// PATH, since a lab of another release would start other daemons.
Exit become_the_lab(char** argv) {
  std::error_code ignored;
  std::string lab =
      std::filesystem::read_symlink("/proc/self/exe", ignored).replace_filename("tenure-lab");
  argv[0] = lab.data();
  ::execv(lab.c_str(), argv);
  return complain(Exit::kBadInput,
                  fmt::format("`tenure {}` needs {}: {}. Install the package tenure-lab, or run "
                              "`make build` in the source",
                              argv[1], lab, std::strerror(errno)));
}

}  // namespace
}  // namespace tenure::cli::lab_commands

int main(int argc, char** argv) {
  using namespace tenure::cli;
  if (argc > 1 && lab_commands::has(argv[1]))
    return static_cast<int>(lab_commands::become_the_lab(argv));
  return run_command_line(
      {"tenure", "Tenure agrees on one primary for every shard in every epoch."}, argc, argv);
}
