#include "cli/local/interrupt.h"
#include "cli/target.h"
#include "lab/bench/pod/stand_in.h"
#include "server/daemon/heap.h"
#include "server/launch/local_pod.h"

namespace tenure::cli::serve_command {
namespace {

struct Flags {
  std::string dir;
  std::optional<uint32_t> server;
  std::string config;
  uint32_t ttl_ms = 100;
  bench::StandIn::Duties duties;
};

Exit serve(const Flags& flags) {
  const Interrupt interrupt;
  const bool is_local = flags.config.empty();
  if (is_local && !flags.server)
    return complain(Exit::kBadInput, "name a server and its pod's --dir, or give --config");
  const auto config = is_local ? server::LocalPod::config_of(flags.dir, ServerId(*flags.server))
                               : server::Config::load(flags.config);
  if (!config) return complain(Exit::kBadInput, config.error());
  const auto folder = is_local ? std::filesystem::path(flags.dir)
                               : std::filesystem::absolute(flags.config).parent_path();
  server::grow_heap_by_huge_pages(config->pod.options.shards);
  bench::StandIn daemon(*config, folder, flags.ttl_ms * 1ms, flags.duties);
  while (!interrupt.came()) {
    if (const Result<> stepped = daemon.step(); !stepped)
      return complain(Exit::kFailed, stepped.error());
  }
  return Exit::kOk;
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  CLI::Option* id = command.add_option("id", flags->server, "The server whose daemon it is");
  id->needs(add_pod_folder(command, flags->dir, "The local pod"));
  command
      .add_option("--config", flags->config, "In place of both: the server.toml of this machine")
      ->type_name("FILE")
      ->excludes(id);
  command.add_option("--ttl-ms", flags->ttl_ms, "The silence after which it loses its shards")
      ->type_name("N")
      ->capture_default_str();
  command.add_flag("--keep-sets", flags->duties.keeps_sets,
                   "Drop dead servers from its shards' sets, and bring the sets to their homes");
  command.add_flag(
      "--keep-notes", flags->duties.keeps_notes,
      "Write all that it is told into the pod's or the server's folder, for the bench");
  command.footer("It ends the run of any other daemon of that server. The bench starts these.");
  return [flags] { return serve(*flags); };
}

const Command kServe("serve", Section::kLab, "Stand in for a storage daemon that holds its tenures",
                     define);

}  // namespace
}  // namespace tenure::cli::serve_command
