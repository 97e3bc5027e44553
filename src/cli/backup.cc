#include <thread>

#include "base/clock.h"
#include "cli/local/interrupt.h"
#include "cli/remote/output.h"
#include "cli/target.h"
#include "server/backup/file.h"
#include "server/config/pod_file.h"
#include "server/config/release.h"

namespace tenure::cli::backup_command {
namespace {

using consensus::Position;

constexpr Duration kRetryEvery = 100ms;
// A leader that only reads may be about to hear a memory, or to give way to one that writes.
constexpr int kTriesAtTheEnd = 10;
// Ctrl-C and --wait are looked at between calls.
constexpr Duration kCallPatience = 5s;

struct Flags {
  std::string file;
  std::string since;
  double wait_s = 30;
  uint64_t accept_lost = 0;
};

class Backup {
 public:
  Backup(client::Client& client, backup::Writer& writer, const Flags& flags,
         const Interrupt& interrupt)
      : client_(client), writer_(writer), flags_(flags), interrupt_(interrupt) {}

  // All that the base lacks: its gaps, which the pod may have filled since, and the rest of the
  // log.
  Result<> copy_log(GroupId group) {
    log_ = {group};
    Position from;
    for (const backup::Run& run : writer_.inventory().logs.runs_of(group)) {
      TENURE_DISK_TRY(check_against_log(run));
      while (from < run.from) TENURE_DISK_TRY(copy_piece(from, run.from));
      from = run.to;
    }
    const uint64_t lost_with_base = lost_bytes;
    for (int tries = 0; !log_.end || from < *log_.end;) {
      const Position before = from;
      TENURE_DISK_TRY(copy_piece(from, Position(UINT64_MAX)));
      if (from != before || (log_.end && from >= *log_.end)) continue;
      if (log_.end) return recovered_meanwhile();
      if (++tries == kTriesAtTheEnd) break;
      std::this_thread::sleep_for(kRetryEvery);
    }
    if (writer_.inventory().logs.runs_of(group).empty()) {
      return fail("group {} has no history that can be read; see `tenure doctor`", group);
    }
    unsure_groups += !log_.end;
    has_lost_since_base_ |= !flags_.since.empty() && lost_bytes > lost_with_base;
    return {};
  }

  // After the logs, so that it has every shard that they have.
  Result<> copy_map(const std::string& pod_id) {
    const auto give_up = clock_now() + flags_.wait_s * 1s;
    for (;; std::this_thread::sleep_for(kRetryEvery)) {
      if (interrupt_.came()) return fail("interrupted");
      const Result<backup::Closing> closing = read_map(pod_id);
      if (!closing) return tl::unexpected(closing.error());
      if (!map_may_be_old || clock_now() >= give_up) return writer_.append(*closing);
    }
  }

  // Why it is not whole, each with the next step.
  std::vector<std::string> flaws() const {
    std::vector<std::string> flaws;
    // The base may hold what an older figure was given for, and that must excuse no later loss.
    if (may_be_elsewhere_ && lost_bytes != flags_.accept_lost) {
      flaws.push_back(
          fmt::format("It lacks {} bytes of history, of which a memory that does not answer may "
                      "have some. Keep "
                      "the older backups, bring back the memories that are down, and run it again.",
                      lost_bytes));
    } else if (has_lost_since_base_ ? lost_bytes != flags_.accept_lost
                                    : lost_bytes > flags_.accept_lost) {
      flaws.push_back(fmt::format(
          "The pod lacks {0} bytes of its history. Keep the older backups, and see `tenure "
          "doctor`. If that history is gone for good, add --accept-lost {0} from now on.",
          lost_bytes));
    }
    if (unsure_groups > 0) {
      flaws.push_back(fmt::format(
          "The disks of {} groups are full, and it may lack the last record of each. Make room, or "
          "bring back the memories that are down, and run it again.",
          unsure_groups));
    }
    if (map_may_be_old) {
      flaws.emplace_back(
          "The pod map's log does not answer, so it has the map of one server, which may be old. "
          "See `tenure doctor`, and run it again.");
    }
    return flaws;
  }

  uint64_t lost_bytes = 0;
  uint32_t unsure_groups = 0;
  bool map_may_be_old = false;

 private:
  // What the pieces of the log that is being copied have shown.
  struct Log {
    GroupId group;
    std::optional<std::vector<consensus::Fork>> forks;
    std::optional<Position> end;  // The first that a leader was sure of.
  };

