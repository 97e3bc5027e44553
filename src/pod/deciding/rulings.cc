#include "pod/deciding/rulings.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"
#include "pod/deciding/answers.h"

namespace tenure::pod {
namespace {

template <typename... Args>
Ruling refusal(fmt::format_string<Args...> format, Args&&... args) {
  return {Ruling::Verdict::kRefused, fmt::format(format, std::forward<Args>(args)...)};
}

Ruling out_of_date() { return refusal("the pod map has changed meanwhile"); }

Ruling promised(uint32_t shard) {
  return refusal("a value that was decided at once gives it shard {} in a coming epoch", shard);
}

std::vector<Life> lives_without(std::span<const Life> lives, std::span<const ServerId> uncounted) {
  std::vector<Life> left(lives.begin(), lives.end());
  for (const ServerId id : uncounted) {
    if (id.value < left.size()) left[id.value] = Life::kDead;
  }
  return left;
}

}  // namespace

Judgement Rulings::judge(const DepartureRequest& request, std::span<const Life> lives) const {
  TENURE_CHECK(request.map_version <= table_.roster().map_version);
  const std::vector<Life> counted = lives_without(in_service(lives), request.unheard);
  if (!request.drained.empty()) return judge_drain(request, counted);
  return request.replaced ? judge_replacement(request, counted) : judge_removal(request, counted);
}

// A copy that is only doubtful has answered the drain's roll call, and so it counts.
Ruling Rulings::judge_drain(const DepartureRequest& request, std::span<const Life> lives) const {
  const ownership::Tally stranded =
      find_last_copies(table_, lives, request.drained, request.min_copies).stranded;
  if (stranded.count == 0 || planted(Bug::kDrainByStaleStatus)) return {Ruling::Verdict::kDecided};
  return refusal("shard {} has just lost a copy that it would need", stranded.first);
}

// The next change of servers ends a retirement, so one counts only for the map that it names.
Judgement Rulings::judge_removal(const DepartureRequest& request,
                                 std::span<const Life> lives) const {
  const ownership::Roster& roster = table_.roster();
  ownership::Change record = ownership::Retirement{request.removed};
  const bool is_current = request.map_version == roster.map_version ||
                          (request.map_version == layout_.map().last_change_but_homes() &&
                           roster.map_version <= layout_.map().version);
  if (!is_current || !table_.can_follow(record)) return out_of_date();
  const ownership::LastCopies last = find_last_copies(table_, lives, request.removed);
  if (const auto shard = last.at_risk(); shard && !planted(Bug::kRetireLastCopy))
    return refusal("shard {} would have no copy left", *shard);
  if (last.promised) return promised(*last.promised);
  const auto is_retired = [&](ServerId id) { return roster.of(id).is_retired; };
  if (std::ranges::all_of(request.removed, is_retired)) return Ruling{Ruling::Verdict::kDecided};
  return record;
}

// No set gains a server whose swap is awaited, so one that has been evicted stays out.
Judgement Rulings::judge_replacement(const DepartureRequest& request,
                                     std::span<const Life> lives) const {
  const ServerId server = *request.replaced;
  const ownership::Roster& roster = table_.roster();
  // A late try must not lend its force to a later replacement.
  if (!roster.of(server).awaits_swap ||
      (request.force && request.map_version != roster.map_version))
    return out_of_date();
  if (!request.force) {
    if (const auto shard = find_last_copies(table_, lives, {&server, 1}).at_risk())
      return refusal("shard {} would have no copy in sync left", *shard);
  }
  // Without sets, no primary could ever add the server again.
  if (!layout_.shape().keeps_sets) return Ruling{Ruling::Verdict::kDecided};
  ownership::Evictions evictions = find_evictions(table_, server);
  if (evictions.indexes.empty()) return Ruling{Ruling::Verdict::kDecided};
  const auto names_it = [&](ownership::Value value) { return ServerId(value.primary) == server; };
  for (const uint32_t index : evictions.indexes) {
    if (std::ranges::any_of(table_.values_ahead(index), names_it))
      return promised(layout_.shard_at(group_, index));
  }
  return evictions;
}

// Whoever asks about servers also says which are out of service, since the roster may lag.
void Rulings::report(const StatusRequest& request, std::span<const Life> lives,
                     GroupStatus& status) const {
  status.last_copies = request.going.empty()
                           ? find_last_copies(table_, in_service(lives), table_.roster().leaving())
                           : find_last_copies(table_, lives_without(lives, request.uncounted),
                                              request.going, request.min_copies);
  status.last_copies.thin = find_thin_sets(table_, request.going, request.copies_in_sync);
  status.has_retired = table_.roster().has_retired();
  if (request.finds_highest_listed) status.highest_listed = highest_listed();
  if (request.labels)
    status.merged_zones = find_merged_zones(table_, layout_.map().labels, *request.labels);
}

void Rulings::count_copies(std::span<const Life> lives, uint32_t min_copies, WallTime now,
                           GroupStatus& status) const {
  std::vector<ServerId> in_maintenance;
  for (const PodMap::Drain& drain : layout_.map().drains) {
    if (layout_.map().keeps_memory_of(drain.server, now)) in_maintenance.push_back(drain.server);
  }
  std::ranges::sort(in_maintenance);
  if (layout_.shape().keeps_sets)
    status.short_sets = find_short_sets(table_, lives, min_copies, in_maintenance);
  if (layout_.zones() > 1)
    status.last_zones = find_last_zones(table_, in_service(lives), layout_.map().labels);
}

std::vector<Life> Rulings::in_service(std::span<const Life> lives) const {
  std::vector<Life> counted(lives.begin(), lives.end());
  for (ServerId id; id.value < counted.size(); ++id) {
    if (!table_.roster().is_in_service(id)) counted[id.value] = Life::kDead;
  }
  return counted;
}

std::optional<Listing> Rulings::highest_listed() const {
  std::optional<Listing> highest;
  for (uint32_t index = 0; index < std::min(table_.size(), table_.chosen().size()); ++index) {
    for (const ServerId id : table_.chosen().servers_of(index)) {
      if (!highest || id > highest->server) highest = {id, layout_.shard_at(group_, index)};
    }
  }
  return highest;
}

}  // namespace tenure::pod
