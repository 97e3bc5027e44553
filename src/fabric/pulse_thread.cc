#include "fabric/pulse_thread.h"

#include <csignal>
#include <functional>
#include <future>

#include "base/clock.h"
#include "base/priority.h"

// From jemalloc, in the programs that have it.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_bytes,
                                     void* new_value, size_t new_bytes);

namespace tenure::fabric {
namespace {

constexpr int kHeartbeatsPerTimeForProbes = 8;

// A thread that is short of a core may hold the lock of any arena that is shared.
void use_own_arena() {
  unsigned arena = 0;
  size_t bytes = sizeof arena;
  if (mallctl == nullptr || mallctl("arenas.create", &arena, &bytes, nullptr, 0) != 0) return;
  mallctl("thread.arena", nullptr, nullptr, &arena, sizeof arena);
}

}  // namespace

Result<std::unique_ptr<PulseThread>> PulseThread::open(Context& main, Descriptor probes,
                                                       pod::Pulser& pulser) {
  Config config = main.config;
  config.directory = {};
  config.on_dismissing = [](const Dismissal&) {};
  config.spin = Spin::kNever;
  config.gauges_file.clear();
  auto context = Context::open(config, Half::kProcess);
  if (!context) return tl::unexpected(context.error());
  (*context)->start = main.start;
  (*context)->is_for_pulses = true;
  return std::unique_ptr<PulseThread>(
      new PulseThread(*std::move(context), main, std::move(probes), pulser));
}

PulseThread::PulseThread(std::unique_ptr<Context> context, Context& main, Descriptor probes,
                         pod::Pulser& pulser)
    : context_(std::move(context)),
      pulser_(pulser),
      gaps_(main.gauges->pulse_gap),
      main_loop_(main.loop),
      echo_(context_->datagram_key(), self_, context_->config.machine, context_->start.id),
      probes_(std::move(probes)) {
  pulser_.share_under(mutex_);
}

void PulseThread::start(const std::function<std::unique_ptr<ExitWord>()>& hold) {
  std::promise<void> held;
  const std::future<void> is_held = held.get_future();
  thread_ = std::thread([this, &hold, held = std::move(held)]() mutable {
    const std::unique_ptr<ExitWord> exit_word = hold();
    held.set_value();
    run();
  });
  is_held.wait();
}

void PulseThread::stop() {
  if (!thread_.joinable()) return;
  stopping_ = true;
  context_->loop.wake();
  thread_.join();
}

void PulseThread::set_endpoints(ServerId server, const ServerEndpoints& endpoints) {
  new_endpoints_.push({server, endpoints});
}

void PulseThread::run() {
  pthread_setname_np(pthread_self(), "pulse");
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  use_own_arena();
  pulser_.note_real_time(make_thread_real_time());
  for (Instant due = kLongAgo; !stopping_; context_->loop.wait(due)) {
    if (const Instant now = clock_now(); now >= due) due = pulse(now);
  }
}

Instant PulseThread::pulse(Instant now) {
  if (pulsed_at_ != kNever) gaps_.record(now - pulsed_at_);
  pulsed_at_ = now;
  if (const auto memory = std::exchange(awaited_, std::nullopt)) dialers_.at(*memory)->glance();
  pod::Pulser::Turn turn = pulser_.step(now);
  follow_endpoints();
  for (const auto& [memory, request] : turn.requests) {
    if (context_->faults.lost(self_, memory, Links::kMemory)) continue;
    std::unique_ptr<Dialer>& dialer = dialers_[memory];
    if (!dialer) {
      dialer = std::make_unique<Dialer>(*context_, memory, Half::kMemory,
                                        std::bind_front(&PulseThread::on_reply, this));
    }
    Frame frame{.stamp = now, .kind = Frame::Kind::kUnhurried};
    const auto& [watched, last] = turn.requests.back();
    frame.is_followed = last.wants_reply && memory == watched && !request.wants_reply;
    frame.payload.reserve(kUsualFrameBytes);
    put(frame.payload, request);
    dialer->send(std::move(frame), now);
    if (request.wants_reply) awaited_ = memory;
  }
  if (turn.wakes_loop) {
    has_news_ = true;
    main_loop_.wake();
  }

  if (time_for_probes_ > 0ns || watch_for_input(probes_, probe_watch_)) {
    time_for_probes_ = context_->config.heartbeat / kHeartbeatsPerTimeForProbes;
  }
  return turn.due;
}

void PulseThread::follow_endpoints() {
  std::vector<ServerEndpoints>& servers = context_->config.servers;
  while (!new_endpoints_.empty()) {
    const auto [server, endpoints] = new_endpoints_.pop();
    servers.resize(std::max<size_t>(servers.size(), server.value + 1));
    servers[server.value] = endpoints;
    dialers_.erase(server);
  }
}

// A reply that an injected delay would keep until after this pulse is of no use at the next.
void PulseThread::on_reply(Arrival reply, Instant now) {
  const Duration delay =
      context_->config.memory_cost + context_->faults.lateness(reply.from, Half::kMemory);
  if (now - reply.frame.stamp < delay) return;
  if (auto decoded = decode_known_fields<memory::Reply>(reply.frame.payload)) {
    pulser_.on_reply(reply.from, *std::move(decoded));
  }
}

// One at a time, since the socket stays ready while there are more.
void PulseThread::answer_probes() {
  const Instant now = clock_now();
  std::array<char, Echo::kProbeBytes> datagram;
  SocketAddress source;
  source.size = sizeof source.storage;
  const ssize_t size =
      recvfrom(probes_.get(), datagram.data(), datagram.size(), 0, source.get(), &source.size);
  const auto probe = size == std::ssize(datagram) ? echo_.verify({datagram.data(), datagram.size()})
                                                  : std::nullopt;
  if (probe && probe->kind == Echo::kProbe &&
      !context_->faults.lost(self_, ServerId(probe->from), Links::kMessages)) {
    if (const std::optional<Bytes> answer = pulser_.answer_probe(now)) {
      const Bytes reply = echo_.reply(*probe, *answer);
      sendto(probes_.get(), reply.data(), reply.size(), 0, source.get(), source.size);
    }
  }
  time_for_probes_ -= clock_now() - now;
  if (time_for_probes_ <= 0ns) probe_watch_.stop();
}

}  // namespace tenure::fabric
