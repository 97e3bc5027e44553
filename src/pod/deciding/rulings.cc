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

Ruling lacks_copies(uint32_t shard) {
  return refusal("shard {} has too few copies that are known to be good on other servers", shard);
}

}  // namespace

Judgement Rulings::judge(const DepartureRequest& request, ownership::CopyEvidence evidence) const {
  TENURE_CHECK(request.map_version <= table_.roster().map_version);
  evidence.lives = in_service(evidence.lives);
  ownership::CopyCount copies(table_, std::move(evidence));
  copies.leave_out(request.absences.uncounted);
  if (!request.drained.empty()) return judge_drain(request, std::move(copies));
  return request.replaced ? judge_replacement(request, std::move(copies))
                          : judge_removal(request, std::move(copies));
}

// A copy that is only unsure has answered the drain's roll call, and so it counts. The drain itself
// moves shards, whose new primaries have yet to confirm their copies.
Ruling Rulings::judge_drain(const DepartureRequest& request, ownership::CopyCount copies) const {
  std::vector<ownership::Going> going;
  going.reserve(request.drained.size());
  for (const ServerId id : request.drained) going.push_back({id, ownership::Keep::kWritable});
  ownership::LastCopies last = find_last_copies(std::move(copies), going, tuning_.min_copies);
  last.stranded.add(last.thin);
  if (last.stranded.count == 0 || planted(Bug::kDrainByStaleStatus))
    return {Ruling::Verdict::kDecided};
  return refusal("shard {} has just lost a copy that it would need", last.stranded.first);
}

// The next change of servers ends a retirement, so one counts only for the map that it names.
Judgement Rulings::judge_removal(const DepartureRequest& request,
                                 ownership::CopyCount copies) const {
  const ownership::Roster& roster = table_.roster();
  ownership::Change record = ownership::Retirement{request.removed};
  const bool is_current = request.map_version == roster.map_version ||
                          (request.map_version == layout_.map().last_change_but_homes() &&
                           roster.map_version <= layout_.map().version);
  if (!is_current || !table_.can_follow(record)) return out_of_date();
  const ownership::LastCopies last =
      find_last_copies(std::move(copies), leavers(request.removed), tuning_.min_copies);
  const std::optional<uint32_t> needy = last.at_risk() ? last.at_risk() : last.without_member;
  if (needy && !planted(Bug::kRetireLastCopy)) return lacks_copies(*needy);
  if (last.promised) return promised(*last.promised);
  const auto is_retired = [&](ServerId id) { return roster.of(id).is_retired; };
  if (std::ranges::all_of(request.removed, is_retired)) return Ruling{Ruling::Verdict::kDecided};
  return record;
}

// No set gains a server whose swap is awaited, so one that has been evicted stays out.
Judgement Rulings::judge_replacement(const DepartureRequest& request,
                                     ownership::CopyCount copies) const {
  const ServerId server = *request.replaced;
  const ownership::Roster& roster = table_.roster();
  // A late try must not lend its force to a later replacement.
  if (!roster.of(server).awaits_swap ||
      (request.keep > ownership::Keep::kSpare && request.map_version != roster.map_version))
    return out_of_date();
  const ownership::Going going{server, request.keep};
  const ownership::LastCopies last =
      find_last_copies(std::move(copies), {&going, 1}, tuning_.min_copies);
  if (const auto shard = last.at_risk()) return lacks_copies(*shard);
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
void Rulings::report(const StatusRequest& request, ownership::CopyEvidence evidence,
                     GroupStatus& status) const {
  const bool is_of_leavers = request.going.empty();
  if (is_of_leavers) evidence.lives = in_service(evidence.lives);
  ownership::CopyCount copies(table_, std::move(evidence));
  copies.leave_out(request.absences.uncounted);
  status.last_copies = find_last_copies(
      std::move(copies), is_of_leavers ? leavers(table_.roster().leaving()) : request.going,
      tuning_.min_copies);
  status.has_retired = table_.roster().has_retired();
  if (request.finds_highest_listed) status.highest_listed = highest_listed();
  if (request.labels)
    status.merged_zones = find_merged_zones(table_, layout_.map().labels, *request.labels);
}

void Rulings::count_copies(const ownership::CopyEvidence& evidence, WallTime now,
                           GroupStatus& status) const {
  std::vector<ServerId> in_maintenance;
  for (const PodMap::Drain& drain : layout_.map().drains) {
    if (layout_.map().keeps_memory_of(drain.server, now)) in_maintenance.push_back(drain.server);
  }
  std::ranges::sort(in_maintenance);
  if (layout_.shape().keeps_sets)
    status.short_sets =
        find_short_sets(ownership::CopyCount(table_, evidence), tuning_.min_copies, in_maintenance);
  if (layout_.zones() > 1)
    status.last_zones = find_last_zones(table_, in_service(evidence.lives), layout_.map().labels);
}

// A log may have followed a newer map than this process has, in which the terms are other ones.
std::vector<ownership::Going> Rulings::leavers(std::span<const ServerId> servers) const {
  const PodMap& map = layout_.map();
  const bool knows_terms = map.version >= table_.roster().map_version;
  std::vector<ownership::Going> going;
  going.reserve(servers.size());
  for (const ServerId id : servers)
    going.push_back({id, knows_terms ? map.keep_without(id) : ownership::Keep::kAll});
  return going;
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
