// A watch: epochs flow from the Node through a bounded backlog into the client's stream. While the
// backlog is full the Node fetches nothing for this watcher, so a slow one costs only its backlog.

#include <deque>

#include "base/clock.h"
#include "pod/core/daemon_runs.h"
#include "server/api/messages.h"
#include "server/api/methods.h"

namespace tenure::server {
namespace {

// At most 15 bytes each, so a response stays far below a client's default limit of 4 MiB.
constexpr size_t kEntriesPerResponse = 1 << 16;
constexpr size_t kBacklogEntries = 1 << 18;
// For all watches together. Buffers counts an epoch only once the loop has encoded it.
constexpr size_t kPostedEntries = 1 << 19;
// A watcher that takes nothing for this long, with more waiting, is ended.
constexpr Duration kMaxBlocked = 10s;
constexpr Duration kLeastKeepalive = 5ms;

// In entries, with an allowance for a Settled that has none.
size_t weight_of(const pod::Settled& settled) {
  return settled.shards.size() + settled.unchanged.size() + 8;
}

size_t weight_of(const pod::Failover& failover) { return failover.shards.size() + 8; }

size_t weight_of(const Bytes& records) { return records.size() / 8 + 8; }

// For a watcher that takes only a Failover for a new tenure. If it was behind it has missed that,
// and a new run's tenures begin with none.
pod::SharedFailover renewals_as_failover(const pod::Settled& settled) {
  pod::Failover failover{settled.group, settled.epoch};
  for (size_t i = 0; i < settled.shards.size(); ++i) {
    if (!std::ranges::binary_search(settled.renewed, settled.shards[i])) continue;
    failover.shards.push_back(settled.shards[i]);
    failover.primaries.push_back(settled.primaries[i]);
    failover.tags.push_back(settled.tags[i]);
  }
  std::ranges::set_intersection(settled.vacant, settled.renewed,
                                std::back_inserter(failover.vacant));
  return std::make_shared<pod::Failover>(std::move(failover));
}

// It lives on the loop's thread. The Node's thread shares only `backlog_weight_`.
class WatchStream : public Rpc::Stream {
 public:
  WatchStream(Api& api, Rpc& rpc) : api_(api), rpc_(rpc) {}

  template <typename Call>
  void start(const v1::WatchRequest& request, Call call) {
    if (request.keepalive_ms() != 0) {
      keepalive_ = std::clamp<Duration>(request.keepalive_ms() * 1ms, kLeastKeepalive, 1min);
    }
    is_own_without_life_ = !request.has_life() && request.has_primary() &&
                           std::cmp_equal(request.primary(), api_.backend.config.server.id.value);
    is_early_ = request.early() && api_.backend.tuning.fails_over_early;
    handle_ = api_.backend.watch(rpc_.account(), std::move(call), sink(),
                                 handoff(&WatchStream::on_accepted), shedding(api_, rpc_));
    rpc_.on_end([this](bool) { let_go(); });
  }

  size_t share_of_buffers() const override {
    size_t bytes = counted_;
    for (const Encoded& news : backlog_) bytes += Buffers::share_of(news.bytes);
    return bytes;
  }

 private:
  struct Encoded {
    Buffers::Piece bytes;
    size_t weight;
  };

  // A function for any thread, which calls `method` on the loop's unless the watch has ended.
  template <typename... Args>
  std::function<void(Args...)> handoff(void (WatchStream::*method)(Args...)) {
    return rpc_.from_any_thread(api_.loop, std::bind_front(method, this));
  }

  pod::WatchSink sink() {
    return {.settled = sink_for<pod::SharedEpochs>(),
            .lost = handoff(&WatchStream::on_lost),
            .failovers = sink_for<pod::SharedFailovers>(),
            .superseded = handoff(&WatchStream::on_superseded),
            .is_behind = [&api = api_] { return api.posted_for_watches >= kPostedEntries; },
            .records = sink_for<pod::SharedRecords>()};
  }

