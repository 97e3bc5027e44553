#include "pod/leading/log_settings.h"

namespace tenure::pod {

consensus::Settings settings_for(const Context& context, GroupId group) {
  const Layout& layout = context.layout;
  consensus::Settings settings{.pod = layout.shape().pod,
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
                               .checkpoint_bytes = context.tuning.checkpoint_bytes};
  for (ServerId id; id.value < layout.servers(); ++id) {
    if (layout.is_removed(id)) settings.removed.push_back(id);
  }
  const auto add = [&](std::span<const ServerId> memories, bool leaving) {
    for (const ServerId id : memories) {
      settings.cell.push_back({id, layout.rack_of(id), leaving || !layout.map().stays(id)});
    }
  };
  if (group == kMapGroup) {
    add(layout.map().map_replicas, false);
    return settings;
  }
  settings.servers = layout.servers();
  const auto [home, goal] = layout.map().groups[group.value];
  if (home != goal) add(layout.servers_in(home), true);
  add(layout.servers_in(goal), false);
  return settings;
}

}  // namespace tenure::pod
