// The part of check_spared() that puts the groups' counts of copies into words.

#include <algorithm>

#include "pod/map/sparing_stops.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostRangesNamed = 200;

// As in "shards 0-3, 7 and 20 more".
std::string list_shards(std::vector<uint32_t> shards, size_t count) {
  std::ranges::sort(shards);
  std::vector<std::string> ranges;
  size_t named = 0;
  while (named < shards.size() && ranges.size() < kMostRangesNamed) {
    const uint32_t first = shards[named++];
    while (named < shards.size() && shards[named] == shards[named - 1] + 1) ++named;
    const uint32_t last = shards[named - 1];
    ranges.push_back(first == last ? std::to_string(first) : fmt::format("{}-{}", first, last));
  }
  return fmt::format("{} {}{}", count == 1 ? "shard" : "shards", fmt::join(ranges, ", "),
                     named < count ? fmt::format(" and {} more", count - named) : "");
}

// Why some shards may have writes that no other disk has. Only its leader knows a group's sets, so
// that goes for every shard of a group that has none.
std::vector<std::string> find_possible_losses(const PodStatus& status) {
  std::vector<uint32_t> shards;
  size_t count = 0;
  bool may_pass = false;
  std::vector<GroupId> silent;
  std::vector<GroupId> in_doubt;
  std::vector<std::string> losses;
  for (const GroupStatus& group : status.groups) {
    const ownership::LastCopies& last = group.last_copies;
    shards.insert(shards.end(), last.stranded_shards.begin(), last.stranded_shards.end());
    // Beyond a full list, any unsure shard may lack a sure copy.
    const size_t listed = last.stranded_shards.size();
    const bool is_full = listed >= ownership::LastCopies::kMostListed;
    count += std::max<size_t>(listed, last.stranded.count + (is_full ? last.unsure.count : 0));
    may_pass |= listed > last.stranded.count;
    if (!group.led) silent.push_back(group.id);
    if (last.in_doubt) in_doubt.push_back(group.id);
  }
  if (count > 0) {
    losses.push_back(fmt::format(
        "{} would have no copy in sync left, since no other member is up, undrained and confirmed "
        "by a primary that serves. Bring one back or undrain it, and read the log of the primary's "
        "storage daemon{}",
        list_shards(std::move(shards), count),
        may_pass ? ". A server that is slow to answer may yet be heard, or a new primary take "
                   "over, so first try again in a moment"
                 : ""));
  }
  if (!in_doubt.empty()) {
    losses.push_back(fmt::format(
        "the shards of group {} that are in doubt since a recovery or a restore would have no copy "
        "in sync left, if they have been moved here. See `tenure resume`",
        fmt::join(in_doubt, ", ")));
  }
  if (!silent.empty()) {
    losses.push_back(
        fmt::format("group {} cannot say whether a shard would lose its last copy in sync: {}. "
                    "`tenure doctor` says how to resume it",
                    fmt::join(silent, ", "),
                    std::ranges::find(status.groups, false, &GroupStatus::led)->trouble));
  }
  return losses;
}

// In a pod without `keepalive`, a server keeps its shards though its storage daemon is gone.
std::string_view note_on_own_shards(const Layout& layout, const Withdrawal& taken) {
  const auto serves = [&](ServerId id) {
    return id.value < layout.servers() && layout.is_serving(id);
  };
  return std::ranges::any_of(taken.servers, serves)
             ? "If such a shard's primary has lost its daemon, `tenure server drain --force` gives "
               "it another. "
             : "";
}

}  // namespace

Result<> check_copies_spared(const Layout& layout, const Withdrawal& taken,
                             const PodStatus& status) {
  const bool is_replaced = taken.kind == Withdrawal::Kind::kReplacement;
  if (taken.keep == ownership::Keep::kNone) {
    for (const GroupStatus& group : status.groups) {
      if (is_replaced || !group.last_copies.without_member) continue;
      return fail(
          "the set of shard {0} would have no member left. First name the server whose copy is to "
          "count, with `tenure shards {0}=SERVER --force --reset`",
          *group.last_copies.without_member);
    }
    return {};
  }
  if (const std::vector<std::string> losses = find_possible_losses(status); !losses.empty()) {
    return fail(
        "{}. {}{}Only if the disk is lost for good, add --disk-is-lost --confirm: these shards may "
        "then lose writes",
        fmt::join(losses, ". Also, "), note_on_own_shards(layout, taken),
        is_replaced ? "If the data moves to the new machine, add --keeps-data. " : "");
  }
  ownership::Tally thin;
  ownership::Tally unsure;
  for (const GroupStatus& group : status.groups) {
    thin.add(group.last_copies.thin);
    unsure.add(group.last_copies.unsure);
  }
  if (thin.count > 0) {
    return fail(
        "too few copies of {} are in sync on other servers, and one more lost disk could lose "
        "writes. Bring back and undrain what is away, and wait until the primaries have filled the "
        "homes: `tenure shard list --short` shows what is left. With --force, one copy is enough",
        name_shards(thin));
  }
  if (unsure.count == 0) return {};
  return fail(
      "{} would have no copy in sync left, or too few, unless a server that is slow to answer is "
      "heard, or a new primary takes over. Try again in a moment",
      name_shards(unsure));
}

}  // namespace tenure::pod
