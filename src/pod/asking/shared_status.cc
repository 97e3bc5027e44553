#include "pod/asking/shared_status.h"

namespace tenure::pod {
namespace {

// The rest between two askings is about twenty times as long as the leaders' passes take.
constexpr uint32_t kShardsPerMsOfRest = 10'000;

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
    rests_until_ = context_.now() + context_.layout.shape().shards / kShardsPerMsOfRest * 1ms;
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
