#include "cli/local/interrupt.h"
#include "cli/target.h"
#include "lab/bench/pod/stand_in.h"
#include "server/daemon/heap.h"

namespace tenure::cli::serve_command {
namespace {

struct Flags {
  std::string dir;
  uint32_t server = 0;
  uint32_t ttl_ms = 100;
  bench::StandIn::Duties duties;
};

Exit serve(const Flags& flags) {
  const Interrupt interrupt;
  const auto pod = server::LocalPod::open_without_servers(flags.dir);
  if (!pod) return complain(Exit::kBadInput, pod.error());
  const Result<std::string> address = pod->grpc_of(ServerId(flags.server));
  if (!address) return complain(Exit::kBadInput, address.error());
  server::grow_heap_by_huge_pages(pod->layout().shape().shards);
  bench::StandIn daemon(*pod, ServerId(flags.server), *address, flags.ttl_ms * 1ms, flags.duties);
  while (!interrupt.came()) {
    if (const Result<> stepped = daemon.step(); !stepped)
      return complain(Exit::kFailed, stepped.error());
  }
  return Exit::kOk;
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("id", flags->server, "The server whose daemon it is")->required();
  add_pod_folder(command, flags->dir, "The local pod")->required();
  command.add_option("--ttl-ms", flags->ttl_ms, "The silence after which it loses its shards")
      ->type_name("N")
      ->capture_default_str();
  command.add_flag("--keep-sets", flags->duties.keeps_sets,
                   "Drop dead servers from its shards' sets, and bring the sets to their homes");
  command.add_flag("--keep-notes", flags->duties.keeps_notes,
                   "Write all that it is told into the pod's folder, for the bench");
  command.footer("It ends the run of any other daemon of that server. The bench starts these.");
  return [flags] { return serve(*flags); };
}

const Command kServe("serve", Section::kLab, "Stand in for a storage daemon that holds its tenures",
                     define);

}  // namespace
}  // namespace tenure::cli::serve_command
