// A server leaves the pod only if every shard that it has in sync has another copy. A leader
// reports a shard that lacks one, and during a removal's last step takes no set that would make its
// report untrue. See docs/candidates.md.
#pragma once

#include "ownership/set_request.h"
#include "pod/calls.h"
#include "pod/core/context.h"
#include "pod/core/eligibility.h"
#include "pod/core/messages.h"

namespace tenure::pod {

// Fills in `stranded`, `awaits_news_of_copy` and `outranked`, for the case that these servers go.
// With none named, that is those which are leaving. `held` is the index of a shard whose list
// awaits a removal.
void look_for_last_copies(const Layout& layout, const ownership::Table& table,
                          std::span<const Life> lives, std::optional<uint32_t> held,
                          std::vector<ServerId> going, GroupStatus& status);

// The sets that have these servers, without them. It leaves out any that would have no copy left,
// and any that is in doubt, since a change would end that.
std::vector<ShrunkSet> sets_without(const Layout& layout, GroupId group,
                                    const ownership::Table& table, std::span<const ServerId> going);

std::optional<Listing> highest_listed(const Layout& layout, GroupId group,
                                      const ownership::Table& table);

// Refuses a set that would gain a server that is removed or awaits its swap, or lose the last one
// that stays. But a primary may keep only servers that are leaving, and so stop their removal.
// Empty if the map has nothing against it.
std::optional<ownership::SetVerdict> verdict_by_map(const Layout& layout,
                                                    const ownership::Table& table,
                                                    std::optional<ServerId> primary,
                                                    const ownership::SetRequest& request);

// The index of a shard whose primary would keep only servers that this map may be removing. Its
// list can be neither taken nor refused, until a later map shows whether they are gone.
std::optional<uint32_t> awaits_removal(const Layout& layout, const ownership::Table& table,
                                       const ChangeSetsRequest& change);

}  // namespace tenure::pod