  // A recovery may have taken back the end of what was saved. And on full disks, release 0.2.0
  // saved a checkpoint that could still lose.
  Result<> check_against_log(const backup::Run& run) {
    const auto piece = next_piece(run.last);
    if (!piece) return tl::unexpected(piece.error());
    if (!run.lies_on(piece->forks)) {
      return fail("group {} has been recovered since {}; take a full backup", log_.group,
                  flags_.since);
    }
    const bool differs = piece->entries.empty()
                             ? log_.end && piece->end < run.to
                             : consensus::checksum_in(piece->entries) != run.last_checksum;
    if (!differs) return {};
    return fail("{} has a record of group {} that the pod does not; take a full backup",
                flags_.since, log_.group);
  }

  // Moves `from` on, as far as `limit`, unless the log ends there.
  Result<> copy_piece(Position& from, Position limit) {
    auto piece = next_piece(from);
    if (!piece) return tl::unexpected(piece.error());
    if (piece->next <= from) return limit == Position(UINT64_MAX) ? Result<>() : ends_too_soon();
    const Position position = std::exchange(from, std::min(piece->next, limit));
    if (piece->entries.empty()) {
      lost_bytes += from - position;
      may_be_elsewhere_ |= piece->may_be_elsewhere;
      return {};
    }
    piece->entries.resize(from - position);
    return writer_.append(
        backup::Stretch{log_.group, position, std::move(piece->forks), std::move(piece->entries)});
  }

  Result<pod::LogPiece> next_piece(Position from) {
    auto piece = read_piece(log_.group, from);
    if (!piece) return piece;
    if (!log_.forks) log_.forks = piece->forks;
    if (piece->forks != log_.forks) return recovered_meanwhile();
    if (!log_.end && !piece->may_end_early) log_.end = piece->end;
    return piece;
  }

  tl::unexpected<std::string> recovered_meanwhile() const {
    return fail("group {} was recovered during the backup; run it again", log_.group);
  }

  Result<> ends_too_soon() const {
    return fail("group {} has less than {}; take a full backup", log_.group, flags_.since);
  }

  Result<backup::Closing> read_map(const std::string& pod_id) {
    v1::ChangeRequest no_change;
    no_change.mutable_shards();
    const auto newest = client_.change(no_change);
    const auto pod = client_.describe();
    if (!pod) return fail("{}", explain(pod.error()));
    if (pod->pod_id() != pod_id) return fail("another pod has begun to answer; run it again");
    const bool is_newest = newest && newest->verdict() == v1::ChangeResponse::DECIDED;
    auto map = decode<pod::PodMap>(is_newest ? newest->map() : pod->map());
    if (!map) return fail("the pod's map is unreadable; use the release that the pod runs");
    const auto status = client_.status();
    if (!status) return fail("{}", explain(status.error()));
    if (status->record_format() != server::this_release().format)
      return fail("the pod was upgraded meanwhile; run the `tenure` of its new release");
    map_may_be_old = !is_newest && !is_known_to_all(*status, map->version);
    const bool has_archives = std::ranges::any_of(
        status->servers(), [](const auto& server) { return server.archived_bytes() > 0; });
    return backup::Closing{*std::move(map), WallTime(pod->now_unix_ns() * 1ns), has_archives};
  }

  // Processes tell each other of every new map. So one is not behind if it hears them all, or a
  // working leader of every group, and none has a newer.
  static bool is_known_to_all(const v1::StatusResponse& status, uint64_t version) {
    const auto is_heard = [](const v1::StatusResponse::Server& server) {
      return server.process_up() || server.standing() == v1::STANDING_REMOVED;
    };
    const auto is_ahead = [&](const auto& any) { return any.map_version() > version; };
    const auto is_led = [](const v1::StatusResponse::Group& group) {
      return group.leader() >= 0 && 2 * group.voting_size() > group.memories_size();
    };
    return !is_ahead(status) && std::ranges::none_of(status.groups(), is_ahead) &&
           (std::ranges::all_of(status.servers(), is_heard) ||
            std::ranges::all_of(status.groups(), is_led));
  }

  Result<pod::LogPiece> read_piece(GroupId group, consensus::Position from) {
    v1::ReadLogRequest request;
    request.set_group(group.value);
    request.set_position(from.value);
    const Instant give_up = clock_now() + std::chrono::duration_cast<Duration>(flags_.wait_s * 1s);
    for (; !interrupt_.came(); std::this_thread::sleep_for(kRetryEvery)) {
      const auto response = client_.read_log(request, kCallPatience);
      if (response && response->available()) {
        auto piece = decode<pod::LogPiece>(response->piece());
        if (!piece) return fail("the pod's log is unreadable; use the release that the pod runs");
        if (!piece->may_be_elsewhere) return *std::move(piece);
        // A memory that is down is waited for once, and not at every hole.
        silent_awaited_until_ = std::min(silent_awaited_until_, give_up);
        if (clock_now() >= silent_awaited_until_) return *std::move(piece);
        continue;
      }
      if (clock_now() < give_up) continue;
      return fail("group {} is unavailable ({}); see `tenure doctor`", group,
                  response ? "no leader has a majority" : explain(response.error()));
    }
    return fail("interrupted");
  }

