#include "pod/asking/shared_status.h"

namespace tenure::pod {
namespace {

// A leader's pass takes about 40 ns a shard, and the rest between two askings ten times that. Each
// cell's leader passes over its own part, but after a fault a few leaders may have all the parts.
Duration rest_after_asking(const Layout& layout) {
  constexpr uint32_t kShardsPerMsOfRest = 2'500;
  constexpr uint32_t kMostLeadersCounted = 4;
  const uint32_t leaders = std::min<uint32_t>(layout.cells(), kMostLeadersCounted);
  return layout.shape().shards / (kShardsPerMsOfRest * leaders) * 1ms;
}

}  // namespace

Accepted SharedStatus::take(CallId id, Done done) {
  if (calls_.size() >= kMaxOpenCalls) return overloaded("calls");
  calls_.emplace(id, std::move(done));
  if (askings_ > 0 || context_.now() < rests_until_) return {};
  return ask_for_all().map_error([&](Rejection why) {
    cancel(id);
    return why;
  });
}

// If it is refused, the next beat tries again.
void SharedStatus::beat() {
  if (context_.now() < rests_until_) return;
  if (calls_.upper_bound(asked_through_) != calls_.end()) static_cast<void>(ask_for_all());
}

Accepted SharedStatus::ask_for_all() {
  const CallId id = call_ids_.next();
  const auto answer = [this, id](PodStatus status) {
    --askings_;
    rests_until_ = context_.now() + rest_after_asking(context_.layout);
    const auto shared = std::make_shared<const PodStatus>(std::move(status));
    while (!calls_.empty() && calls_.begin()->first < id) {
      calls_.extract(calls_.begin()).mapped()(shared);
    }
  };
  return splitter_.status(id, answer, {.counts_primaries = true}).map([&] {
    ++askings_;
    asked_through_ = id;
  });
}

}  // namespace tenure::pod
