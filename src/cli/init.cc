#include "cli/command.h"
#include "pod/cells.h"
#include "server/launch/format.h"

namespace tenure::cli::init_command {
namespace {

struct Flags {
  std::string plan;
  std::string out;
};

// What the pod's `rollbacks` costs after a power cut, or what it risks.
std::string advice_on_rollbacks(const server::PodOptions& options) {
  const uint32_t rollbacks = server::rollbacks_of(options);
  if (rollbacks < server::most_rollbacks(options)) {
    return fmt::format(
        "rollbacks = {}: after a power cut, a group can decide an instance twice if {} of its\n"
        "disks come back as old copies, such as snapshots. Leave the key out to allow for {}.\n",
        rollbacks, rollbacks + 1, server::most_rollbacks(options));
  }
  return fmt::format(
      "rollbacks = {}: after a power cut of its cell, a group resumes by itself only with all {} "
      "of\n"
      "its disks. If a machine stays dead, it waits for `tenure vouch`. Lower `rollbacks` in "
      "every\n"
      "pod.toml only if disks are never put back from snapshots or copies: each step down lets a\n"
      "group go on without one more machine.\n",
      rollbacks, options.replicas);
}

// Three or more zones would have been refused, had one of them a majority.
std::string advice_on_zones(const server::PodFile& pod) {
  if (pod.options.zones == 1) return "";
  if (pod.options.zones > 2) {
    return fmt::format("It goes on through the loss of any one of its {} zones.\n\n",
                       pod.options.zones);
  }
  std::vector<ZoneId> zones;
  for (const auto& server : pod.servers) zones.push_back(server.label.zone);
  return fmt::format(
      "With two zones, every group has a majority in one, and stops if that is lost.\n"
      "To go on without either, add {} in the plan, and format it again.\n\n",
      pod::servers_to_add(zones, pod.options.replicas));
}

Exit init(const Flags& flags) {
  const auto pod = server::PodFile::read_plan(flags.plan).and_then([&](server::PodFile plan) {
    return server::init_pod(std::move(plan), flags.out);
  });
  if (!pod) return complain(Exit::kBadInput, pod.error());
  fmt::print(
      "Formatted pod {0}: {1} servers in {2} racks, {3} shards.\n\n"
      "{8}\n"
      "Move each of {4}/server-0 to server-{5} to its machine, keeping the files' modes,\n"
      "and start both daemons there, in any order:\n\n"
      "  tenure-memory --config server-N/server.toml\n"
      "  tenure-server --config server-N/server.toml\n\n"
      "Then let them begin, with the command below. Clients need {4}/pod.json{6}.\n"
      "Keep {4}/admin.token{7} for operators alone.\n\n"
      "  tenure begin --dir {4}\n",
      server::to_text(pod->id), pod->options.servers, pod->options.racks, pod->options.shards,
      flags.out, pod->options.servers - 1, pod->options.tls ? " and ca.pem" : "",
      pod->options.tls ? " and ca.key" : "",
      advice_on_zones(*pod) + advice_on_rollbacks(pod->options));
  return Exit::kOk;
}

Command::Run define(CLI::App& command) {
  auto flags = std::make_shared<Flags>();
  command.add_option("plan", flags->plan, "A TOML file that lists the servers")->required();
  command.add_option("--out,--dir", flags->out, "An empty or absent directory")->required();
  command.footer(
      "The smallest plan:\n\n"
      "  servers = [\n"
      "    { address = \"10.0.0.1\", rack = 0 },\n"
      "    { address = \"10.0.1.1\", rack = 1 },\n"
      "    { address = \"10.0.2.1\", rack = 2 },\n"
      "  ]\n"
      "  [pod]\n"
      "  replicas = 3\n\n"
      "A server may also have a `zone`, such as the number of its power feed, and a `weight`.\n");
  return [flags] { return init(*flags); };
}

const Command kInit("init", Section::kOperator,
                    "Make each server's configuration, secrets and memory for real machines",
                    define);

}  // namespace
}  // namespace tenure::cli::init_command
