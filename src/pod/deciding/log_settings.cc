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
      .generation = context.tuning.generation.value,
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
  if (group == kMapGroup) {
    settings.cell = layout.map().sites_for_map(layout.map().map_replicas);
    return settings;
  }
  const auto add = [&](CellId cell, auto is_leaving) {
    for (const ServerId id : layout.servers_in(cell)) {
      consensus::Site& site = settings.cell.emplace_back(layout.map().site_of(id));
      site.leaving = is_leaving(site.leaving);
      site.planned = std::ranges::count(layout.planned_memories(group), id) > 0;
    }
  };
  settings.servers = layout.servers();
  const auto [home, goal] = layout.map().groups[group.value];
  const bool turns_back = layout.is_turning_back(group);
  if (home != goal) add(home, [&](bool) { return !turns_back; });
  add(goal, [&](bool leaves_pod) { return turns_back || leaves_pod; });
  return settings;
}

}  // namespace tenure::pod
