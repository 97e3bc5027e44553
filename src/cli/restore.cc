#include "server/backup/restore.h"

#include <absl/time/time.h>

#include "base/clock.h"
#include "cli/command.h"
#include "cli/remote/unstarted_restore.h"
#include "server/launch/local_pod.h"

namespace tenure::cli::restore_command {
namespace {

using backup::Contents;
using backup::Restoration;

struct Flags {
  std::string file;
  std::string dir;
  std::string out;
  std::vector<std::string> addresses;
  bool allow_plaintext = false;
  std::optional<uint64_t> after_epoch;
  WallTime given_at = wall_now();  // Another restore may run while this one reads and writes.
};

std::vector<ServerId> present_servers(const pod::PodMap& map) {
  std::vector<ServerId> ids;
  for (ServerId id; id.value < map.servers.size(); ++id) {
    if (map.standing_of(id) != pod::Standing::kRemoved) ids.push_back(id);
  }
  return ids;
}

void describe(const Contents& contents) {
  Epoch settled(UINT64_MAX);
  uint64_t lost_bytes = 0;
  uint64_t shards = 0;
  for (const Contents::Group& group : contents.groups) {
    settled = std::min(settled, group.table.settled());
    lost_bytes += group.lost_bytes;
    shards += group.table.shard_count();
  }
  const absl::Time taken_at = absl::FromUnixSeconds(contents.taken_at.time_since_epoch() / 1s);
  fmt::print(
      "{} is a sound backup of pod {}, taken {}:\n"
      "{} servers, {} shards, and every group's history through epoch {}.\n",
      contents.path.string(), server::to_text(contents.pod.id),
      absl::FormatTime("%F %T UTC", taken_at, absl::UTCTimeZone()),
      present_servers(contents.map).size(), shards, settled);
  if (lost_bytes > 0) fmt::print("The pod had lost {} bytes of that history.\n", lost_bytes);
}

Result<std::map<ServerId, server::Address>> new_addresses(const Flags& flags,
                                                          const pod::PodMap& map) {
  const std::vector<ServerId> ids = present_servers(map);
  if (!flags.addresses.empty() && flags.addresses.size() != ids.size()) {
    return fail("the pod has {} servers, so give as many addresses, not {}", ids.size(),
                flags.addresses.size());
  }
  std::map<ServerId, server::Address> addresses;
  for (const std::string& text : flags.addresses) {
    const auto address = server::Address::parse_new(text);
    if (!address) return fail("the address {}", address.error());
    for (const auto& [other, taken] : addresses) {
      if (auto fits = address->check_beside(taken); !fits) return tl::unexpected(fits.error());
      if (taken.overlaps(*address)) return fail("{} overlaps the ports of server {}", text, other);
    }
    addresses[ids[addresses.size()]] = *address;
  }
  return addresses;
}

Result<pod::Layout> format(const Flags& flags, Restoration& restoration) {
  if (flags.out.empty()) {
    return server::LocalPod::restore(flags.dir, restoration.plan, restoration.past)
        .map([](const server::LocalPod& pod) { return pod.layout(); });
  }
  restoration.plan.allow_plaintext = flags.allow_plaintext;
  return server::init_pod(restoration.plan, flags.out, &restoration.past)
      .and_then([](const server::PodFile& pod) { return pod::Layout::make(pod.shape()); })
      .and_then([&](const pod::Layout& first) { return first.with(restoration.past.map); });
}

Result<> ask_for_epoch(const Contents& contents) {
  return fail(
      "nothing was restored: a backup cannot show what came after it. Add --after-epoch EPOCH, the "
      "highest that this pod, or any that was restored from it, has decided:\n"
      "- If such a pod still runs, `tenure status` shows its epoch.\n"
      "- If all are gone, take the highest epoch or token that any storage server or client has.\n"
      "- If that is gone too, take the epoch at which the last restore went on, and add {} for "
      "each day since. A restore counts once it has been told to begin, even if it has decided "
      "nothing.\n"
      "- If storage has never followed a restore of this pod, and the pod's clocks were never "
      "ahead, give 0. The time since the backup is then counted by this machine's clock.\n"
      "When in doubt, go higher. That costs only epoch numbers, and too low an epoch can have one "
      "decided twice",
      24h / (contents.pod.options.epoch_ms * 1ms) + 1);
}

Result<> restore(const Flags& flags, const Contents& contents) {
  if (!flags.after_epoch) return ask_for_epoch(contents);
  const auto addresses = new_addresses(flags, contents.map);
  if (!addresses) return tl::unexpected(addresses.error());
  auto restoration = backup::prepare_restore(contents, Epoch(*flags.after_epoch));
  if (!restoration) return tl::unexpected(restoration.error());
  for (const auto& [id, address] : *addresses)
    restoration->plan.servers[id.value].address = address;

  const auto note = [&](const pod::Layout& layout) {
    const PodId id = layout.shape().pod;
    const server::PodFile& plan = restoration->plan;
    UnstartedRestore unstarted{.pod = id,
                               .first_pod = plan.lineage->pod,
                               .genesis = plan.genesis,
                               .epoch = plan.options.epoch_ms * 1ms,
                               .lost_through = restoration->lost_through,
                               .word_given_at = flags.given_at};
    for (GroupId group; group.value < layout.groups(); ++group) {
      unstarted.members.push_back(layout.first_memories(group));
    }
    return unstarted.write(flags.out.empty() ? flags.dir : flags.out).map([&] { return id; });
  };
  return format(flags, *restoration).and_then(note).map([&](PodId id) {
    fmt::print(
        "\nRestored it as pod {}, which goes on at epoch {}. Note that for the next restore.\n"
        "The epochs between the backup and that one are unavailable for ever.\n"
        "Candidates are as old as the backup, and so in doubt. Unless the pod has `sets = false`,\n"
        "no shard gets a primary by itself. If storage never calls SetCandidates, end that wait\n"
        "with `tenure resume` once the pod runs. Otherwise let the data path compare its copies,\n"
        "or name the good ones with `tenure shards SHARD=SERVERS --force`, and then run\n"
        "`tenure resume SHARD --force`.\n"
        "Do so too for the shards of any server that was replaced after the backup.\n"
        "If servers were added after it, add them again in the same order before storage starts,\n"
        "since their disks may have the newest copies.\n"
        "A minute after this command began, its start needs --after-epoch again.\n"
        "Stop the original if it still runs, and give clients the new pod.json.\n\n",
        server::to_text(id), restoration->lost_through + 1);
    if (flags.out.empty()) return fmt::print("  tenure up --dir {}\n", flags.dir);
    fmt::print(
        "Move each {0}/server-N to its machine and start both daemons, as after `tenure init`.\n"
        "Then let them begin:\n\n"
        "  tenure begin --dir {0}\n\n",
        flags.out);
    if (!contents.has_archives) return;
    fmt::print(
        "Old history is in each folder's archive/, since the original had archives. Before the\n"
        "start, move what that holds to the machine's archive, and name that as archive_dir in\n"
        "server.toml. Keep the holes in memory/ as you copy it, as with `rsync -aS`.\n");
  });
}

Exit run(const Flags& flags) {
  const auto contents = Contents::read(flags.file);
  if (!contents) return complain(Exit::kBadInput, contents.error());
  describe(*contents);
  if (flags.dir.empty() && flags.out.empty()) {
    fmt::print("Nothing was restored: that takes --dir or --out.\n");
    return Exit::kOk;
  }
  const Result<> restored = restore(flags, *contents);
  return restored ? Exit::kOk : complain(Exit::kBadInput, restored.error());
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("FILE", flags->file, "From `tenure backup`. Alone, it is only checked")
      ->required();
  CLI::Option* out = command.add_option(
      "--out", flags->out, "Write a folder for each real machine here, as `tenure init` does");
  CLI::Option* dir =
      command.add_option("--dir", flags->dir, "Make a pod on this machine, here")->excludes(out);
  for (CLI::Option* option : {out, dir}) {
    option->check([](const std::string& name) { return name.empty() ? "the name is empty" : ""; });
  }
  command
      .add_option("--addresses", flags->addresses,
                  "Of the new machines, by server id, with commas. Default: the original's")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->needs(out);
  // ServerFile::allow_plaintext says why this is off, and when to give it.
  command
      .add_flag("--allow-plaintext", flags->allow_plaintext,
                "Let a pod without TLS listen beyond loopback")
      ->needs(out);
  command.add_option(
      "--after-epoch", flags->after_epoch,
      "Needed to restore: the highest epoch that the pod, or any restore of it, has decided");
  command.footer(
      "The restored pod has a new id and new secrets, and numbers its epochs over a year ahead of\n"
      "both the original's and --after-epoch. So it never decides one again, even if the original\n"
      "is still running, and storage that fences by epoch prefers its primaries. Without\n"
      "--after-epoch, the command says how to find that epoch.");
  return [flags] { return run(*flags); };
}

const Command kRestore("restore", Section::kOperator, "Check a backup, or make a pod from it",
                       define);

}  // namespace
}  // namespace tenure::cli::restore_command
