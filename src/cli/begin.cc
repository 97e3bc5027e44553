#include "cli/remote/beginning.h"
#include "cli/remote/output.h"
#include "cli/remote/text.h"
#include "cli/remote/unstarted_restore.h"
#include "cli/target.h"

namespace tenure::cli::begin_command {
namespace {

struct Flags {
  std::optional<uint64_t> after_epoch;
  bool is_only_copy = false;
};

void print_for_person(const Beginning& beginning, const std::string& dir) {
  if (beginning.was_old_copy) {
    fmt::print("{} is a copy from before the pod began, so it lets no server begin.\n", dir);
  }
  if (!beginning.begun_now.empty()) {
    fmt::print("Begun now: {}.\n", name_all("server", beginning.begun_now));
  }
  if (!beginning.outstanding.empty()) {
    fmt::print(
        "Not begun: {} ({}). Groups with a majority of their memories decide meanwhile. Start\n"
        "both daemons there, and run this again.\n",
        name_all("server", beginning.outstanding), beginning.why_outstanding);
  }
  if (!beginning.second_copies.empty()) {
    const Finding finding = describe_second_copies(beginning.second_copies);
    fmt::print("{}.\n{}\n", finding.what, finding.remedy);
  }
  if (beginning.outstanding.empty() && beginning.second_copies.empty()) {
    fmt::print("No server waits to begin.\n");
  }
}

Exit run(const Flags& flags, Target target) {
  if (target.dir.empty()) {
    return complain(Exit::kBadInput,
                    "give the folder that `tenure init` or `restore` wrote, as --dir");
  }
  if (flags.is_only_copy) {
    const Result<> taken = take_as_original(folder_of(target.dir));
    if (!taken) return complain(Exit::kFailed, taken.error());
  }
  const client::Options& options = target.client.options();
  const Result<Beginning> beginning = begin_servers(
      folder_of(target.dir), options, options.call_timeout, /*asks_all=*/true, flags.after_epoch);
  if (!beginning) return complain(Exit::kFailed, beginning.error());
  if (target.json) {
    print_json({{"begun_now", beginning->begun_now},
                {"outstanding", beginning->outstanding},
                {"second_copies", beginning->second_copies},
                {"folder_was_old_copy", beginning->was_old_copy}});
  } else {
    print_for_person(*beginning, target.dir);
  }
  return beginning->outstanding.empty() && beginning->second_copies.empty() ? Exit::kOk
                                                                            : Exit::kFailed;
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("--after-epoch", flags->after_epoch, kHelpOnLateStart);
  // Off, since two folders that may both let servers begin can have an epoch decided twice. Give it
  // after the folder has been moved to another disk or machine (journal/copied-folders.md).
  command.add_flag("--only-copy", flags->is_only_copy,
                   "No other copy of this folder has the file `unbegun`, or has used it");
  command.footer(
      "Each server begins once, so this is safe to repeat. Any other command with that --dir\n"
      "also lets the servers begin that wait. Exits 1 if a server has yet to begin, or was\n"
      "started from a second copy of its folder.");
  return on_pod_as_it_is(command, [flags](Target target) { return run(*flags, target); });
}

const Command kBegin("begin", Section::kOperator,
                     "Let the servers of a new or restored pod begin, once", define);

}  // namespace
}  // namespace tenure::cli::begin_command
