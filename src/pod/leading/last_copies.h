// A server leaves the pod only if every shard that it has in sync has another copy. A leader
// reports a shard that lacks one, and takes no set that would make its report untrue. See
// docs/candidates.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "ownership/set_request.h"
#include "pod/calls.h"
#include "pod/core/context.h"
#include "pod/core/eligibility.h"
#include "pod/core/messages.h"

namespace tenure::pod {

// Sets whose primaries were refused a list of only servers that go. Their other servers are not in
// sync, though they live. That holds until the set changes, or the primary stops asking.
class RefusedLists {
 public:
  void note(const Context& context, const ChangeSetsRequest& change, const SetAnswers& answers);
  // What the primary last asked for, or else the set itself.
  const ownership::ServerList& copies_of(const ownership::Table& table, uint32_t index,
                                         Instant now) const;

 private:
  struct Refusal {
    uint64_t version = 0;
    ownership::ServerList servers;
    Instant until;
  };

  absl::flat_hash_map<uint32_t, Refusal> refusals_;  // By the shard's index.
};

// Fills in `stranded` and `outranked`, for the case that these servers go.
// With none named, that is those which are leaving.
void look_for_last_copies(const Layout& layout, const ownership::Table& table,
                          std::span<const Life> lives, const RefusedLists& refused, Instant now,
                          std::vector<ServerId> going, GroupStatus& status);

// The sets that have these servers, without them. It leaves out any that would have no copy left,
// and any that is in doubt, since a change would end that.
std::vector<ShrunkSet> sets_without(const Layout& layout, GroupId group,
                                    const ownership::Table& table, std::span<const ServerId> going);

std::optional<Listing> highest_listed(const Layout& layout, GroupId group,
                                      const ownership::Table& table);

// Refuses a set that would gain a server that is removed or awaits its swap, or lose the last one
// that stays while a removal may end. Empty if the map has nothing against it.
std::optional<ownership::SetVerdict> verdict_by_map(const Layout& layout,
                                                    const ownership::Table& table,
                                                    const ownership::SetRequest& request);

}  // namespace tenure::pod
