#include <algorithm>

#include "cli/remote/output.h"
#include "cli/remote/text.h"
#include "cli/target.h"
#include "pod/calls.h"

namespace tenure::cli::read_command {
namespace {

struct Flags {
  std::string shards;
  uint64_t epoch = 0;
  bool early = false;
};

Exit run(const Flags& flags, Target target) {
  const auto shards = parse_ranges(flags.shards, pod::kMaxCallEntries);
  if (!shards) return complain(Exit::kBadInput, shards.error());
  v1::ReadRequest request;
  request.set_epoch(flags.epoch);
  request.set_early(flags.early);
  request.mutable_shards()->Add(shards->begin(), shards->end());

  const auto answers = target.client.read(std::move(request));
  if (!answers) return complain(answers.error());
  print_answers(*shards, *answers, target.json);
  if (std::ranges::count(answers->outcomes(), v1::OUTCOME_UNAVAILABLE) == 0) return Exit::kOk;
  return complain(Exit::kFailed, "some shards are unavailable; `tenure doctor` says why");
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("SHARDS", flags->shards, "Such as 7 or 0-9,20")->required();
  command.add_option("--epoch", flags->epoch, "Default: each shard's newest settled epoch");
  // WatchRequest in tenure.proto says why this is off, and when to give it.
  command.add_flag("--early", flags->early, "Also failovers whose epochs have not settled yet")
      ->excludes("--epoch");
  return on_pod(command, [flags](Target target) { return run(*flags, target); });
}

const Command kRead("read", Section::kClient, "Show the primary of some shards", define);

}  // namespace
}  // namespace tenure::cli::read_command
