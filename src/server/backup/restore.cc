#include "server/backup/restore.h"

#include "base/clock.h"
#include "fabric/disk/log_loader.h"
#include "pod/map_records.h"

namespace tenure::backup {
namespace {

using consensus::LogId;

Result<EpochBump> plan_for(const Contents& contents, Epoch after) {
  Rivals rivals{.seen = after};
  // If the original's clocks were ever ahead, its log has gone further than any clock shows now.
  for (const Contents::Group& group : contents.groups) {
    rivals.saved = std::max(rivals.saved, group.table.settled());
  }
  return plan_epoch_bump(contents.pod, contents.taken_at, wall_now(), rivals);
}

// As after a recovery, a checkpoint writes off what is unknown and starts a branch, so that history
// which was lost before it is held against no memory.
consensus::Record record_of_loss(const LogId& log, const Contents::Group& group, Epoch through,
                                 const pod::Layout& layout) {
  ownership::Table table = group.table;
  pod::write_off(layout, log.group, table, through);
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
  LogCopier(const Contents& contents, const pod::Layout& layout, std::span<const disk::Site> sites,
            const pod::LastRecord& last_record)
      : contents_(contents), layout_(layout), last_record_(last_record) {
    for (const disk::Site& site : sites) memories_.emplace_back(site);
  }

  Result<> operator()(const Opening&) { return {}; }
  Result<> operator()(const Base&) { return changed(); }
  Result<> operator()(const Closing&) { return end_groups_before(GroupId(layout_.groups())); }

  Result<> operator()(const Stretch& stretch) {
    const LogId old{contents_.pod.id, stretch.group, stretch.forks};
    if (stretch.group.value >= layout_.groups() || stretch.group < group_ ||
        sound_prefix(old, stretch.position, stretch.entries) != stretch.entries.size()) {
      return changed();
    }
    TENURE_DISK_TRY(end_groups_before(stretch.group));
    return write(stretch.position, rebind(stretch, layout_.shape().pod));
  }

  // By server.
  std::vector<Bytes> synced_logs() const {
    std::vector<Bytes> all;
    for (const disk::LogLoader& memory : memories_) all.push_back(memory.changes());
    return all;
  }

 private:
  Result<> write(consensus::Position position, ByteView entries) {
    const disk::LogOffset to{memory::Space(group_.value), position.value};
    for (const ServerId memory : layout_.first_memories(group_))
      TENURE_DISK_TRY(memories_[memory.value].write(to, entries));
    end_ = position + entries.size();
    return {};
  }

  Result<> end_groups_before(GroupId next) {
    for (; group_ < next; ++group_, end_ = {}) {
      if (end_ != consensus::Position() && end_ != contents_.groups[group_.value].end)
        return changed();
      const consensus::Record last = last_record_({layout_.shape().pod, group_});
      TENURE_DISK_TRY(write(last.position, last.entry));
      const auto members = layout_.first_memories(group_);
      for (const ServerId memory : members) TENURE_DISK_TRY(memories_[memory.value].end_log());
      for (const ServerId memory : members) TENURE_DISK_TRY(memories_[memory.value].sync());
    }
    return {};
  }

  Result<> changed() const {
    return fail("{} changed while it was being restored", contents_.path.string());
  }

  const Contents& contents_;
  const pod::Layout& layout_;
  const pod::LastRecord& last_record_;
  std::vector<disk::LogLoader> memories_;  // By server.
  GroupId group_;
  consensus::Position end_;
};

// Every server goes into pod.toml, so the map keeps no address.
void move_addresses(pod::PodMap& map, server::PodFile& plan) {
  // The first servers keep the labels that their candidates were drawn by.
  for (ServerId id(plan.servers.size()); id.value < map.servers.size(); ++id) {
    plan.servers.push_back({.label = map.labels.of(id)});
  }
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

Result<Restoration> prepare_restore(const Contents& contents, Epoch after) {
  const Result<EpochBump> epoch_bump = plan_for(contents, after);
  if (!epoch_bump) return tl::unexpected(epoch_bump.error());

  Restoration restoration{contents.pod, {contents.map}, epoch_bump->lost_through};
  restoration.plan.lineage = epoch_bump->lineage;
  restoration.plan.genesis = epoch_bump->genesis;
  restoration.plan.format = restoration.past.map.format = pod::kNewestFormat;
  // No log would follow a map that is older than its own, and no other will come.
  for (const Contents::Group& group : contents.groups) {
    uint64_t& version = restoration.past.map.version;
    version = std::max(version, group.table.map_version());
  }
  move_addresses(restoration.past.map, restoration.plan);
  restoration.past.has_archives = contents.has_archives;
  // Contents::read has made the same layout.
  const auto layout =
      pod::Layout::make(contents.pod.shape()).and_then([&](const pod::Layout& first) {
        return first.with(restoration.past.map);
      });
  restoration.past.last_record = [&contents, layout,
                                  through = epoch_bump->lost_through](const LogId& log) {
    return record_of_loss(log, contents.groups[log.group.value], through, layout.value());
  };
  restoration.past.write_logs = [&contents, last_record = restoration.past.last_record](
                                    const pod::Layout& layout, std::span<const disk::Site> sites) {
    LogCopier copier(contents, layout, sites, last_record);
    return read_parts(contents.path, [&](Part& part) { return std::visit(copier, part); }).map([&] {
      return copier.synced_logs();
    });
  };
  return restoration;
}

}  // namespace tenure::backup
