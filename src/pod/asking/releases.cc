#include "pod/asking/releases.h"

#include <map>

namespace tenure::pod {

void Releases::listen(Listener listener) {
  listener_ = std::move(listener);
  daemons_.set_stream(listener_ ? DaemonSign::Stream::kOpen : DaemonSign::Stream::kNone);
}

// Only its own word shows that a daemon has let go, so nobody answers for one that does not listen.
void Releases::take(const ReleaseAsk& ask) {
  if (listener_) listener_(ask);
}

void Releases::release(std::span<const Tenure> tenures) {
  std::map<GroupId, std::vector<HandOverRequest>> by_group;
  for (const auto& [shard, token] : tenures) {
    std::vector<HandOverRequest>& requests = by_group[context_.layout.group_of_shard(shard)];
    if (requests.empty() || requests.back().tenures.size() == HandOverRequest::kMostTenures)
      requests.push_back({context_.self});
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
