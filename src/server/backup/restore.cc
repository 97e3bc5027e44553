#include "server/backup/restore.h"

#include "base/clock.h"
#include "fabric/disk/log_loader.h"
#include "server/backup/restore_count.h"

namespace tenure::backup {
namespace {

using consensus::LogId;

Result<EpochBump> plan_for(const Contents& contents, const RestoreCount& count,
                           const RestoreCount* users, std::optional<Epoch> after) {
  // Backups of the first format were taken without a count, so its absence says nothing.
  const bool is_elsewhere =
      count.origin() == RestoreCount::Origin::kCopy ||
      (count.origin() == RestoreCount::Origin::kUnknown && contents.map.format >= 2);
  if (is_elsewhere && !after) {
    return fail(
        "{} is not in the folder that this pod was first saved to, where restores are counted. So "
        "it might "
        "number its epochs behind those of an earlier restore. Give the highest epoch that storage "
        "has seen as --after-epoch, or 0 if no storage has followed a restore of this pod",
        contents.path.string());
  }
  Rivals rivals{count.restores(), after.value_or(Epoch(0))};
  if (users && !after) rivals.restores = std::max(rivals.restores, users->restores());
  rivals.clock_is_right = rivals.epoch != Epoch(0);
  // If the original's clocks were ever ahead, its log has gone further than any clock shows now.
  for (const Contents::Group& group : contents.groups) {
    rivals.epoch = std::max(rivals.epoch, group.table.settled());
  }
  return plan_epoch_bump(contents.pod, contents.taken_at, wall_now(), rivals);
}

// As after a recovery, a checkpoint writes off what is unknown and starts a branch, so that history
// which was lost before it is held against no memory.
consensus::Record record_of_loss(const LogId& log, const Contents::Group& group, Epoch through) {
  ownership::Table table = group.table;
  table.write_off(through);
  const Bytes state = table.snapshot();
  const uint64_t mark = table.settled().value;
  const Bytes payload =
      consensus::make_checkpoint({extend_index(group.index, mark, group.end), state});
  return {.position = group.end,
          .checkpoint = group.end,
          .mark = mark,
          .forks = {{group.end, {}}},
          .entry = make_entry(log, group.end, consensus::EntryKind::kCheckpoint, payload)};
}

// Checksums name the pod and the branch. Sizes and positions stay as they were.
Bytes rebind(const Stretch& stretch, PodId pod) {
  Bytes rebound;
  rebound.reserve(stretch.entries.size());
  for (ByteView rest = stretch.entries; !rest.empty();) {
    const auto [kind, payload] = consensus::pop_entry(rest);
    rebound += make_entry({pod, stretch.group}, stretch.position + rebound.size(), kind, payload);
  }
  return rebound;
}

// Writes one group's log after another into its members' files.
class LogCopier {
 public:
  LogCopier(const Contents& contents, const pod::Layout& layout, std::span<const disk::Site> sites)
      : contents_(contents), layout_(layout) {
    for (const disk::Site& site : sites) memories_.emplace_back(site);
  }

  Result<> operator()(const Opening&) { return {}; }
  Result<> operator()(const Base&) { return changed(); }
  Result<> operator()(const Closing&) { return end_group(); }

  Result<> operator()(const Stretch& stretch) {
    const LogId old{contents_.pod.id, stretch.group, stretch.forks};
    if (stretch.group.value >= layout_.groups() ||
        sound_prefix(old, stretch.position, stretch.entries) != stretch.entries.size()) {
      return changed();
    }
    if (stretch.group != group_) {
      TENURE_DISK_TRY(end_group());
      group_ = stretch.group;
    }
    const Bytes entries = rebind(stretch, layout_.shape().pod);
    const disk::LogOffset to{memory::Space(stretch.group.value), stretch.position.value};
    for (const ServerId memory : layout_.first_memories(stretch.group)) {
      TENURE_DISK_TRY(memories_[memory.value].write(to, entries));
    }
    end_ = stretch.position + entries.size();
    return {};
  }

  // By server.
  std::vector<Bytes> synced_logs() const {
    std::vector<Bytes> all;
    for (const disk::LogLoader& memory : memories_) all.push_back(memory.changes());
    return all;
  }

 private:
  Result<> end_group() {
    if (!group_) return {};
    if (end_ != contents_.groups[group_->value].end) return changed();
    const auto members = layout_.first_memories(*group_);
    for (const ServerId memory : members) TENURE_DISK_TRY(memories_[memory.value].end_log());
    for (const ServerId memory : members) TENURE_DISK_TRY(memories_[memory.value].sync());
    return {};
  }

  Result<> changed() const {
    return fail("{} changed while it was being restored", contents_.path.string());
  }

  const Contents& contents_;
  const pod::Layout& layout_;
  std::vector<disk::LogLoader> memories_;  // By server.
  std::optional<GroupId> group_;
  consensus::Position end_;
};

// Every server goes into pod.toml, so the map keeps no address.
void move_addresses(pod::PodMap& map, server::PodFile& plan) {
  plan.servers.resize(map.servers.size());
  for (ServerId id; id.value < map.servers.size(); ++id) {
    pod::PodMap::Server& server = map.servers[id.value];
    server::Address& address = plan.servers[id.value].address;
    plan.servers[id.value].rack = server.rack;
    address = server::Address::parse(std::exchange(server.address, {})).value_or(address);
    // Another may have its ports by now.
    if (server.standing == pod::Standing::kRemoved) address.host = fmt::format("{}.invalid", id);
  }
  plan.options.servers = plan.servers.size();
}

}  // namespace

Result<Restoration> prepare_restore(const Contents& contents, std::optional<Epoch> after) {
  const auto count = RestoreCount::lock(contents.path, contents.pod);
  if (!count) return tl::unexpected(count.error());
  const auto users = RestoreCount::lock_users(contents.path, contents.pod);
  const Result<EpochBump> epoch_bump = plan_for(contents, **count, users.get(), after);
  if (!epoch_bump) return tl::unexpected(epoch_bump.error());

  Restoration restoration{contents.pod, {contents.map}, epoch_bump->lost_through};
  restoration.plan.lineage = epoch_bump->lineage;
  restoration.plan.genesis = epoch_bump->genesis;
  restoration.plan.format = restoration.past.map.format = pod::kNewestFormat;
  // No leader would go by a map that is older than its log's, and no other will come.
  for (const Contents::Group& group : contents.groups) {
    uint64_t& version = restoration.past.map.version;
    version = std::max(version, group.table.map_version());
  }
  move_addresses(restoration.past.map, restoration.plan);
  restoration.past.has_archives = contents.has_archives;
  restoration.past.last_record = [&contents, through = epoch_bump->lost_through](const LogId& log) {
    return record_of_loss(log, contents.groups[log.group.value], through);
  };
  restoration.past.write_logs = [&contents, count = *count, users,
                                 restores = epoch_bump->lineage.restores](
                                    const pod::Layout& layout, std::span<const disk::Site> sites) {
    LogCopier copier(contents, layout, sites);
    // Counted after all that is likely to fail or to be broken off, and before it can be started.
    return read_parts(contents.path, [&](Part& part) { return std::visit(copier, part); })
        .and_then([&] { return count->set(restores); })
        .map([&] {
          // A full home must not stop a restore.
          if (users) static_cast<void>(users->set(std::max(restores, users->restores())));
          return copier.synced_logs();
        });
  };
  return restoration;
}

}  // namespace tenure::backup
