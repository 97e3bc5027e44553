#include "replica/trouble.h"

#include <fmt/ranges.h>

namespace tenure::replica {
namespace {

std::string if_gone_for_good(const Servers& servers) {
  return fmt::format("If their disks are gone for good, say so with `tenure server lost-disk {}`",
                     fmt::join(servers, ","));
}

// It gives the command only once no better copy can turn up.
std::string explain_blank_disk(const Notice& notice) {
  const std::string cause = fmt::format(
      "shard {} waits, since a server that may have had its newest copy is blank. Servers {} have "
      "no copy. If a disk is only unmounted, mount that and restart its daemon.",
      notice.shard, fmt::join(notice.servers, ", "));
  if (!notice.silent.empty()) {
    return fmt::format(
        "{} Servers {} have not answered, and may have a newer copy than {}. Start those daemons. "
        "{}",
        cause, fmt::join(notice.silent, ", "),
        notice.newest ? fmt::format("server {}", *notice.newest) : "the others",
        if_gone_for_good(notice.silent));
  }
  const std::string left =
      notice.newest ? fmt::format("Server {} has the newest copy that is left.", *notice.newest)
                    : "No server has a copy.";
  const char* caveat =
      notice.has_set_gone_back
          ? " After a restore, first add again any server that was added since the backup."
          : "";
  return fmt::format(
      "{} {}{} If the disks are lost, `tenure server lost-disk {}` lets every shard that waits for "
      "them go on. For this shard alone, if the set still has version {}, `tenure shards {}={} "
      "--force --reset` {}",
      cause, left, caveat, fmt::join(notice.servers, ","), notice.version, notice.shard,
      notice.newest.value_or(notice.servers.front()),
      notice.newest ? "goes on from that copy, and gives up all else" : "begins it empty");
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
          "restarted and may be old. Start those daemons. If their disks are gone for good, say so "
          "with `tenure server lost-disk {2}`, or shrink the set to the others with `tenure shards "
          "{0}=OTHERS --force`",
          shard, servers, fmt::join(notice.servers, ","));
    case Trouble::kAwaitsServers:
      return fmt::format(
          "shard {} waits for the daemons of servers {}, since any server may have its newest "
          "copy. Start those daemons. {}",
          shard, servers, if_gone_for_good(notice.servers));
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
    case Trouble::kUnknownServer:
      return fmt::format(
          "shard {0} waits for server {1}, which may have its newest copy, and which the pod does "
          "not have. After a restore, add again the servers that were added since the backup, up "
          "to "
          "that one and in the same order, with `tenure server add`. Start their daemons on their "
          "old "
          "disks, or say that those are gone with `tenure server lost-disk`",
          shard, servers);
    case Trouble::kOtherWrites:
      return fmt::format(
          "this server's copy of shard {} may have acknowledged writes that the shard has gone on "
          "without, so it is neither filled nor erased. Stop this daemon, move that copy and its "
          "stamp "
          "away, and start it again",
          shard);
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
