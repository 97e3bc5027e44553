#include "pod/asking/releases.h"

#include <map>

namespace tenure::pod {

void Releases::listen(Listener listener) {
  listener_ = std::move(listener);
  daemons_.set_stream(listener_ ? DaemonSign::Stream::kOpen : DaemonSign::Stream::kNone);
}

// Only its own word shows that a daemon has let go. Without Serve, that is its word that it leaves.
void Releases::take(const ReleaseAsk& ask) {
  if (listener_) return listener_(ask);
  if (!ask.needs_answer || !daemons_.has_left()) return;
  std::vector<Tenure> tenures;
  tenures.reserve(ask.moves.size());
  for (const ReleaseAsk::Move& move : ask.moves) tenures.push_back({move.shard, move.epoch});
  send(tenures, /*is_by_process=*/true);
}

void Releases::send(std::span<const Tenure> tenures, bool is_by_process) {
  constexpr size_t kMostTenuresInQuery = 1 << 13;
  std::map<GroupId, std::vector<HandOverRequest>> by_group;
  for (const auto& [shard, token] : tenures) {
    std::vector<HandOverRequest>& requests = by_group[context_.layout.group_of_shard(shard)];
    if (requests.empty() || requests.back().tenures.size() == kMostTenuresInQuery)
      requests.push_back({context_.self, {}, is_by_process});
    requests.back().tenures.push_back({context_.layout.index_of_shard(shard), token});
  }
  // Nobody serves these shards meanwhile, so each request is repeated until a leader has answered.
  const auto is_answer = [](Reply& reply) { return std::holds_alternative<Ruling>(reply); };
  for (auto& [group, requests] : by_group) {
    for (HandOverRequest& request : requests)
      router_.ask(group, std::move(request), kLongAgo, is_answer);
  }
}

}  // namespace tenure::pod
