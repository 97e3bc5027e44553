#pragma once

#include "ownership/table.h"
#include "pod/core/page.h"
#include "pod/core/watch_messages.h"

namespace tenure::pod {

// Turns these primaries' shares, or with none everyone's, into a page of tenures. So a leader looks
// up sets only for daemons that ask, and a change of a tag tells them nothing. The page leads from
// `topic` to `next`. `effort` grows by about the number of entries.
Bytes tenures_in(Page& shares, std::span<const int32_t> primaries, Topic topic, Topic next,
                 const Layout& layout, const ownership::Table& table, uint64_t& effort);

}  // namespace tenure::pod
