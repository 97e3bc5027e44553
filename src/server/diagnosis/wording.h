// How findings name several servers or groups.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace tenure {

// As "0-3,7", or "-" for none.
std::string ranges(std::vector<uint32_t> numbers);
// As "group 3" or "groups 3-5".
std::string name_all(std::string_view noun, const std::vector<uint32_t>& numbers);

}  // namespace tenure
