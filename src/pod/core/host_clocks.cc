#include "pod/core/host_clocks.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "consensus/quorum.h"

namespace tenure::pod {
namespace {

using Times = absl::InlinedVector<WallTime, 16>;

// Counting from 1.
std::optional<WallTime> nth_latest(Times times, size_t n) {
  if (n > times.size()) return std::nullopt;
  std::ranges::nth_element(times, times.begin() + n - 1, std::greater());
  return times[n - 1];
}

}  // namespace

void HostClocks::note(ServerId host, WallTime time, Instant asked, Instant answered) {
  const Duration least = time.time_since_epoch() - answered.time_since_epoch();
  const Duration most = time.time_since_epoch() - asked.time_since_epoch();
  Reading& reading = readings_[host];
  // A reply that has waited says little. So the best estimate stands until one contradicts it.
  const bool stands = answered - reading.taken <= shelf_life_ && reading.offset <= most;
  reading = {stands ? std::max(reading.offset, least) : least, answered};
  last_.at = kNever;
}

std::optional<WallTime> HostClocks::time_of(ServerId host, Instant now) const {
  const auto found = readings_.find(host);
  if (found == readings_.end() || now - found->second.taken > shelf_life_) return std::nullopt;
  return WallTime(now.time_since_epoch() + found->second.offset);
}

std::optional<WallTime> HostClocks::reached_by_majority(std::span<const ServerId> hosts,
                                                        Instant now) const {
  if (last_.at == now && std::ranges::equal(last_.hosts, hosts)) return last_.time;
  Times times;
  for (const ServerId host : hosts) {
    if (const auto time = time_of(host, now)) times.push_back(*time);
  }
  last_.at = now;
  last_.hosts.assign(hosts.begin(), hosts.end());
  return last_.time = nth_latest(std::move(times), consensus::majority_of(hosts.size()));
}

std::optional<WallTime> HostClocks::median(size_t at_least, Instant now) const {
  Times times;
  for (const auto& [host, reading] : readings_) {
    if (const auto time = time_of(host, now)) times.push_back(*time);
  }
  const size_t count = std::max(times.size(), at_least);
  return times.size() < count ? std::nullopt : nth_latest(times, consensus::majority_of(count));
}

}  // namespace tenure::pod