  template <typename Batch>
  std::function<bool(Batch)> sink_for() {
    const auto take = rpc_.while_open(std::bind_front(&WatchStream::on_news<Batch>, this));
    return [&api = api_, total = backlog_weight_, take](Batch batch) {
      size_t weight = 0;
      for (const auto& news : batch) weight += weight_of(*news);
      const bool full = (*total += weight) >= kBacklogEntries;
      api.posted_for_watches += weight;
      api.loop.post([&api, take, weight, full, batch = std::move(batch)] {
        api.posted_for_watches -= weight;
        take(batch, full);
      });
      return !full;
    };
  }

  void on_accepted(Backend::Reply<void> accepted) {
    if (!accepted) return refuse(rpc_, accepted.error());
    // The client learns at once that its watch stands, even if the first epoch is far off.
    if (!rpc_.writing()) rpc_.write_headers([this] { send(); });
    last_write_ = clock_now();
    if (keepalive_) keep_alive();
  }

  template <typename Batch>
  void on_news(const Batch& batch, bool full) {
    if (is_own_without_life_ && api_.daemon.is_replaced(rpc_.peer())) {
      return refuse(rpc_, {pod::Rejection::Kind::kInvalid, pod::kOldRunMessage});
    }
    if (std::is_same_v<Batch, pod::SharedRecords> && !std::exchange(has_draw_, true)) queue_draw();
    const bool has_company = api_.backend.open_watches() > 1;
    for (const auto& news : batch) {
      backlog_.push_back({api_.encodings.of(news, has_company), weight_of(*news)});
      if constexpr (std::is_same_v<Batch, pod::SharedEpochs>) {
        if (!is_early_ || news->renewed.empty()) continue;
        const pod::SharedFailover failover = renewals_as_failover(*news);
        *backlog_weight_ += weight_of(*failover);
        backlog_.push_back({api_.encodings.of(failover, false), weight_of(*failover)});
      }
    }
    paused_ |= full;
    send();
  }

  void queue_draw() {
    Bytes draw;
    append(draw, api_.backend.layout()->candidates());
    const size_t weight = weight_of(draw);
    *backlog_weight_ += weight;
    backlog_.push_back({api_.encodings.keep(std::move(draw)), weight});
  }

  void on_lost(GroupId group, Epoch first_lost) {
    loss_ = fmt::format("epoch {} of group {} was lost for good; watch again from a later epoch",
                        first_lost, group);
    send();
  }

  void on_superseded(pod::Rejection why) { refuse(rpc_, why); }

  // Watches share their pieces, but each has its own list of them.
  void count_backlog() {
    const size_t bytes = backlog_.size() * sizeof(Encoded);
    api_.buffers.resized(std::exchange(counted_, bytes), bytes);
  }

  void send() {
    count_backlog();
    if (rpc_.writing()) return guard_against_blocking();
    std::vector<Buffers::Piece> response;
    size_t weight = 0;
    while (!backlog_.empty() &&
           (weight == 0 || weight + backlog_.front().weight <= kEntriesPerResponse)) {
      weight += backlog_.front().weight;
      response.push_back(std::move(backlog_.front().bytes));
      backlog_.pop_front();
    }
    count_backlog();
    if (weight > 0) {
      write(std::move(response));
    } else if (loss_) {
      return rpc_.finish(grpc::DATA_LOSS, *loss_);
    }
    if ((*backlog_weight_ -= weight) <= kBacklogEntries / 2 && std::exchange(paused_, false)) {
      api_.backend.resume(handle_);
    }
    if (!backlog_.empty()) guard_against_blocking();
  }

  void write(std::vector<Buffers::Piece> response) {
    last_write_ = clock_now();
    rpc_.write_encoded(std::move(response), [this] { send(); });
  }

  void guard_against_blocking() {
    if (guard_timer_.is_set()) return;
    guard_timer_.set(last_write_ + kMaxBlocked, [this] { end_if_blocked(); });
  }

