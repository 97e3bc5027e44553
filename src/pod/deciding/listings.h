// What a table shows to watches of values.
#pragma once

#include "ownership/table.h"
#include "pod/core/page.h"
#include "pod/core/watch_messages.h"
#include "pod/deciding/tenure_pages.h"

namespace tenure::pod {

// Lists what follows the topic, and returns the next one. The table must know the topic's epoch, or
// have its values for a whole listing, or have a further failover for an epoch that has not
// settled. Adds to `effort` the entries that it went through.
Topic list_values(const ownership::Table& table, Topic topic, PageWriter& page, uint64_t& effort);
// The same for storage daemons. They are also told of the sets that have changed, and a seal does
// not repeat the failovers that they have had.
Topic list_tenures(const ownership::Table& table, Topic topic, TenurePageWriter& page,
                   uint64_t& effort);

}  // namespace tenure::pod
