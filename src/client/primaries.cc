#include "client/primaries.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <map>

#include "base/clock.h"
#include "client/crew.h"
#include "client/folded_table.h"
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
  const auto make = [&](Session& session, std::shared_ptr<const Life> life,
                        std::unique_ptr<const Run> run) {
    return std::unique_ptr<Primaries>(
        new Primaries(session, *pod, std::move(options), std::move(life), std::move(run)));
  };
  const int32_t server = options.primary.value_or(-1);
  if (server < 0 || !options.exclusive) return make(sessions.main(), nullptr, nullptr);
  return address_of_process(client, server, timeout).map([&](const std::string& address) {
    std::shared_ptr<const Life> life = Life::take(server, Life::User::kTable);
    const Run run{life->number, address, pod->pod_id()};
    sessions.act_as(server, run);
    return make(sessions.at(address, run.pod_id), std::move(life), std::make_unique<Run>(run));
  });
}

// Each has a lock of its own, so that a look-up waits for no other group's failover.
struct Primaries::Group {
  Group(uint32_t id, std::optional<int32_t> primary) : id(id), listed(primary) {}

  const GroupTable& table() const {
    return folded ? *folded : static_cast<const GroupTable&>(listed);
  }
  // The watch has turned into a plain one, if it was not one already.
  OwnerTable& stop_folding() {
    if (folded) listed = OwnerTable(*std::exchange(folded, nullptr));
    return listed;
  }
  Folding::Folded fold(const ownership::Records& records);

  const uint32_t id;
  std::mutex mutex;
  std::unique_ptr<FoldedTable> folded;
  OwnerTable listed;
  Instant settled_at = kLongAgo;
  Instant changed_at = kLongAgo;
  bool has_news = false;  // It has folded something that the listener has yet to hear of.
};

Folding::Folded Primaries::Group::fold(const ownership::Records& records) {
  std::unique_lock lock(mutex);
  const uint64_t settled = folded->settled();
  const ownership::Cursor cursor = folded->cursor();
  const Folding::Verdict verdict = folded->take(records);
  if (folded->cursor() != cursor) {
    has_news = true;
    changed_at = clock_now();
  }
  if (folded->settled() > settled) settled_at = changed_at;
  lock.unlock();
  folded->draw_ahead();
  return {verdict, id, std::min(folded->settled(), records.to.epoch.value - 1)};
}

// A callback may destroy the table, and must outlive that itself.
struct Primaries::Listener {
  explicit Listener(TableOptions options) : options(std::move(options)) {}

  const TableOptions options;
  std::atomic<bool> is_gone = false;
};

Primaries::Primaries(Session& session, const v1::PingResponse& pod, TableOptions options,
                     std::shared_ptr<const Life> life, std::unique_ptr<const Run> run)
    : session_(session),
      pod_(pod),
      life_(std::move(life)),
      untaken_run_(std::move(run)),
      crew_(std::make_unique<Crew>()) {
  for (uint32_t id = 0; id < groups(); ++id)
    groups_.push_back(std::make_unique<Group>(id, options.primary));
  v1::WatchRequest request;
  request.set_early(options.early);
  request.set_skip_unchanged(true);
  if (options.primary) request.set_primary(*options.primary);
  if (life_) request.set_life(life_->number);
  request.set_onlooker(!life_);
  listener_ = std::make_shared<Listener>(std::move(options));
  const auto take = [this](const auto& message) { apply(message); };
  Watcher watcher{.settled = take,
                  .ended = [this](grpc::Status why) { end(std::move(why)); },
                  .failover = take,
                  .stalled = [this](grpc::Status why) { note_stall(std::move(why)); },
                  .restarted = [this] { restart(); }};
  // One server's share of a failover is less work than all of its records.
  std::optional<Folding> records = request.has_primary() ? std::nullopt : std::optional(folding());
  watch_ = Watch(session.watch(std::move(request), std::move(watcher), std::move(records)));
}

Primaries::~Primaries() { listener_->is_gone = true; }

template <typename Message>
void Primaries::apply(const Message& message) {
  if (message.group() >= groups()) return;
  if (const auto run = std::move(untaken_run_))
    run->begin_in_program(listener_->options.primary.value());
  Group& group = *groups_[message.group()];
  std::unique_lock lock(group.mutex);
  const OwnerTable::Shards news = group.stop_folding().apply(message);
  group.changed_at = clock_now();
  if (std::is_same_v<Message, v1::Settled>) group.settled_at = group.changed_at;
  lock.unlock();
  if (announce(group.id)) tell(news);
}

Folding Primaries::folding() {
  const auto cursor = [this](uint32_t group) {
    const auto& folded = groups_[group]->folded;
    return encode(folded ? folded->cursor() : ownership::Cursor());
  };
  return {cursor, std::bind_front(&Primaries::fold, this)};
}

bool Primaries::begin_folding(Group& group, const v1::Draw& draw) const {
  const auto candidates = candidates_by(draw);
  if (!candidates) return false;
  const TableOptions& options = listener_->options;
  const std::lock_guard lock(group.mutex);
  group.folded = std::make_unique<FoldedTable>(
      ownership::GroupDraw{*candidates, GroupId(group.id), groups()},
      FoldedTable::Wishes{options.early, options.on_tenure != nullptr});
  return true;
}

