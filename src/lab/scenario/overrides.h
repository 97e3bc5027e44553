#pragma once

#include <toml++/toml.h>

#include "base/result.h"

namespace tenure::scenario {

// Applies KEY=VALUE, where KEY is a path such as "load.batch" or "fault.0.pick". A VALUE that is
// not TOML is taken as a string. Whether the key and the value make sense is not judged here.
Result<> apply_override(toml::table& root, std::string_view assignment);

}  // namespace tenure::scenario
