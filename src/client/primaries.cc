#include "client/primaries.h"

#include <algorithm>

namespace tenure::client {
namespace {

constexpr uint32_t kMostShards = 1 << 30;  // In any pod.

}  // namespace

Reply<std::unique_ptr<Primaries>> Primaries::follow(Client& client, Timeout timeout) {
  return client.ping(timeout).map([&](const v1::PingResponse& pod) {
    return std::unique_ptr<Primaries>(new Primaries(client, pod.shards(), pod.groups()));
  });
}

Primaries::Primaries(Client& client, uint32_t shards, uint32_t groups)
    : values_(shards), epochs_(groups) {
  watch_ = client.watch({}, {.settled = [this](const v1::Settled& settled) { apply(settled); },
                             .ended =
                                 [this](grpc::Status status) {
                                   const std::lock_guard lock(mutex_);
                                   ended_ = std::move(status);
                                   changed_.notify_all();
                                 }});
}

std::optional<Primaries::Owner> Primaries::owner(uint32_t shard) const {
  const std::lock_guard lock(mutex_);
  if (shard >= values_.size()) return std::nullopt;
  const uint64_t epoch = epochs_[shard % epochs_.size()];
  if (epoch == 0) return std::nullopt;
  return Owner{values_[shard].primary, values_[shard].tag, epoch};
}

Reply<void> Primaries::wait_for(uint64_t epoch, Duration timeout) const {
  const auto reached = [&] {
    return std::ranges::all_of(epochs_, [&](uint64_t has) { return has != 0 && has >= epoch; });
  };
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, timeout, [&] { return reached() || !ended_.ok(); });
  if (reached()) return {};
  if (!ended_.ok()) return tl::unexpected(ended_);
  return tl::unexpected(grpc::Status(grpc::DEADLINE_EXCEEDED, "some group has not settled it yet"));
}

void Primaries::apply(const v1::Settled& settled) {
  const int entries =
      std::min({settled.shards_size(), settled.primaries_size(), settled.tags_size()});
  const std::lock_guard lock(mutex_);
  for (int entry = 0; entry < entries; ++entry) {
    if (settled.shards(entry) >= kMostShards) continue;
    // Shards may have been added since the table was made.
    if (settled.shards(entry) >= values_.size()) values_.resize(settled.shards(entry) + 1);
    values_[settled.shards(entry)] = {settled.primaries(entry), settled.tags(entry)};
  }
  epochs_[settled.group()] = settled.epoch();
  changed_.notify_all();
}

}  // namespace tenure::client