  client::Client& client_;
  backup::Writer& writer_;
  const Flags& flags_;
  const Interrupt& interrupt_;
  Log log_;
  bool has_lost_since_base_ = false;
  bool may_be_elsewhere_ = false;
  Instant silent_awaited_until_ = kNever;
};

Exit run(const Flags& flags, Target target) {
  const auto status = target.client.status();
  if (!status) return complain(status.error());
  // The file would bear this program's format. An older pod's release would refuse it, and a newer
  // pod's records would pass for readable.
  if (status->record_format() != server::this_release().format) {
    return complain(Exit::kFailed,
                    fmt::format("no backup was made: the pod writes format {}, and this program "
                                "format {}. Use the `tenure` of the release that the pod runs",
                                status->record_format(), server::this_release().format));
  }
  const auto pod = target.client.describe();
  if (!pod) return complain(pod.error());
  const auto settings = server::PodFile::parse(pod->pod_toml(), "the pod's pod.toml");
  if (!settings) return complain(Exit::kFailed, settings.error());
  backup::Base base;
  backup::Inventory of_base;
  if (!flags.since.empty()) {
    auto read = backup::read_base(flags.since, flags.file, settings->id);
    if (!read) return complain(Exit::kBadInput, read.error());
    std::tie(base, of_base) = *std::move(read);
  }
  const Interrupt interrupt;
  const auto writer = backup::Writer::open(flags.file, std::move(of_base));
  if (!writer) return complain(Exit::kBadInput, writer.error());

  Backup backup(target.client, **writer, flags, interrupt);
  Result<> done = (*writer)->append(backup::Opening{pod->pod_toml()});
  if (done && !flags.since.empty()) done = (*writer)->append(base);
  for (GroupId group; done && group.value < pod->groups(); ++group) {
    done = backup.copy_log(group);
  }
  const auto kept = done.and_then([&] { return backup.copy_map(pod->pod_id()); }).and_then([&] {
    return (*writer)->finish(
        std::chrono::duration_cast<Duration>(std::max(flags.wait_s, 1.0) * 1s));
  });
  if (!kept) return complain(Exit::kFailed, "no backup was made: " + kept.error());

  const std::vector<std::string> flaws = backup.flaws();
  if (target.json) {
    print_json({{"pod_id", pod->pod_id()},
                {"file", flags.file},
                {"bytes", (*writer)->bytes()},
                {"whole", flaws.empty()},
                {"lost_bytes", backup.lost_bytes},
                {"groups_with_full_disks", backup.unsure_groups},
                {"kept_as", kept->value_or("").string()}});
  } else {
    fmt::print("Saved pod {} to {}: {} groups, {:.1f} MB.\n", pod->pod_id(), flags.file,
               pod->groups(), (*writer)->bytes() / 1e6);
    if (!flags.since.empty())
      fmt::print("It goes on from {}, which must stay beside it.\n", base.name);
    if (*kept) {
      fmt::print("The file of that name may hold what this one lacks, and is kept as {}.\n",
                 (*kept)->string());
    }
    if (backup.lost_bytes > 0) {
      fmt::print("The pod has lost {} bytes of its history, which the backup lacks too.\n",
                 backup.lost_bytes);
    }
  }
  if (flaws.empty()) return Exit::kOk;
  return complain(Exit::kFailed, fmt::format("the backup can be restored, but is not whole. {}",
                                             fmt::join(flaws, " ")));
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command
      .add_option("FILE", flags->file, "One that holds more than the new backup is kept beside it")
      ->required();
  command
      .add_option("--since", flags->since, "Save only what this backup, in the same folder, lacks")
      ->type_name("FILE");
  command.add_option("--wait", flags->wait_s, "How long to wait for a group that is unavailable")
      ->check(CLI::Range(0.0, 1e7).description(""))
      ->type_name("SECONDS")
      ->capture_default_str();
  // It lets routine backups succeed again after a loss. None by default, so that no loss goes
  // unseen. Give it once the loss is known to be for good. Not measured
  // (journal/bugs/nightly-backup-destroys-the-only-copy.md).
  command
      .add_option("--accept-lost", flags->accept_lost,
                  "Succeed though the pod has lost this much of its history")
      ->type_name("BYTES");
  command.footer(
      "The pod keeps running. The file has every epoch that had settled when the command began,\n"
      "the pod's settings and its map, and no secret. It needs an admin token.\n"
      "If it may lack any of that, it is saved all the same, and the command exits with 1.");
  return on_pod(command, [flags](Target target) { return run(*flags, target); });
}

const Command kBackup("backup", Section::kOperator, "Save a running pod's history to a file",
                      define);

}  // namespace
}  // namespace tenure::cli::backup_command
