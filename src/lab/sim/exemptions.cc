#include "lab/sim/exemptions.h"

#include <algorithm>

#include "lab/sim/bounds.h"

namespace tenure::sim {

Exemptions::Exemptions(Pod& pod, const Auditor& auditor)
    : pod_(pod), harness_(pod.harness), auditor_(auditor), groups_(harness_.layout.groups()) {
  for (const Process& process : pod.processes)
    servers_.push_back({.life = process.life() + pod.daemon(process.id()).life()});
}

void Exemptions::review() {
  for (ServerId id; id.value < servers_.size(); ++id) review(id, servers_[id.value]);
  const bool has_process = std::ranges::any_of(pod_.processes, &Process::live);
  for (GroupId id; id.value < groups_.size(); ++id) {
    Group& group = groups_[id.value];
    const Votes votes = has_process ? votes_of(id) : Votes::kTooFew;
    if (std::exchange(group.votes, votes) == votes) continue;
    const Instant back = harness_.now() + kTimeToReturn;
    if (votes == Votes::kTooFew) {
      group.counts_from = kNever;
      group.stopped_at = harness_.now();
    } else if (votes == Votes::kEnoughDisks) {
      group.counts_from = back + harness_.plan.tuning.replace_after;
    } else {
      group.counts_from = std::min(group.counts_from, back);
    }
  }
}

void Exemptions::review(ServerId id, Server& server) {
  const Instant now = harness_.now();
  const Process& process = pod_.process(id);
  const Daemon& daemon = pod_.daemon(id);
  const uint64_t life = process.life() + daemon.life();
  const bool has_died = std::exchange(server.life, life) != life;
  const bool is_live = process.live() && daemon.is_well();
  const bool is_afflicted = pod_.wire.afflicts(id);
  server.down_since = is_live ? std::nullopt : std::optional(server.down_since.value_or(now));
  if (has_died || is_afflicted || !process.running() || !daemon.running())
    server.only_paused = false;
  if (has_died || is_afflicted || !is_live) {
    server.picked_since = server.picked_since.value_or(now);
  }
  if (!server.picked_since || is_afflicted || !is_live) return;

  if (may_lose_shards(id, now)) server.excused_until = now + time_to_be_seen(harness_.plan);
  server.picked_since.reset();
  server.only_paused = true;
}

bool Exemptions::may_lose_shards(ServerId id, Instant when) const {
  const Server& server = servers_[id.value];
  if (when <= server.excused_until) return true;
  return server.picked_since && (!server.only_paused || harness_.now() - *server.picked_since >
                                                            harmless_pause(harness_.plan));
}

Exemptions::Votes Exemptions::votes_of(GroupId group) const {
  const consensus::Record& record = auditor_.log_oracle(group).last_decided().record;
  const auto votes_in = [&](const consensus::Members& members) {
    size_t themselves = 0;
    size_t disks = 0;
    for (const auto& [id, incarnation] : members) {
      const Memory& memory = pod_.memory(id);
      if (!memory.live()) continue;
      const bool is_itself = memory.incarnation() == incarnation;
      themselves += is_itself;
      disks += is_itself || memory.inherited(incarnation, memory.incarnation());
    }
    if (2 * themselves > members.size()) return Votes::kMajority;
    if (disks == members.size()) return Votes::kAllDisks;
    return 2 * disks > members.size() + 2 ? Votes::kEnoughDisks : Votes::kTooFew;
  };
  return std::max(votes_in(record.before), votes_in(record.after));
}

}  // namespace tenure::sim
