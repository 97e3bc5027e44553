#pragma once

#include "pod/world.h"

namespace tenure::fabric {

// Half of the cores that this program may use, up to one for each group of a usual cell. Each piece
// of work beyond the first gets a thread of its own, which ends with it.
pod::Cores cores_for_node();

}  // namespace tenure::fabric
