#include "client/primaries.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>

#include "base/clock.h"
#include "client/life.h"
#include "client/owner_table.h"
#include "client/progress.h"

namespace tenure::client {

Reply<std::unique_ptr<Primaries>> Primaries::follow(Client& client, TableOptions options,
                                                    Timeout timeout) {
  const Options& reach = client.options();
  if (options.exclusive && (!options.primary || reach.servers.size() != 1 || reach.learn_servers)) {
    return tl::unexpected(grpc::Status(
        grpc::INVALID_ARGUMENT,
        "an exclusive table needs `primary`, and a client that keeps to that server's process"));
  }
  return client.ping(timeout).map([&](const v1::PingResponse& pod) {
    return std::unique_ptr<Primaries>(new Primaries(client, pod, std::move(options)));
  });
}

struct Primaries::Listener {
  explicit Listener(decltype(TableOptions::on_tenure) on_tenure) : call(std::move(on_tenure)) {}

  decltype(TableOptions::on_tenure) call;
  std::atomic<bool> is_gone = false;
};

template <typename Message>
void Primaries::apply(const Message& message) {
  std::unique_lock lock(mutex_);
  const OwnerTable::Shards news = owner_table_->apply(message);
  if (std::is_same_v<Message, v1::Settled>) heard_at_[message.group()] = clock_now();
  lock.unlock();
  changed_.notify_all();
  if (!on_tenure_) return;
  // Only this thread changes the table. A callback may destroy it, and must outlive that itself.
  const std::shared_ptr<Listener> listener = on_tenure_;
  for (const uint32_t shard : news) {
    listener->call(shard, owner_table_->owner(shard));
    if (listener->is_gone) return;
  }
}

Primaries::Primaries(Client& client, const v1::PingResponse& pod, TableOptions options)
    : client_(client),
      pod_(pod),
      owner_table_(std::make_unique<OwnerTable>(pod.groups(), options.primary)),
      heard_at_(pod.groups(), kLongAgo) {
  if (options.on_tenure) on_tenure_ = std::make_shared<Listener>(std::move(options.on_tenure));
  v1::WatchRequest request;
  request.set_early(options.early);
  request.set_skip_unchanged(true);
  if (options.primary) request.set_primary(*options.primary);
  if (options.exclusive) {
    life_ = Life::take(*options.primary, Life::User::kTable);
    request.set_life(life_->number);
  }
  const auto note_in = [this](grpc::Status& noted) {
    return [this, &noted](grpc::Status status) {
      const std::lock_guard lock(mutex_);
      noted = std::move(status);
      changed_.notify_all();
    };
  };
  const auto take = [this](const auto& message) { apply(message); };
  watch_ = client.watch(std::move(request), {.settled = take,
                                             .ended = note_in(ended_),
                                             .failover = take,
                                             .stalled = note_in(stalled_),
                                             .restarted = [this] {
                                               const std::lock_guard lock(mutex_);
                                               owner_table_->restart();
                                             }});
}

Primaries::~Primaries() {
  if (on_tenure_) on_tenure_->is_gone = true;
}

Reply<Owner> Primaries::owner(uint32_t shard) const {
  const std::lock_guard lock(mutex_);
  if (grpc::Status status = currency(shard % pod_.groups()); !status.ok()) {
    return tl::unexpected(std::move(status));
  }
  if (const auto owner = owner_table_->owner(shard)) return *owner;
  return tl::unexpected(grpc::Status(grpc::NOT_FOUND, "the table has no such shard"));
}

// It is worked out here, since the client's own thread may be what has stopped.
grpc::Status Primaries::currency(uint32_t group) const {
  if (!ended_.ok()) return ended_;
  const Duration epoch_length = pod_.epoch_ms() * 1ms;
  const Duration limit = longest_wait(epoch_length, client_.options().stale_after);
  const uint64_t settled = owner_table_->settled(group);
  // Epochs that keep coming may still be old ones, out of a backlog.
  const WallTime tick(Duration(pod_.genesis_unix_ns()) + epoch_length * settled);
  // A log that is ahead of time goes at half pace, and no clock shows how far it has come.
  const uint64_t lacked = std::max(client_.epoch_ahead(group), settled) - settled;
  const bool behind = client_.pod_time().value_or(tick) - tick > limit + client_.lag_of(group) ||
                      lacked > static_cast<uint64_t>(limit / (2 * epoch_length));
  if (heard_at_[group] >= clock_now() - limit && !behind) return grpc::Status::OK;
  if (!stalled_.ok()) return stalled_;
  if (settled == 0) return {grpc::UNAVAILABLE, "the table has not filled yet"};
  return {grpc::UNAVAILABLE,
          fmt::format("the table has nothing of group {} after epoch {}", group, settled)};
}

std::optional<Owner> Primaries::last_known(uint32_t shard) const {
  const std::lock_guard lock(mutex_);
  return owner_table_->owner(shard);
}

Reply<void> Primaries::wait_for(uint64_t epoch, Duration timeout) const {
  const auto reached = [&] {
    for (uint32_t group = 0; group < pod_.groups(); ++group) {
      if (owner_table_->settled(group) < std::max<uint64_t>(epoch, 1)) return false;
    }
    return true;
  };
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, timeout, [&] { return reached() || !ended_.ok(); });
  if (reached()) return {};
  if (!ended_.ok()) return tl::unexpected(ended_);
  return tl::unexpected(
      grpc::Status(grpc::DEADLINE_EXCEEDED,
                   stalled_.ok() ? "some group has not settled it yet" : stalled_.error_message()));
}

}  // namespace tenure::client
