#include "lab/bench/pod/own_watches.h"

#include <deque>

#include "base/clock.h"
#include "client/servers.h"
#include "lab/bench/pod/columns.h"

namespace tenure::bench {
namespace {

// Real servers would not wait for each other, so even a small pod's watches get this many.
constexpr size_t kOwnWatchThreads = 16;
constexpr Duration kRewatchPause = 200ms;

// The watches of a run of servers.
class OwnWatches {
 public:
  OwnWatches(std::unique_ptr<client::Loop> loop, client::Options options,
             const client::Access& access, OwnWatchSink& sink, size_t first, size_t end)
      : options_(std::move(options)),
        sink_(sink),
        loop_(std::move(loop)),
        servers_(*loop_, options_, access, 0) {
    for (size_t server = first; server < end; ++server) watches_.push_back({ServerId(server)});
    loop_->start([this] { return reopen_ended(); });
  }
  OwnWatches(const OwnWatches&) = delete;
  OwnWatches& operator=(const OwnWatches&) = delete;
  ~OwnWatches() {
    loop_->stop([this] { watches_.clear(); });
  }

 private:
  struct Watch {
    ServerId server;
    client::Attempt stream;
    bool ended = true;
    bool heard = false;
  };

  Instant reopen_ended() {
    if (clock_now() < reopen_at_) return reopen_at_;
    for (Watch& watch : watches_) {
      if (!std::exchange(watch.ended, false)) continue;
      v1::WatchRequest request;
      request.set_primary(static_cast<int32_t>(watch.server.value));
      request.set_early(true);
      request.set_onlooker(true);
      watch.heard = false;
      watch.stream = servers_.watch(
          watch.server.value, request,
          [this, &watch](const v1::WatchResponse& response) { pass_on(watch, response); },
          [&watch](const grpc::Status&) { watch.ended = true; }, client::Unconnected::kWait);
    }
    return reopen_at_ = clock_now() + kRewatchPause;
  }

  void pass_on(Watch& watch, const v1::WatchResponse& response) {
    if (!std::exchange(watch.heard, true)) sink_.on_stream(watch.server);
    std::vector<Failover> failovers;
    for (const v1::Failover& one : response.failovers())
      copy_columns(one, failovers.emplace_back());
    if (!failovers.empty()) sink_.on_failovers(watch.server, std::move(failovers));
    const size_t size = response.settled_size();
    epochs_.resize(std::max(epochs_.size(), size));
    auto out = epochs_.begin();
    for (const v1::Settled& settled : response.settled()) copy_columns(settled, *out++);
    sink_.on_settled(watch.server, std::span(epochs_).first(size));
  }

  client::Options options_;
  OwnWatchSink& sink_;
  std::unique_ptr<client::Loop> loop_;
  client::Servers servers_;
  std::vector<Watch> watches_;
  std::vector<pod::Settled> epochs_;  // Kept for the sake of its memory.
  Instant reopen_at_ = kLongAgo;
};

}  // namespace

Result<std::shared_ptr<void>> start_own_watches(const client::Options& options,
                                                OwnWatchSink& sink) {
  const Result<client::Access> access = client::Access::from(options);
  if (!access) return tl::unexpected(access.error());
  auto threads = std::make_shared<std::deque<OwnWatches>>();
  const size_t servers = options.servers.size();
  const size_t each = (servers - 1) / kOwnWatchThreads + 1;
  for (size_t first = 0; first < servers; first += each) {
    auto loop = client::Loop::open();
    if (!loop) return tl::unexpected(loop.error());
    threads->emplace_back(*std::move(loop), options, *access, sink, first,
                          std::min(first + each, servers));
  }
  return threads;
}

}  // namespace tenure::bench
