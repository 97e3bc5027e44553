#include "client/primaries.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>

#include "base/clock.h"
#include "client/life.h"
#include "client/owner_table.h"
#include "client/progress.h"
#include "client/sessions.h"

namespace tenure::client {

namespace {

Reply<std::string> address_of_process(Client& client, uint32_t server, Timeout timeout) {
  const Options& options = client.options();
  if (options.keeps_to_one_server()) return options.servers[0];
  if (!options.learn_servers && server < options.servers.size()) return options.servers[server];
  if (!options.learn_servers) {
    return tl::unexpected(grpc::Status(grpc::INVALID_ARGUMENT,
                                       fmt::format("server {} is not among those listed", server)));
  }
  return client.status(timeout).and_then([&](const v1::StatusResponse& pod) -> Reply<std::string> {
    const auto own = std::ranges::find(pod.servers(), server, &v1::StatusResponse::Server::id);
    if (own != pod.servers().end() && !own->grpc().empty()) return own->grpc();
    return tl::unexpected(
        grpc::Status(grpc::NOT_FOUND,
                     fmt::format("server {} knows of no server {}", pod.answered_by(), server)));
  });
}

}  // namespace

Reply<std::unique_ptr<Primaries>> Primaries::follow(Client& client, TableOptions options,
                                                    Timeout timeout) {
  const Reply<v1::PingResponse> pod = client.ping(timeout);
  if (!pod) return tl::unexpected(pod.error());
  Sessions& sessions = *client.sessions_;
  const auto make = [&](Session& session, std::shared_ptr<const Life> life) {
    return std::unique_ptr<Primaries>(
        new Primaries(session, *pod, std::move(options), std::move(life)));
  };
  const int32_t server = options.primary.value_or(-1);
  if (server < 0 || !options.exclusive) return make(sessions.main(), nullptr);
  return address_of_process(client, server, timeout).map([&](const std::string& address) {
    std::shared_ptr<const Life> life = Life::take(server, Life::User::kTable);
    const Run run{life->number, address, pod->pod_id()};
    run.begin_in_program(server);
    sessions.act_as(server, run);
    return make(sessions.at(address, run.pod_id), std::move(life));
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
  tell(news);
}

void Primaries::end(grpc::Status why) {
  std::unique_lock lock(mutex_);
  const bool is_replaced = life_ && why.error_code() == grpc::INVALID_ARGUMENT;
  const OwnerTable::Shards lost = is_replaced ? owner_table_->clear() : OwnerTable::Shards();
  ended_ = std::move(why);
  changed_.notify_all();
  lock.unlock();
  tell(lost);
}

void Primaries::tell(const std::vector<uint32_t>& shards) {
  if (!on_tenure_) return;
  // Only this thread changes the table. A callback may destroy it, and must outlive that itself.
  const std::shared_ptr<Listener> listener = on_tenure_;
  for (const uint32_t shard : shards) {
    listener->call(shard, look_up(shard));
    if (listener->is_gone) return;
  }
}

std::optional<Owner> Primaries::look_up(uint32_t shard) const {
  std::optional<Owner> owner = owner_table_->owner(shard);
  if (owner && life_) owner->token = owner->since;
  return owner;
}

Primaries::Primaries(Session& session, const v1::PingResponse& pod, TableOptions options,
                     std::shared_ptr<const Life> life)
    : session_(session),
      pod_(pod),
      life_(std::move(life)),
      owner_table_(std::make_unique<OwnerTable>(pod.groups(), options.primary)),
      heard_at_(pod.groups(), kLongAgo) {
  if (options.on_tenure) on_tenure_ = std::make_shared<Listener>(std::move(options.on_tenure));
  v1::WatchRequest request;
  request.set_early(options.early);
  request.set_skip_unchanged(true);
  if (options.primary) request.set_primary(*options.primary);
  if (life_) request.set_life(life_->number);
  const auto take = [this](const auto& message) { apply(message); };
  Watcher watcher{.settled = take,
                  .ended = [this](grpc::Status why) { end(std::move(why)); },
                  .failover = take,
                  .stalled =
                      [this](grpc::Status why) {
                        const std::lock_guard lock(mutex_);
                        stalled_ = std::move(why);
                        changed_.notify_all();
                      },
                  .restarted =
                      [this] {
                        const std::lock_guard lock(mutex_);
                        owner_table_->restart();
                      }};
  watch_ = Watch(session.watch(std::move(request), std::move(watcher)));
}

Primaries::~Primaries() {
  if (on_tenure_) on_tenure_->is_gone = true;
}

Reply<Owner> Primaries::owner(uint32_t shard) const {
  const std::lock_guard lock(mutex_);
  if (grpc::Status status = currency(shard % pod_.groups()); !status.ok()) {
    return tl::unexpected(std::move(status));
  }
  if (const auto owner = look_up(shard)) return *owner;
  return tl::unexpected(grpc::Status(grpc::NOT_FOUND, "the table has no such shard"));
}

// It is worked out here, since the client's own thread may be what has stopped.
grpc::Status Primaries::currency(uint32_t group) const {
  if (!ended_.ok()) return ended_;
  const Duration epoch_length = pod_.epoch_ms() * 1ms;
  const Duration limit = longest_wait(epoch_length, session_.options().stale_after);
  const uint64_t settled = owner_table_->settled(group);
  // Epochs that keep coming may still be old ones, out of a backlog.
  const WallTime tick(Duration(pod_.genesis_unix_ns()) + epoch_length * settled);
  // A log that is ahead of time goes at half pace, and no clock shows how far it has come.
  const uint64_t lacked = std::max(session_.epoch_ahead(group), settled) - settled;
  const bool behind = session_.pod_time().value_or(tick) - tick > limit + session_.lag_of(group) ||
                      lacked > static_cast<uint64_t>(limit / (2 * epoch_length));
  if (heard_at_[group] >= clock_now() - limit && !behind) return grpc::Status::OK;
  if (!stalled_.ok()) return stalled_;
  if (settled == 0) return {grpc::UNAVAILABLE, "the table has not filled yet"};
  return {grpc::UNAVAILABLE,
          fmt::format("the table has nothing of group {} after epoch {}", group, settled)};
}

std::optional<Owner> Primaries::last_known(uint32_t shard) const {
  const std::lock_guard lock(mutex_);
  return look_up(shard);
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
