// How commands write for people, and read the lists that people write.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "server/diagnosis/wording.h"

namespace tenure::cli {

using Row = std::vector<std::string>;

// Columns as wide as their widest entries. The first row is the heading.
std::string table(const std::vector<Row>& rows);
// Takes out the columns ZONE and WEIGHT, each if it has only the default.
void drop_default_labels(std::vector<Row>& rows);

// The numbers in a list such as "0-3,7", in its order.
Result<std::vector<uint32_t>> parse_ranges(std::string_view text, size_t most);
// For shards that are to change. It refuses what looks like "250,017" or "250,100-259,999".
Result<std::vector<uint32_t>> parse_shards(std::string_view text, size_t most);

std::string primary_text(int32_t primary);

}  // namespace tenure::cli
