#include "pod/deciding/log_settings.h"

#include "pod/deciding/recovery.h"

namespace tenure::pod {
namespace {

// A process takes over a cell's groups together, so they share this.
constexpr uint64_t kSmallStateBytesOfCell = 256 << 10;

uint64_t epoch_after(const consensus::Record& record) {
  return epoch_sealed_by(record).value_or(Epoch(record.mark)).value;
}

}  // namespace

consensus::Settings settings_for(const Context& context, GroupId group) {
  const Layout& layout = context.layout;
  consensus::Settings settings{
      .pod = layout.shape().pod,
      .group = group,
      .self = context.self,
      .replicas = layout.shape().replicas,
      .retry_after = context.pace.beat,
      .takeover_limit = context.tuning.patience * 4,
      .replace_after = context.tuning.replace_after,
      .scrub_pause = context.tuning.scrub_pause,
      .scrub_round = context.tuning.scrub_round,
      .rollbacks = context.tuning.rollbacks,
      .heirs_wait = context.tuning.replace_after,
      .checkpoint_bytes = context.tuning.checkpoint_bytes,
      .small_state_bytes = kSmallStateBytesOfCell * layout.cells() / layout.groups(),
      .mark_after = epoch_after};
  for (ServerId id; id.value < layout.servers(); ++id) {
    if (layout.is_removed(id)) settings.removed.push_back(id);
  }
  const auto add = [&](std::span<const ServerId> memories, auto is_leaving) {
    for (const ServerId id : memories) {
      settings.cell.push_back({id, layout.rack_of(id), is_leaving(id)});
    }
  };
  const auto leaves_pod = [&](ServerId id) { return !layout.map().stays(id); };
  if (group == kMapGroup) {
    add(layout.map().map_replicas, leaves_pod);
    for (consensus::Site& site : settings.cell) site.cell = layout.cell_of(site.memory);
    return settings;
  }
  settings.servers = layout.servers();
  const auto [home, goal] = layout.map().groups[group.value];
  const bool turns_back = layout.is_turning_back(group);
  if (home != goal) add(layout.servers_in(home), [&](ServerId) { return !turns_back; });
  add(layout.servers_in(goal), [&](ServerId id) { return turns_back || leaves_pod(id); });
  return settings;
}

}  // namespace tenure::pod
