#pragma once

#include <fmt/core.h>

#include <string>
#include <tl/expected.hpp>

namespace tenure {

// A value, or a message that tells a person what went wrong and what to do next.
template <typename T = void>
using Result = tl::expected<T, std::string>;

template <typename... Args>
tl::unexpected<std::string> fail(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace tenure
