#include "cli/remote/full_status.h"

#include <thread>

#include "base/clock.h"
#include "cli/remote/text.h"

namespace tenure::cli {

client::Reply<v1::StatusResponse> full_status(client::Client& client, Duration patience,
                                              std::span<const uint32_t> shards) {
  constexpr Duration kLookEvery = 100ms;
  for (const Instant give_up = clock_now() + patience;; std::this_thread::sleep_for(kLookEvery)) {
    auto status = client.status();
    if (!status || status->groups().empty()) return status;
    std::vector<bool> is_wanted(status->groups_size(), shards.empty());
    for (const uint32_t shard : shards) is_wanted[shard % is_wanted.size()] = true;
    std::vector<uint32_t> silent;
    bool is_in_vain = false;
    for (int id = 0; id < status->groups_size(); ++id) {
      if (!is_wanted[id] || status->groups(id).led()) continue;
      silent.push_back(id);
      is_in_vain |= status->groups(id).needs_recovery();
    }
    if (silent.empty()) return status;
    if (!is_in_vain && clock_now() < give_up) continue;
    return tl::unexpected(grpc::Status(
        grpc::FAILED_PRECONDITION,
        fmt::format("no leader answers for {}, so nothing is known of the shards there. Repeat "
                    "this once `tenure doctor` finds every group led",
                    name_all("group", silent))));
  }
}

}  // namespace tenure::cli
