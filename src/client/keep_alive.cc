#include "client/keep_alive.h"

#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>

#include "base/clock.h"
#include "base/thread.h"
#include "client/life.h"
#include "client/methods.h"

namespace tenure::client {
namespace {

// The process suspects a daemon after half of its time.
constexpr int kRequestsPerTtl = 4;
constexpr Duration kMostBetweenConnects = 100ms;
constexpr Duration kTimeToLeave = 1s;

}  // namespace

class KeepAlive::Caller : public std::enable_shared_from_this<Caller> {
 public:
  Caller(std::unique_ptr<Loop> loop, Access access, std::string pod_id, KeepAliveOptions options)
      : loop_(std::move(loop)),
        access_(std::move(access)),
        pod_id_(std::move(pod_id)),
        options_(std::move(options)) {
    request_.set_life(life_->number);
    request_.set_server(options_.server);
    request_.set_ttl_ms(options_.ttl / 1ms);
  }
  Caller(const Caller&) = delete;
  Caller& operator=(const Caller&) = delete;
  // Only its own thread can be the last to let go while that runs.
  ~Caller() {
    if (thread_.joinable()) thread_.detach();
  }

  Result<> start() {
    const std::lock_guard lock(mutex_);
    return start_thread([self = shared_from_this()] { self->run(); }).map([&](std::thread thread) {
      thread_ = std::move(thread);
      thread_id_ = thread_.get_id();
    });
  }

  void leave() {
    std::unique_lock lock(mutex_);
    is_leaving_ = true;
    if (life_) Life::give_back(options_.server, std::exchange(life_, nullptr));
    if (std::this_thread::get_id() == thread_id_ || !thread_.joinable()) return;
    std::thread thread = std::move(thread_);
    changed_.notify_all();
    if (!changed_.wait_for(lock, kTimeToLeave, [&] { return is_over_; })) {
      is_over_ = true;
      loop_->post([this] { is_cancelled_ = true; });
    }
    lock.unlock();
    thread.join();
  }

  grpc::Status status() const {
    const std::lock_guard lock(mutex_);
    return status_;
  }

 private:
  void run() {
    std::unique_lock lock(mutex_);
    while (!is_over_) {
      const bool is_last_try = is_leaving_;
      lock.unlock();
      const grpc::Status ended = call();
      lock.lock();
      status_ = ended.ok() ? grpc::Status(grpc::CANCELLED, "this daemon has left") : ended;
      is_over_ |= ended.ok() || is_last_try || ended.error_code() == grpc::INVALID_ARGUMENT;
      changed_.wait_for(lock, std::min(period(), kMostBetweenConnects),
                        [&] { return is_leaving_ || is_over_; });
    }
    changed_.notify_all();
  }

  grpc::Status call() {
    // A channel that has failed would wait before it connects again.
    const auto channel = std::make_shared<Channel>(*loop_, access_, options_.address);
    const grpc::Status checked = check_pod(*channel);
    return checked.ok() ? converse(*channel) : checked;
  }

  // Another pod's server answers UNAVAILABLE, and the daemon would go on calling it for ever.
  grpc::Status check_pod(Channel& channel) const {
    if (pod_id_.empty()) return grpc::Status::OK;
    const Reply<v1::PingResponse> pod = call_and_wait(
        *loop_, channel, method::kPing, v1::PingRequest(), {clock_now() + kTimeToLeave});
    if (pod && pod->pod_id() == pod_id_) return grpc::Status::OK;
    if (pod) return {grpc::INVALID_ARGUMENT, "that address belongs to another pod"};
    const bool is_silent = pod.error().error_code() == grpc::DEADLINE_EXCEEDED;
    return is_silent ? grpc::Status(grpc::UNAVAILABLE, "the process is silent") : pod.error();
  }

