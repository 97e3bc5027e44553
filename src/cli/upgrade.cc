#include <set>

#include "cli/changing.h"
#include "cli/remote/text.h"

namespace tenure::cli::upgrade_command {
namespace {

// The pod judges only its processes. A memory host has no format, but should have tried the release
// while there is a way back.
Result<> check_memory_hosts(const Changing::Status& status) {
  std::set<std::string> releases{status.version()};
  for (const auto& server : status.servers()) releases.insert(server.process_version());
  releases.erase("");
  std::vector<uint32_t> behind;
  for (const auto& server : status.servers()) {
    if (server.standing() == v1::STANDING_REMOVED) continue;
    if (server.memory_up() && releases.contains(server.memory_version())) continue;
    behind.push_back(server.id());
  }
  if (behind.empty()) return {};
  return fail(
      "refused, and nothing has changed: the memory host is down, or runs another release than the "
      "processes, on {}. Upgrade and start both daemons there, or remove or replace the server",
      name_all("server", behind));
}

Result<std::string> finish(Changing& changing) {
  v1::ChangeRequest request;
  request.set_finish_upgrade(true);
  return changing.status()
      .and_then(check_memory_hosts)
      .and_then([&] { return changing.decide(request); })
      .and_then(
          [&](const v1::ChangeResponse& done) { return changing.await_rest(done.map_version()); })
      .map([](const Changing::Status& status) {
        return fmt::format("The pod writes records of format {}.", status.record_format());
      });
}

Command::Run define(CLI::App& command) {
  command.footer(
      "Run it once every server has the new release, and you will not go back. Until then the pod\n"
      "writes only what the old release can read. See docs/upgrades.md. It needs an admin token.");
  return Changing::define(command, finish);
}

const Command kUpgrade("upgrade", Section::kOperator, "Finish a rolling upgrade", define);

}  // namespace
}  // namespace tenure::cli::upgrade_command
