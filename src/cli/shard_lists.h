// The lists of servers that an operator writes for shards, as SHARDS=SERVERS.
#pragma once

#include <string>

#include "base/result.h"
#include "ownership/lists.h"

namespace tenure::cli {

// The lists rise by shard, and no shard has two.
struct ShardLists : ownership::Lists {
  // Where the list at that place was written: a file and its line, or an argument.
  std::string origin_of(size_t place) const;

  std::string file;
  std::vector<std::string> arguments;
  std::vector<int32_t> origins;  // By place: a line from 1 on, or an argument from 0 down.
};

// Reads the file, unless its name is empty, and then the arguments.
Result<ShardLists> read_shard_lists(const std::string& file,
                                    std::span<const std::string> arguments);

}  // namespace tenure::cli