  void end_if_blocked() {
    if (backlog_.empty()) return;
    if (clock_now() - last_write_ < kMaxBlocked) return guard_against_blocking();
    rpc_.finish(grpc::RESOURCE_EXHAUSTED,
                "this watcher fell too far behind; watch again from the first epoch that it lacks");
    let_go();
  }

  void keep_alive() {
    if (rpc_.finished()) return;
    if (clock_now() - last_write_ < *keepalive_) {
      return keep_alive_at(last_write_ + *keepalive_);
    }
    // By way of the Node's thread: a process whose Node is stuck must fall silent.
    api_.health.ask(rpc_, [this](Rpc&, const auto&) { on_node_running(); });
  }

  void on_node_running() {
    if (!rpc_.writing() && clock_now() - last_write_ >= *keepalive_) write({});
    keep_alive_at(clock_now() + *keepalive_);
  }

  void keep_alive_at(Instant due) {
    keepalive_timer_.set(due, [this] { keep_alive(); });
  }

  // Keeps the handle, and so this watcher's place, for as long as its stream holds any memory.
  void let_go() {
    if (!std::exchange(cancelled_, true)) api_.backend.cancel(handle_);
    backlog_ = {};
    count_backlog();
    guard_timer_.cancel();
    keepalive_timer_.cancel();
  }

  Api& api_;
  Rpc& rpc_;
  Backend::Handle handle_;
  std::deque<Encoded> backlog_;
  size_t counted_ = 0;  // Its own bytes, as Buffers knows them.
  // Of the backlog, and of what is on its way there.
  std::shared_ptr<std::atomic<size_t>> backlog_weight_ = std::make_shared<std::atomic<size_t>>(0);
  std::optional<Duration> keepalive_;
  std::optional<std::string> loss_;
  Instant last_write_;
  RpcLoop::Timer guard_timer_{api_.loop};
  RpcLoop::Timer keepalive_timer_{api_.loop};
  // It follows this server's shards and names no life. On a daemon's connection it is that run's.
  bool is_own_without_life_ = false;
  bool is_early_ = false;
  bool has_draw_ = false;
  bool paused_ = false;
  bool cancelled_ = false;
};

// Two runs of a storage daemon that followed their server like this would be told the same epochs,
// and would fence with them. A reader is no daemon, and a daemon does not begin with history.
bool may_be_nameless_run(const v1::WatchRequest& request, std::optional<Role> role) {
  const bool names_epoch =
      request.from_epoch() != 0 || std::ranges::any_of(request.resume_after(), std::identity());
  return request.has_primary() && request.primary() >= 0 && request.life() == 0 &&
         !request.onlooker() && role >= Role::kWrite && (request.early() || !names_epoch);
}

}  // namespace

void serve_watch(Api& api, Rpc& rpc) {
  rpc.read<v1::WatchRequest>([&](const v1::WatchRequest& request) {
    // It ends the watches of other runs.
    if (request.has_life() && rpc.role() < Role::kWrite) {
      return rpc.finish(
          grpc::PERMISSION_DENIED,
          "a run (a watch with a `life`, or a table with a `primary`) needs the pod's "
          "write token; to look on only, leave `life` out, or turn `exclusive` off");
    }
    if (request.has_life() && refuse_foreign_daemon(api.backend, rpc)) return;
    if (may_be_nameless_run(request, rpc.role())) {
      return rpc.finish(
          grpc::INVALID_ARGUMENT,
          "this watch has a `primary` and names no run. A storage daemon must call Serve, or set "
          "a random `life`; a monitor must set `onlooker`, or use the read token");
    }
    auto& stream = rpc.make_stream<WatchStream>(api);
    if (!wants_records(request)) return stream.start(request, to_call(request));
    Result<pod::FollowCall> call = to_follow_call(request);
    if (!call) return rpc.finish(grpc::INVALID_ARGUMENT, call.error());
    stream.start(request, *std::move(call));
  });
}

}  // namespace tenure::server
