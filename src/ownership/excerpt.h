#pragma once

#include "ownership/table.h"

namespace tenure::ownership {

// The values of a few shards in one epoch, for a fraction of the work of building a segment's
// table. The entries are sound and start with a checkpoint. Empty unless they settle that epoch.
std::optional<std::vector<Value>> excerpt(ByteView entries, Epoch epoch,
                                          std::span<const uint32_t> indexes);

}  // namespace tenure::ownership
