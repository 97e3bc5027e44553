#include "pod/asking/backoffs.h"

#include <algorithm>
#include <array>

namespace tenure::pod {

void Backoffs::grant(GroupId group, Duration length) {
  ends_.resize(context_.layout.groups(), kLongAgo);
  ends_[group.value] =
      context_.clock.unslowed() + std::clamp(length, 0ns, context_.layout.shape().epoch);
}

Duration Backoffs::of(GroupId group) const {
  if (group.value >= ends_.size()) return Duration::zero();
  return std::max(ends_[group.value], context_.clock.unslowed()) - context_.clock.unslowed();
}

Duration Backoffs::of_most(std::span<const uint32_t> shards) const {
  if (ends_.empty() || shards.empty()) return Duration::zero();
  std::array<Duration, 31> sample;
  for (size_t i = 0; i < sample.size(); ++i) {
    sample[i] = of(context_.layout.group_of_shard(shards[i * shards.size() / sample.size()]));
  }
  const auto middle = sample.begin() + sample.size() / 2;
  std::ranges::nth_element(sample, middle);
  return *middle;
}

}  // namespace tenure::pod
