#include "fabric/host_driver.h"

#include <csignal>
#include <functional>

#include "base/clock.h"
#include "fabric/exit_watch.h"
#include "fabric/exit_word.h"
#include "fabric/link/listener.h"

namespace tenure::fabric {
namespace {

// Between two looks at the links, so that a long write delays no heartbeat.
constexpr uint64_t kTurnsPerStep = 64;
constexpr size_t kMaxHeldRequests = 1024;
constexpr Duration kHoldCheck = 1ms;
constexpr Duration kAccessorCountPeriod = 100ms;
// A host whose board nobody watches lets pulses pile up for so long. They fit in a page.
constexpr int kMostPulsesLeft = 16;
constexpr Duration kLongestLeft = kStaleAfter / 3;

}  // namespace

class HostDriver::Parts {
 public:
  explicit Parts(std::unique_ptr<Context> context)
      : context(std::move(context)),
        listener(*this->context, std::bind_front(&Parts::on_request, this)),
        gauges_(*this->context->gauges),
        faults_(this->context->faults),
        self_(this->context->config.self) {}

  void run(memory::Host& host) {
    while (!stopping && !context->dismissal) context->loop.wait(step(host));
  }

  void send(memory::Sender to, const memory::Reply& reply) {
    gauges_.requests_served.add();
    if (faults_.lost(self_, to.server, Links::kMemory)) return;
    Bytes payload;
    payload.reserve(kUsualFrameBytes);
    put(payload, reply);
    listener.reply(to.server, to.route, std::move(payload), now_);
  }

  const std::unique_ptr<Context> context;
  Listener listener;
  std::atomic<bool> stopping = false;

 private:
  void on_request(Arrival request, Instant now) {
    if (request.from == self_) exit_watch_.arm(now);
    const bool is_pulse = request.frame.kind == Frame::Kind::kUnhurried;
    const Instant due =
        (is_pulse ? left_at(request, now) : now) + faults_.lateness(request.from, Half::kProcess);
    if (!(is_pulse ? pulses_ : requests_).push(due, std::move(request)))
      gauges_.frames_dropped.add();
  }

  static Instant left_at(const Arrival& pulse, Instant now) {
    return pulse.same_clock ? std::clamp(pulse.frame.stamp, now - kLongestLeft, now) : now;
  }

  // Pulses wake no host. It applies them before any other request for its board, so that no reader
  // can tell.
  void apply_pulses(memory::Host& host) {
    listener.glance();
    now_ = clock_now();
    has_applied_pulses_ = true;
    uint64_t writes = 0;
    while (const std::optional<Arrival> pulse = pulses_.pop(now_)) {
      std::optional<memory::Request> request = request_in(*pulse);
      if (request && request->wants_reply) {
        watching_[pulse->from] = {pulse->route, *std::move(request)};
        watched_until_ = now_ + heartbeat_ * kMostPulsesLeft;
        tick_due_ = std::min(tick_due_, next_tick());
      } else if (request) {
        host.receive({pulse->from, pulse->route}, *std::move(request), left_at(*pulse, now_));
        ++writes;
      }
    }
    // The groups' connections may get every other turn.
    if (writes > 0) host.advance(now_, writes * memory::kLanes);
  }

  // Those who watch the board are answered together, half-way between two heartbeats.
  void tick(memory::Host& host) {
    apply_pulses(host);
    for (auto& [process, read] : watching_) {
      host.receive({process, read.first}, std::move(read.second), now_);
    }
    watching_.clear();
    tick_due_ = next_tick();
  }

  Instant next_tick() const {
    const WallTime time = wall_now() + faults_.skew(self_, Half::kMemory);
    const Duration to_half_way =
        heartbeat_ - (time.time_since_epoch() + heartbeat_ / 2) % heartbeat_;
    return now_ + std::min(now_ < watched_until_ ? to_half_way : heartbeat_ * kMostPulsesLeft,
                           kLongestLeft);
  }

  Instant step(memory::Host& host) {
    now_ = clock_now();
    if (faults_.tear_armed(self_)) host.tear_next_write();
    host.set_hung(faults_.hangs(self_) > 0);
    has_applied_pulses_ = false;
    if (now_ >= tick_due_) tick(host);
    if (!held_.empty()) land_released(host);
    while (std::optional<Arrival> request = requests_.pop(now_)) {
      if (request->frame.kind == Frame::Kind::kHeld && held_.size() < kMaxHeldRequests) {
        faults_.count_held(request->from, +1);
        held_.push_back(std::move(*request));
      } else {
        hand_over(*request, host);
      }
    }

    const Instant due = host.advance(now_, kTurnsPerStep);
    publish_counters(host);
    if (host.dead()) {
      faults_.catch_tear(self_);
      raise(SIGKILL);
    }
    return std::min(
        {due, tick_due_, requests_.next_due(), held_.empty() ? kNever : now_ + kHoldCheck});
  }

