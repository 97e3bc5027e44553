#include "client/sessions.h"

#include <random>

namespace tenure::client {

Sessions::Sessions(std::unique_ptr<Loop> loop, Options options, Access access)
    : loop_(std::move(loop)),
      access_(std::move(access)),
      main_(*loop_, std::move(options), access_, std::random_device()()) {}

Result<> Sessions::start() {
  return loop_->start([this] { return poll(); });
}

Sessions::~Sessions() {
  loop_->stop([this] {
    is_closed_ = true;
    for (Session* session : open_) session->close();
  });
}

Instant Sessions::poll() {
  Instant due = kNever;
  for (Session* session : open_) due = std::min(due, session->poll());
  return due;
}

Session& Sessions::at(const std::string& address, const std::string& pod_id) {
  if (main_.options().keeps_to_one_server() && main_.options().servers[0] == address) return main_;
  const std::lock_guard lock(mutex_);
  if (const auto found = by_address_.find(address); found != by_address_.end())
    return found->second;
  Options options = main_.options();
  options.servers = {address};
  options.preferred.reset();
  options.pod_id = pod_id;
  options.learn_servers = false;
  options.on_move = nullptr;
  Session& session =
      by_address_.try_emplace(address, *loop_, std::move(options), access_, std::random_device()())
          .first->second;
  loop_->post([this, &session] { is_closed_ ? session.close() : open_.push_back(&session); });
  return session;
}

void Sessions::act_as(uint32_t server, Run run) {
  const std::lock_guard lock(mutex_);
  runs_[server] = std::move(run);
}

std::optional<Run> Sessions::own_run(uint32_t server) {
  const std::lock_guard lock(mutex_);
  const auto found = runs_.find(server);
  return found == runs_.end() ? std::nullopt : std::optional(found->second);
}

void Sessions::set_candidates(v1::SetCandidatesRequest request, std::optional<Duration> timeout,
                              Done<v1::SetCandidatesResponse> done) {
  const bool needs_no_run = request.force() || request.interim();
  const std::optional<Run> own = needs_no_run ? std::nullopt : own_run(request.primary());
  if (own || needs_no_run || request.has_life()) {
    return send_as(own, std::move(request), timeout, std::move(done));
  }
  // Another client of this program may have begun the run. The ping tells which pod this one's is.
  const Instant called_at = clock_now();
  const Duration limit = timeout.value_or(main_.options().call_timeout);
  Done<v1::PingResponse> send = [=, this, request = std::move(request),
                                 done = std::move(done)](Reply<v1::PingResponse> pod) mutable {
    if (!pod) return done(tl::unexpected(pod.error()));
    const std::optional<Run> run = Run::of_program(pod->pod_id(), request.primary());
    send_as(run, std::move(request), limit - (clock_now() - called_at), std::move(done));
  };
  main_.call(method::kPing, v1::PingRequest(), limit, std::move(send));
}

void Sessions::send_as(const std::optional<Run>& run, v1::SetCandidatesRequest request,
                       std::optional<Duration> timeout, Done<v1::SetCandidatesResponse> done) {
  if (run && !request.has_life()) request.set_life(run->life);
  Session& session = run ? at(run->address, run->pod_id) : main_;
  session.call(method::kSetCandidates, std::move(request), timeout, std::move(done));
}

}  // namespace tenure::client
