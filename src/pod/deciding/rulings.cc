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

}  // namespace

// A shard that has a set or a later list is passed over, as if this list had come before that.
Judgement Rulings::judge(const ListsRequest& request) const {
  const uint64_t ticket = request.lists.ticket;
  const ownership::Lists& lists = request.lists.lists;
  TENURE_CHECK(ticket <= table_.roster().map_version);
  ownership::NewLists record{.ticket = ticket, .binds_primaries = !planted(Bug::kListKeepsVersion)};
  for (size_t place = 0; place < lists.size(); ++place) {
    const uint32_t index = lists.keys[place];
    if (!table_.chosen().takes_list(index, ticket)) continue;
    for (const ServerId server : lists.at(place)) {
      if (table_.roster().stays(server)) continue;
      return refusal("the list of shard {} has server {}, which has begun to leave",
                     layout_.shard_at(group_, index), server);
    }
    record.lists.add(index, lists.at(place));
  }
  if (record.lists.empty()) return Ruling{Ruling::Verdict::kDecided};
  return record;
}

Judgement Rulings::judge(const DepartureRequest& request, std::span<const Life> lives) const {
  TENURE_CHECK(request.map_version <= table_.roster().map_version);
  return request.replaced ? judge_replacement(request, lives) : judge_removal(request, lives);
}

// The next roster ends a retirement, so one counts only for the very map that the request names.
Judgement Rulings::judge_removal(const DepartureRequest& request,
                                 std::span<const Life> lives) const {
  const ownership::Roster& roster = table_.roster();
  ownership::Change record = ownership::Retirement{request.removed};
  if (request.map_version != roster.map_version || !table_.can_follow(record)) return out_of_date();
  const ownership::LastCopies last = last_copies(request.removed, lives);
  for (const auto index : {last.stranded, last.unsure, last.without_candidates}) {
    if (!index || planted(Bug::kRetireLastCopy)) continue;
    return refusal("shard {} would have no copy left", layout_.shard_at(group_, *index));
  }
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
  const ownership::LastCopies last =
      request.force ? ownership::LastCopies() : last_copies({&server, 1}, lives);
  if (const auto shard = shard_at(last.stranded ? last.stranded : last.unsure)) {
    return refusal("shard {} would have no copy in sync left", *shard);
  }
  const ownership::Evictions evictions = find_evictions(table_, server);
  if (const auto shard = shard_at(evictions.promised)) {
    return refusal("a value that was decided at once gives it shard {} in a coming epoch", *shard);
  }
  if (!evictions.any) return Ruling{Ruling::Verdict::kDecided};
  return ownership::Eviction{server};
}

void Rulings::report(const StatusRequest& request, std::span<const Life> lives,
                     GroupStatus& status) const {
  const bool is_about_leavers = request.going.empty();
  const ownership::LastCopies last =
      last_copies(is_about_leavers ? table_.roster().leaving() : request.going, lives);
  status.without_candidates = shard_at(last.without_candidates);
  status.stranded = shard_at(last.stranded);
  if (!status.stranded && is_about_leavers) status.stranded = status.without_candidates;
  status.awaits_news_of_copy = !status.stranded && last.unsure;
  if (status.awaits_news_of_copy) status.stranded = shard_at(last.unsure);
  status.has_retired = table_.roster().has_retired();
  if (request.finds_highest_listed) status.highest_listed = highest_listed();
  status.unserved = find_unserved(table_, lives, request.stopping, request.out_of_service);
}

ownership::LastCopies Rulings::last_copies(std::span<const ServerId> going,
                                           std::span<const Life> lives) const {
  return find_last_copies(table_, lives, going);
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

std::optional<uint32_t> Rulings::shard_at(std::optional<uint32_t> index) const {
  return index ? std::optional(layout_.shard_at(group_, *index)) : std::nullopt;
}

}  // namespace tenure::pod
