#pragma once

#include "base/result.h"
#include "ownership/table.h"
#include "pod/calls.h"
#include "pod/layout.h"

namespace tenure::pod {

using Accepted = tl::expected<void, Rejection>;

template <typename... Args>
Accepted invalid(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(
      Rejection{Rejection::Kind::kInvalid, fmt::format(format, std::forward<Args>(args)...)});
}

// For a number that is beyond this process's map. No map has `most` of such things or more.
inline Accepted unknown(std::string_view what, int64_t number, uint32_t count, int64_t most) {
  const bool may_exist = number >= 0 && number < most;
  return tl::unexpected(
      Rejection{may_exist ? Rejection::Kind::kBeyondMap : Rejection::Kind::kInvalid,
                fmt::format("there is no {} {}: the last is {}", what, number, count - 1)});
}

inline Accepted unknown_server(const Layout& layout, int64_t server) {
  return unknown("server", server, layout.servers(), kMaxServers);
}

// Created shards lie beyond the map's last, with gaps between them.
inline Accepted unknown_shard(const Layout& layout, uint32_t shard, bool pod_has_created) {
  Accepted rejected = unknown("shard", shard, layout.shape().shards,
                              int64_t{ownership::kMaxShardsPerGroup} * layout.groups());
  if (pod_has_created)
    rejected.error().message =
        fmt::format("there is no shard {}: none has been created with that number", shard);
  return rejected;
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
