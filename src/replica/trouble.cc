#include "replica/trouble.h"

#include <fmt/ranges.h>

namespace tenure::replica {
namespace {

// It gives the command only once no better copy can turn up.
std::string explain_blank_disk(const Notice& notice) {
  const std::string cause = fmt::format(
      "shard {} waits, since a server that may have had its newest copy is blank. Servers {} have "
      "no copy. If a disk is only unmounted, mount that and restart its daemon.",
      notice.shard, fmt::join(notice.servers, ", "));
  if (!notice.silent.empty()) {
    return fmt::format(
        "{} Servers {} have not answered, and may have a newer copy than {}. Start those daemons, "
        "or remove a server that is gone for good with `tenure server remove`",
        cause, fmt::join(notice.silent, ", "),
        notice.newest ? fmt::format("server {}", *notice.newest) : "the others");
  }
  return fmt::format(
      "{} If the disks are lost, and the set still has version {}, `tenure shards {}={} --force "
      "--reset` {}",
      cause, notice.version, notice.shard, notice.newest.value_or(notice.servers.front()),
      notice.newest ? "goes on from the newest copy that is left, and gives up all else"
                    : "begins it empty, since no server has a copy");
}

}  // namespace

std::string explain(const Notice& notice) {
  const uint32_t shard = notice.shard;
  const std::string servers = fmt::format("{}", fmt::join(notice.servers, ", "));
  switch (notice.trouble) {
    case Trouble::kNone:
      return fmt::format("shard {} waits no longer", shard);
    case Trouble::kNoHomes:
      return fmt::format("shard {0} has no homes. Name them, as in `tenure shards {0}=3,7,11`",
                         shard);
    case Trouble::kAwaitsMembers:
      return fmt::format(
          "shard {0} waits for the daemons of servers {1}, since the other copies in its set have "
          "restarted and may be old. Start those daemons. If a server is gone for good, shrink the "
          "set to the others with `tenure shards {0}=OTHERS --force`",
          shard, servers);
    case Trouble::kAwaitsServers:
      return fmt::format(
          "shard {} waits for the daemons of servers {}, since any server may have its newest "
          "copy. Start those daemons. If a server is gone for good, remove it with `tenure server "
          "remove`",
          shard, servers);
    case Trouble::kBlankDisk:
      return explain_blank_disk(notice);
    case Trouble::kEarlierShard:
      return fmt::format(
          "servers {0} have copies of another shard that has had the number {1}. A recovery or a "
          "restore may have lost its creation, so nothing overwrites them. If shard {1} had been "
          "deleted and has come back, delete it again, and create the lost one with `tenure shard "
          "create {1} --homes ... --lost-through ...`. Stop those daemons next, and either delete "
          "the copies, or keep them by setting the token of their stamps to the shard's `born`",
          servers, shard);
    case Trouble::kTooFewCopies:
      return fmt::format(
          "shard {0} takes no writes, since it has fewer than `min_copies` copies in sync. Start "
          "the daemons of servers {1}, or give it other homes with `tenure shards {0}=...`",
          shard, servers);
    case Trouble::kLoneWrite:
      return fmt::format(
          "shard {0} takes no writes and no reads, since it has fewer than `min_copies` copies in "
          "sync, and no other may have its last write. Start the daemons of servers {1}, or give "
          "it "
          "other homes with `tenure shards {0}=...`",
          shard, servers);
    case Trouble::kChangeRefused:
      return fmt::format(
          "the pod refuses to make servers {} the set of shard {}. If one of them has been "
          "removed, take it out of the shard's homes. Otherwise a value that was decided at once "
          "names another server, and the change goes through after that epoch",
          servers, shard);
  }
  return {};
}

}  // namespace tenure::replica
