#include "lab/bench/pod/reshard.h"

#include <algorithm>

#include "client/client.h"
#include "lab/bench/sleep.h"

namespace tenure::bench {
namespace {

constexpr Duration kAskAgainAfter = 20ms;

v1::ChangeRequest request_for(uint32_t total, const Reshard& reshard) {
  v1::ChangeRequest request;
  request.mutable_shards()->set_total(total);
  for (const auto& [shard, servers] : reshard.candidates) {
    auto& choice = *request.mutable_shards()->add_candidates();
    choice.set_shard(shard);
    choice.mutable_servers()->Add(servers.begin(), servers.end());
  }
  return request;
}

// An epoch from which every group seals by this map. 0 until there is one.
Epoch in_force_from(const v1::StatusResponse& status, uint64_t version) {
  Epoch from;
  for (const auto& group : status.groups()) {
    if (group.map_version() < version) return {};
    from = std::max(from, Epoch(group.settled_epoch()));
  }
  return from;
}

}  // namespace

Result<Epoch> reshard_pod(const client::Options& options, uint32_t total, const Reshard& reshard,
                          const std::stop_token& stop) {
  const auto client = client::Client::open(options);
  if (!client) return tl::unexpected(client.error());
  const v1::ChangeRequest request = request_for(total, reshard);
  std::optional<uint64_t> version;
  std::string trouble;
  do {
    if (version) {
      const Epoch from =
          (*client)
              ->status()
              .map([&](const auto& status) { return in_force_from(status, *version); })
              .value_or(Epoch(0));
      if (from != Epoch(0)) return from;
      trouble = "some group never sealed by the new map";
    } else if (const auto changed = (*client)->change(request); !changed) {
      trouble = changed.error().error_message();
    } else if (changed->verdict() == v1::ChangeResponse::DECIDED) {
      version = changed->map_version();
    } else {
      trouble = changed->reason();
    }
  } while (sleep_until(clock_now() + kAskAgainAfter, stop));
  return fail("the shards could not be changed: {}", trouble);
}

}  // namespace tenure::bench
