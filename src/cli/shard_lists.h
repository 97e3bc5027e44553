// The lists of candidates that an operator writes, as SHARDS=SERVERS.
#pragma once

#include <string>

#include "base/result.h"
#include "ownership/lists.h"

namespace tenure::cli {

// Reads the file, unless its name is empty, and then the arguments. The lists rise by shard, and
// no shard has two.
Result<ownership::Lists> read_shard_lists(const std::string& file,
                                          std::span<const std::string> arguments);

}  // namespace tenure::cli
