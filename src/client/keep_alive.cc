#include "client/keep_alive.h"

#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>

#include "base/clock.h"
#include "client/channel.h"
#include "client/life.h"
#include "tenure.grpc.pb.h"

namespace tenure::client {
namespace {

// The process suspects a daemon after half of its time.
constexpr int kRequestsPerTtl = 4;
constexpr Duration kMostBetweenConnects = 100ms;
constexpr Duration kTimeToLeave = 1s;

}  // namespace

class KeepAlive::Caller : public std::enable_shared_from_this<Caller> {
 public:
  Caller(Options pod, KeepAliveOptions options)
      : pod_(std::move(pod)), options_(std::move(options)) {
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

  void start() {
    const std::lock_guard lock(mutex_);
    thread_ = std::thread([self = shared_from_this()] { self->run(); });
    thread_id_ = thread_.get_id();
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
      if (context_) context_->TryCancel();
    }
    lock.unlock();
    thread.join();
  }

  grpc::Status status() const {
    const std::lock_guard lock(mutex_);
    return status_;
  }

 private:
  using Stream = grpc::ClientReaderWriter<v1::KeepAliveRequest, v1::KeepAliveResponse>;

  void run() {
    const auto credentials = credentials_for(pod_);
    std::unique_lock lock(mutex_);
    while (!is_over_) {
      const bool is_last_try = is_leaving_;
      context_ = std::make_unique<grpc::ClientContext>();
      authorize(*context_, pod_, pod_.pod_id);
      lock.unlock();
      // A channel that has failed would wait before it connects again.
      const auto stub = v1::Tenure::NewStub(open_channel(options_.address, credentials, pod_));
      grpc::Status ended = check_pod(*stub);
      if (ended.ok()) {
        const auto stream = stub->KeepAlive(context_.get());
        converse(*stream);
        ended = stream->Finish();
      }
      lock.lock();
      status_ = ended.ok() ? grpc::Status(grpc::CANCELLED, "this daemon has left") : ended;
      is_over_ |= ended.ok() || is_last_try || ended.error_code() == grpc::INVALID_ARGUMENT;
      changed_.wait_for(lock, std::min(period(), kMostBetweenConnects),
                        [&] { return is_leaving_ || is_over_; });
    }
    changed_.notify_all();
  }

  // Another pod's server answers UNAVAILABLE, and the daemon would go on calling it for ever.
  grpc::Status check_pod(v1::Tenure::Stub& stub) const {
    if (pod_.pod_id.empty()) return grpc::Status::OK;
    grpc::ClientContext context;
    authorize(context, pod_, {});
    context.set_deadline(wall_now() + kTimeToLeave);
    v1::PingResponse pod;
    grpc::Status status = stub.Ping(&context, {}, &pod);
    if (status.ok() && pod.pod_id() == pod_.pod_id) return status;
    if (status.ok()) return {grpc::INVALID_ARGUMENT, "that address belongs to another pod"};
    const bool is_silent = status.error_code() == grpc::DEADLINE_EXCEEDED;
    return is_silent ? grpc::Status(grpc::UNAVAILABLE, "the process is silent") : status;
  }

  // Until the stream breaks, or the daemon has left.
  void converse(Stream& stream) {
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
      v1::KeepAliveResponse response;
      if (!stream.Write(request_) || !stream.Read(&response)) return;
      was_answered_ = true;
      if (request_.first_stamp() == 0) request_.set_first_stamp(response.stamp());
      set_status(grpc::Status::OK);
      if (request_.leaving()) break;
    }
    stream.WritesDone();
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

  const Options pod_;
  const KeepAliveOptions options_;
  // Until it leaves.
  std::shared_ptr<const Life> life_ = Life::take(options_.server, Life::User::kKeepAlive);
  v1::KeepAliveRequest request_;
  bool was_answered_ = false;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::unique_ptr<grpc::ClientContext> context_;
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
  Options own{
      .servers = {options.address}, .token = pod.token, .tls = pod.tls, .pod_id = pod.pod_id};
  return check(own).map([&] {
    return std::unique_ptr<KeepAlive>(
        new KeepAlive(std::make_shared<Caller>(std::move(own), std::move(options))));
  });
}

KeepAlive::KeepAlive(std::shared_ptr<Caller> caller) : caller_(std::move(caller)) {
  caller_->start();
}

KeepAlive::~KeepAlive() { leave(); }

void KeepAlive::leave() { caller_->leave(); }

grpc::Status KeepAlive::status() const { return caller_->status(); }

}  // namespace tenure::client