std::vector<Folding::Folded> Primaries::fold(const v1::Draw& draw, std::span<const Bytes> batch) {
  std::vector<std::optional<ownership::Records>> decoded;
  std::map<uint32_t, std::vector<size_t>> places;  // In the batch, by group.
  for (const Bytes& bytes : batch) {
    const auto& records = decoded.emplace_back(decode<ownership::Records>(bytes));
    if (!records || records->group.value >= groups()) continue;
    Group& group = *groups_[records->group.value];
    if (group.folded || begin_folding(group, draw)) places[group.id].push_back(decoded.size() - 1);
  }
  const std::vector jobs(places.begin(), places.end());
  std::vector<Folding::Folded> results(batch.size());
  crew_->share_out(jobs.size(), [&](size_t job) {
    Group& group = *groups_[jobs[job].first];
    for (const size_t place : jobs[job].second) results[place] = group.fold(*decoded[place]);
  });

  const std::shared_ptr<Listener> listener = listener_;
  for (size_t job = 0; job < jobs.size() && !listener->is_gone; ++job) {
    Group& group = *groups_[jobs[job].first];
    if (std::exchange(group.has_news, false) && announce(group.id) && listener->options.on_tenure)
      tell(group.folded->take_new_tenures());
  }
  return results;
}

void Primaries::note_stall(grpc::Status why) {
  const std::lock_guard lock(mutex_);
  stalled_ = std::move(why);
}

void Primaries::restart() {
  for (const auto& group : groups_) {
    const std::lock_guard lock(group->mutex);
    group->stop_folding().restart();
  }
}

void Primaries::end(grpc::Status why) {
  std::unique_lock lock(mutex_);
  const bool is_replaced = life_ && why.error_code() == grpc::INVALID_ARGUMENT;
  ended_ = std::move(why);
  has_ended_ = true;
  OwnerTable::Shards lost;
  for (const auto& group : groups_) {
    const std::lock_guard group_lock(group->mutex);
    if (is_replaced) std::ranges::copy(group->listed.clear(), std::back_inserter(lost));
  }
  changed_.notify_all();
  lock.unlock();
  tell(lost);
}

bool Primaries::announce(uint32_t group) {
  std::unique_lock lock(mutex_);
  changed_.notify_all();
  lock.unlock();
  const std::shared_ptr<Listener> listener = listener_;
  if (listener->options.on_news) listener->options.on_news(group);
  return !listener->is_gone;
}

void Primaries::tell(const std::vector<uint32_t>& shards) {
  const std::shared_ptr<Listener> listener = listener_;
  if (!listener->options.on_tenure) return;
  for (const uint32_t shard : shards) {
    const std::optional<Owner> owner = last_known(shard);
    listener->options.on_tenure(shard, listener->options.primary ? owner : owner.value_or(Owner()));
    if (listener->is_gone) return;
  }
}

Owner Primaries::with_token(Owner owner) const {
  if (life_) owner.token = owner.since;
  return owner;
}

Reply<Owner> Primaries::owner(uint32_t shard) const {
  Group& group = *groups_[shard % groups()];
  std::unique_lock lock(group.mutex);
  if (!is_current(group)) {
    const uint64_t settled = group.table().settled();
    lock.unlock();
    return tl::unexpected(why_not_current(group.id, settled));
  }
  if (const auto owner = group.table().owner(shard)) return with_token(*owner);
  return tl::unexpected(grpc::Status(grpc::NOT_FOUND, "the table has no such shard"));
}

// It is worked out here, since the client's own thread may be what has stopped.
bool Primaries::is_current(const Group& group) const {
  const Instant now = clock_now();
  const Duration epoch_length = pod_.epoch_ms() * 1ms;
  const Duration limit = longest_wait(epoch_length, session_.options().stale_after);
  const uint64_t settled = group.table().settled();
  // Epochs that keep coming may still be old ones, out of a backlog.
  const WallTime tick(Duration(pod_.genesis_unix_ns()) + epoch_length * settled);
  // A log that is ahead of time goes at half pace, and no clock shows how far it has come.
  const uint64_t lacked = std::max(session_.epoch_ahead(group.id), settled) - settled;
  const bool behind =
      session_.pod_time(now).value_or(tick) - tick > limit + session_.lag_of(group.id) ||
      lacked > static_cast<uint64_t>(limit / (2 * epoch_length));
  return !has_ended_ && group.settled_at >= now - limit && !behind;
}

grpc::Status Primaries::why_not_current(uint32_t group, uint64_t settled) const {
  const std::lock_guard lock(mutex_);
  if (!ended_.ok()) return ended_;
  if (!stalled_.ok()) return stalled_;
  if (settled == 0) return {grpc::UNAVAILABLE, "the table has not filled yet"};
  return {grpc::UNAVAILABLE,
          fmt::format("the table has nothing of group {} after epoch {}", group, settled)};
}

std::optional<Owner> Primaries::last_known(uint32_t shard) const {
  Group& group = *groups_[shard % groups()];
  const std::lock_guard lock(group.mutex);
  const std::optional<Owner> owner = group.table().owner(shard);
  return owner ? std::optional(with_token(*owner)) : std::nullopt;
}

Primaries::AsOf Primaries::for_each_in(uint32_t group, const VisitOwner& visit) const {
  Group& own = *groups_.at(group);
  const std::lock_guard lock(own.mutex);
  if (life_) {
    own.table().for_each([&](uint32_t shard, Owner owner) { visit(shard, with_token(owner)); });
  } else {
    own.table().for_each(visit);
  }
  return {own.table().settled(), own.changed_at};
}

Reply<void> Primaries::wait_for(uint64_t epoch, Duration timeout) const {
  const auto has_it = [&](const auto& group) {
    const std::lock_guard lock(group->mutex);
    return group->table().settled() >= std::max<uint64_t>(epoch, 1);
  };
  auto lacking = groups_.begin();
  const auto reached = [&] {
    lacking = std::find_if_not(lacking, groups_.end(), has_it);
    return lacking == groups_.end();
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