  // Until the stream breaks, or the daemon has left.
  grpc::Status converse(Channel& channel) {
    std::optional<v1::KeepAliveResponse> response;
    std::optional<grpc::Status> ended;
    const auto on_message = [&](ByteView message) {
      return response.emplace().ParseFromArray(message.data(), static_cast<int>(message.size()));
    };
    const auto on_end = [&](const Rpc::Ending& ending) { ended = ending.status; };
    const std::shared_ptr<Rpc> stream =
        channel.start(method::kKeepAlive.path, {.pod_id = pod_id_}, {on_message, on_end});
    for (Instant due = clock_now();;) {
      std::unique_lock lock(mutex_);
      request_.set_leaving(changed_.wait_for(lock, due - clock_now(), [&] { return is_leaving_; }));
      lock.unlock();
      due = clock_now() + period();
      if (!request_.leaving() && options_.is_healthy && !options_.is_healthy()) {
        set_status({grpc::FAILED_PRECONDITION, "the daemon says that it is not healthy"});
        continue;
      }
      if (!was_answered_) follow_table();
      response.reset();
      stream->write(request_);
      loop_->run_until([&] { return response || ended || is_cancelled_; });
      if (!response) break;
      was_answered_ = true;
      if (request_.first_stamp() == 0) request_.set_first_stamp(response->stamp());
      set_status(grpc::Status::OK);
      if (request_.leaving()) break;
    }
    stream->end_writes();
    loop_->run_until([&] { return ended || is_cancelled_; });
    return ended.value_or(grpc::Status::CANCELLED);
  }

  void follow_table() {
    const std::lock_guard lock(mutex_);
    if (is_leaving_) return;
    if (auto newer = Life::take_from_new_table(options_.server)) life_ = std::move(newer);
    request_.set_life(life_->number);
  }

  void set_status(grpc::Status status) {
    const std::lock_guard lock(mutex_);
    status_ = std::move(status);
  }

  Duration period() const { return options_.ttl / kRequestsPerTtl; }

  const std::unique_ptr<Loop>
      loop_;  // It runs on this caller's thread, while an answer is awaited.
  const Access access_;
  const std::string pod_id_;
  const KeepAliveOptions options_;
  // Until it leaves.
  std::shared_ptr<const Life> life_ = Life::take(options_.server, Life::User::kKeepAlive);
  v1::KeepAliveRequest request_;
  bool was_answered_ = false;
  bool is_cancelled_ = false;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  grpc::Status status_{grpc::UNAVAILABLE, "the process has not answered yet"};
  bool is_leaving_ = false;
  bool is_over_ = false;
  std::thread thread_;
  std::thread::id thread_id_;
};

Result<std::unique_ptr<KeepAlive>> KeepAlive::start(const Options& pod, KeepAliveOptions options) {
  if (options.ttl < 10ms || options.ttl > 1min) return fail("ttl must be from 10 ms to a minute");
  if (options.address.empty()) {
    if (options.server >= pod.servers.size()) {
      return fail("server {} is not among the {} that are listed; give its address", options.server,
                  pod.servers.size());
    }
    options.address = pod.servers[options.server];
  }
  const Options own{.servers = {options.address}};
  Result<Access> access = own.check_servers().and_then([&] { return Access::from(pod); });
  if (!access) return tl::unexpected(access.error());
  return Loop::open().and_then([&](std::unique_ptr<Loop> loop) {
    std::unique_ptr<KeepAlive> alive(new KeepAlive(std::make_shared<Caller>(
        std::move(loop), *std::move(access), pod.pod_id, std::move(options))));
    return alive->caller_->start().map([&] { return std::move(alive); });
  });
}

KeepAlive::KeepAlive(std::shared_ptr<Caller> caller) : caller_(std::move(caller)) {}

KeepAlive::~KeepAlive() { leave(); }

void KeepAlive::leave() { caller_->leave(); }

grpc::Status KeepAlive::status() const { return caller_->status(); }

}  // namespace tenure::client
