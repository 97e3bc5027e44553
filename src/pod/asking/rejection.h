#pragma once

#include "base/result.h"
#include "pod/calls.h"

namespace tenure::pod {

using Accepted = tl::expected<void, Rejection>;

template <typename... Args>
Accepted invalid(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(
      Rejection{Rejection::Kind::kInvalid, fmt::format(format, std::forward<Args>(args)...)});
}

inline Accepted overloaded(std::string_view what) {
  return tl::unexpected(
      Rejection{Rejection::Kind::kOverloaded,
                fmt::format("this server has too many {} open; try later, or another", what)});
}

inline Accepted busy_for(Duration retry_after) {
  return tl::unexpected(Rejection{Rejection::Kind::kOverloaded, kBusyMessage, retry_after});
}

}  // namespace tenure::pod