  std::optional<memory::Request> request_in(const Arrival& arrival) {
    auto request = decode_known_fields<memory::Request>(arrival.frame.payload);
    if (!request)
      context->complain(fmt::format("process {} sent a malformed request", arrival.from));
    return request;
  }

  void hand_over(const Arrival& arrival, memory::Host& host) {
    std::optional<memory::Request> request = request_in(arrival);
    if (!request) return;
    if (request->lane == memory::Lane::kBoard && !has_applied_pulses_) apply_pulses(host);
    host.receive({arrival.from, arrival.route}, std::move(*request), now_);
  }

  void land_released(memory::Host& host) {
    for (Arrival& request : std::exchange(held_, {})) {
      if (faults_.holding(request.from) ||
          std::ranges::count(held_, request.from, &Arrival::from) > 0) {
        held_.push_back(std::move(request));
        continue;
      }
      hand_over(request, host);
      host.advance(now_, std::numeric_limits<uint64_t>::max());
      publish_counters(host);
      faults_.count_held(request.from, -1);
    }
  }

  // The host counts from its start, and the gauges from the pod's.
  void publish_counters(const memory::Host& host) {
    const memory::Counters& counters = host.counters();
    gauges_.max_remote_accessors.raise_to(counters.max_remote_accessors);
    gauges_.permission_changes.add(counters.permission_changes - published_.permission_changes);
    gauges_.stale_writes_refused.add(counters.stale_writes_refused -
                                     published_.stale_writes_refused);
    gauges_.evictions.add(counters.evictions - published_.evictions);
    gauges_.frames_dropped.add(counters.requests_dropped - published_.requests_dropped);
    if (counters.attaches != published_.attaches || now_ >= next_accessor_count_) {
      context->gauges.keep_in_place();
      const memory::HostInfo info = host.info();
      gauges_.remote_accessors.set(info.remote_accessors.size());
      gauges_.disk_failing.set(info.disk_failing);
      gauges_.sync_ns.set(info.disk.sync_time.count());
      gauges_.free_bytes.set(info.disk.free_bytes);
      gauges_.history_bytes.set(info.disk.history_bytes);
      gauges_.growth_bytes_per_day.set(info.disk.growth_bytes_per_day);
      gauges_.archived_bytes.set(info.disk.archived_bytes);
      gauges_.archive_failing.set(info.disk.archive > memory::ArchiveState::kWorking);
      next_accessor_count_ = now_ + kAccessorCountPeriod;
    }
    published_ = counters;
  }

  Gauges& gauges_;
  Faults& faults_;
  const ServerId self_;
  Instant now_;
  Inbox requests_;
  const Duration heartbeat_ = context->config.heartbeat;
  Inbox pulses_;
  // By process, the route and the request of its newest read that waits for a tick.
  absl::flat_hash_map<ServerId, std::pair<uint64_t, memory::Request>> watching_;
  Instant tick_due_ = kLongAgo;
  Instant watched_until_ = kLongAgo;
  bool has_applied_pulses_ = false;  // In this step.
  ExitWatch exit_watch_{*context, [this] { listener.tell_of_exit(); }};
  std::vector<Arrival> held_;
  memory::Counters published_;
  Instant next_accessor_count_ = kLongAgo;
};

Result<std::unique_ptr<HostDriver>> HostDriver::open(const Config& config) {
  auto context = Context::open(config, Half::kMemory);
  if (!context) return tl::unexpected(context.error());
  auto parts = std::make_unique<Parts>(std::move(*context));
  if (auto listening = parts->listener.listen(); !listening) {
    return tl::unexpected(listening.error());
  }
  return std::unique_ptr<HostDriver>(new HostDriver(std::move(parts)));
}

HostDriver::HostDriver(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}
HostDriver::~HostDriver() = default;

memory::Host::OnReply HostDriver::on_reply() { return std::bind_front(&Parts::send, parts_.get()); }

void HostDriver::run(memory::Host& host) { parts_->run(host); }

const std::optional<Dismissal>& HostDriver::dismissal() const { return parts_->context->dismissal; }

void HostDriver::wake() { parts_->context->loop.wake(); }

void HostDriver::stop() {
  parts_->stopping = true;
  wake();
}

WallTime HostDriver::wall_clock() const {
  const Context& context = *parts_->context;
  return wall_now() + context.faults.skew(context.config.self, Half::kMemory);
}

uint32_t HostDriver::exited_process() const {
  return ExitWord::read(parts_->context->config.exit_file);
}

Duration HostDriver::sync_delay() const {
  return parts_->context->faults.sync_delay(parts_->context->config.self);
}

const Gauges& HostDriver::gauges() const { return *parts_->context->gauges; }

}  // namespace tenure::fabric
