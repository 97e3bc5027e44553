// A blank machine must not pass for a copy in sync. Each set is changed at the version that was
// read, so one that has meanwhile come to rely on the server is not emptied.

#include "cli/server.h"

namespace tenure::cli {
namespace {

constexpr uint32_t kSetsInCall = 1 << 16;
constexpr int kMostRounds = 8;

Result<v1::SetCandidatesRequest> sets_without(client::Client& client, const Replacement& blank,
                                              const v1::GetCandidatesRequest& shards) {
  const auto sets = client.candidates(shards);
  if (!sets) return fail("the sets cannot be read: {}", sets.error().error_message());
  v1::SetCandidatesRequest drop;
  drop.set_force(true);
  for (int i = 0; i < sets->candidates_size(); ++i) {
    const auto& set = sets->candidates(i);
    if (set.version() == 0 || !std::ranges::count(set.servers(), blank.id)) continue;
    // The pod has looked for sets in doubt only if not forced, and a change would end the doubt.
    if (blank.force && set.lost_through() != 0) continue;
    if (set.servers_size() == 1) {
      if (blank.force) continue;
      return fail("it now has the last copy in sync of shard {}. --force gives that up",
                  shards.shards(i));
    }
    auto& entry = *drop.add_entries();
    entry.set_shard(shards.shards(i));
    entry.set_version(set.version());
    for (const uint32_t server : set.servers()) {
      if (server != blank.id) entry.add_servers(server);
    }
  }
  return drop;
}

Result<> drop_from(client::Client& client, const Replacement& blank,
                   const v1::GetCandidatesRequest& shards) {
  for (int round = 0;; ++round) {
    const auto drop = sets_without(client, blank, shards);
    if (!drop) return tl::unexpected(drop.error());
    if (drop->entries().empty()) return {};
    if (round == kMostRounds) {
      return fail("it cannot be taken out of the set of shard {}. Drain it, and try again",
                  drop->entries(0).shard());
    }
    const auto answers = client.set_candidates(*drop);
    if (!answers) return fail("{}", answers.error().error_message());
  }
}

}  // namespace

Result<> drop_from_sets(Changing& changing, const Replacement& replacement) {
  const auto status = changing.status();
  if (!status) return tl::unexpected(status.error());
  for (uint32_t first = 0; first < status->shards(); first += kSetsInCall) {
    v1::GetCandidatesRequest shards;
    shards.set_partial(replacement.force);
    const uint32_t end = std::min(first + kSetsInCall, status->shards());
    for (uint32_t shard = first; shard < end; ++shard) shards.add_shards(shard);
    if (auto dropped = drop_from(changing.target.client, replacement, shards); !dropped) {
      return fail("server {} is not replaced, and no blank machine may take its place yet: {}",
                  replacement.id, dropped.error());
    }
  }
  return {};
}

}  // namespace tenure::cli
