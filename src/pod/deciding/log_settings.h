#pragma once

#include "consensus/environment.h"
#include "pod/core/context.h"

namespace tenure::pod {

// For a group's log, or the map's, by the context's layout.
consensus::Settings settings_for(const Context& context, GroupId group);

}  // namespace tenure::pod
