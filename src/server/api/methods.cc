#include "server/api/methods.h"

#include <spdlog/spdlog.h>

#include "base/clock.h"
#include "server/api/changes.h"
#include "server/api/messages.h"

namespace tenure::server {
namespace {

// A little before the client's, so that it hears which entries were decided and not just
// DEADLINE_EXCEEDED.
Instant node_deadline(const Rpc& rpc) {
  const Instant deadline = rpc.deadline();
  if (deadline == kNever) return kNever;
  const Duration left = deadline - clock_now();
  return deadline - std::clamp<Duration>(left / 8, 1ms, 100ms);
}

template <typename T>
void answer(Api&, Rpc& rpc, const T& reply) {
  rpc.reply(to_message(reply));
}

void answer(Api& api, Rpc& rpc, const pod::PodStatus& status) {
  rpc.reply(to_message(status, api.backend));
}

void answer(Api&, Rpc& rpc, const pod::Answers& answers) {
  if (answers.overloaded) {
    // The leaders' back-off may be over by now. This only tells the client why.
    rpc.push_back(0ms);
    if (std::ranges::count(answers.outcomes, pod::Outcome::kUnavailable) ==
        std::ssize(answers.outcomes)) {
      return rpc.finish(grpc::RESOURCE_EXHAUSTED, pod::kBusyMessage);
    }
  }
  rpc.reply(to_message(answers));
}

// To a caller that knows nothing of `unavailable`, such an entry would say "any server".
void answer_all_or_none(Api& api, Rpc& rpc, const pod::CandidateSets& sets) {
  if (std::ranges::count(sets, pod::CandidateSets::value_type()) == 0)
    return answer(api, rpc, sets);
  rpc.finish(grpc::UNAVAILABLE,
             "the groups of some of those shards are unavailable; retry, or set `partial`");
}

// The Node's thread only passes its reply on. It becomes a message on the loop's thread, and
// `held` is kept until then.
template <typename T>
Backend::Done<T> reply_to(Api& api, Rpc& rpc, void (*respond)(Api&, Rpc&, const T&) = answer,
                          std::shared_ptr<Backend::Handle> held = {}) {
  return [&api, respond, held, weak = rpc.weak_from_this()](Backend::Reply<T> reply) {
    const auto priority = reply ? RpcLoop::Priority::kInTurn : RpcLoop::Priority::kAtOnce;
    api.loop.post(
        [&api, respond, held, weak, reply = std::move(reply)] {
          if (const auto rpc = weak.lock())
            reply ? respond(api, *rpc, *reply) : refuse(*rpc, reply.error());
        },
        priority);
  };
}

// Before the request is read, since calls queue in their sockets, where nothing else limits them.
bool refuse_if_behind(Api& api, Rpc& rpc) {
  constexpr Duration kLongestQueueDelay = 200ms;
  if (api.loop.queue_delay() <= kLongestQueueDelay) return false;
  refuse(rpc, {pod::Rejection::Kind::kOverloaded, pod::kBusyMessage, kLongestQueueDelay / 4});
  return true;
}

// The call also keeps the handle's share of the budget until the client has taken the reply.
void cancel_with(Api& api, Rpc& rpc, Backend::Handle handle) {
  rpc.on_end([&api, handle = std::move(handle)](bool cancelled) {
    if (cancelled) api.backend.cancel(handle);
  });
}

// Likewise, but the share returns with the reply. Those that a client leaves unread must not keep
// new primaries from learning their candidates.
void cancel_while_open(Api& api, Rpc& rpc, const Backend::Handle& handle) {
  rpc.on_end([&api, open = std::weak_ptr(handle)](bool cancelled) {
    if (cancelled) api.backend.cancel(open.lock());
  });
}

template <typename Call>
void ask_for_answers(Api& api, Rpc& rpc, Call call) {
  call.deadline = node_deadline(rpc);
  cancel_with(api, rpc, api.backend.ask(std::move(call), reply_to<pod::Answers>(api, rpc)));
}

// As it arrives, whatever comes of it.
void log_call(const Rpc& rpc, const google::protobuf::Message& request,
              std::string_view more = {}) {
  constexpr size_t kMaxLoggedBytes = 2 << 10;
  const size_t size = request.ByteSizeLong();
  spdlog::info("event=admin_call method={} {} request={:?}{}",
               rpc.method().substr(rpc.method().rfind('/') + 1), rpc.caller(),
               size <= kMaxLoggedBytes ? request.ShortDebugString() : fmt::format("{} bytes", size),
               more);
}

// The map that a library names is no part of what the operator asked for.
void log_change(const Rpc& rpc, v1::ChangeRequest request) {
  const std::string made_on =
      request.has_made_on_map() ? fmt::format(" made_on_map={}", request.made_on_map()) : "";
  request.clear_made_on_map();
  log_call(rpc, request, made_on);
}

}  // namespace

void serve_propose(Api& api, Rpc& rpc) {
  if (refuse_if_behind(api, rpc)) return;
  rpc.read<v1::ProposeRequest>(
      [&](const v1::ProposeRequest& request) { ask_for_answers(api, rpc, to_call(request)); });
}

void serve_read(Api& api, Rpc& rpc) {
  if (refuse_if_behind(api, rpc)) return;
  rpc.read<v1::ReadRequest>(
      [&](const v1::ReadRequest& request) { ask_for_answers(api, rpc, to_call(request)); });
}

void serve_candidates(Api& api, Rpc& rpc) {
  if (refuse_if_behind(api, rpc)) return;
  rpc.read<v1::GetCandidatesRequest>([&](const v1::GetCandidatesRequest& request) {
    pod::GetCandidatesCall call = to_call(request);
    call.deadline = node_deadline(rpc);
    const auto respond = request.partial() ? answer<pod::CandidateSets> : answer_all_or_none;
    const auto handle = std::make_shared<Backend::Handle>();
    *handle = api.backend.ask(std::move(call), reply_to(api, rpc, respond, handle));
    cancel_while_open(api, rpc, *handle);
  });
}

void serve_set_candidates(Api& api, Rpc& rpc) {
  if (refuse_if_behind(api, rpc)) return;
  rpc.read<v1::SetCandidatesRequest>([&](const v1::SetCandidatesRequest& request) {
    if (request.force()) {
      if (!rpc.is_by_admin()) {
        return rpc.finish(grpc::PERMISSION_DENIED, "`force` needs the pod's admin token");
      }
      log_call(rpc, request);
    }
    pod::SetCandidatesCall call = to_call(request);
    call.deadline = node_deadline(rpc);
    cancel_with(api, rpc, api.backend.ask(std::move(call), reply_to<pod::SetAnswers>(api, rpc)));
  });
}

void serve_status(Api& api, Rpc& rpc) {
  rpc.read<v1::StatusRequest>([&](const v1::StatusRequest&) {
    cancel_with(api, rpc, api.backend.status(reply_to<pod::PodStatus>(api, rpc)));
  });
}

void serve_ping(Api& api, Rpc& rpc) {
  rpc.read<v1::PingRequest>([&](const v1::PingRequest& request) {
    ask_ready(api, rpc, [&api, request](Rpc& rpc, const auto& readiness) {
      rpc.reply(ping_response(request, readiness, api.backend));
    });
  });
}

void serve_recover(Api& api, Rpc& rpc) {
  rpc.read<v1::RecoverRequest>([&](const v1::RecoverRequest& request) {
    log_call(rpc, request);
    const pod::RecoverCall call{GroupId(request.group()),    request.confirmed(),
                                request.without_vouch(),     Epoch(request.after_epoch()),
                                request.clocks_are_right(),  request.preview(),
                                request.without_unreadable()};
    cancel_with(api, rpc, api.backend.ask(call, reply_to<pod::Recovery>(api, rpc)));
  });
}

void serve_vouch(Api& api, Rpc& rpc) {
  rpc.read<v1::VouchRequest>([&](const v1::VouchRequest& request) {
    log_call(rpc, request);
    cancel_with(api, rpc,
                api.backend.ask(to_call(request), reply_to<std::vector<GroupId>>(api, rpc)));
  });
}

void serve_change(Api& api, Rpc& rpc) {
  rpc.read<v1::ChangeRequest>([&](const v1::ChangeRequest& request) {
    // Before the log, which may keep this thread waiting while the map goes on.
    const pod::ChangeCall::Arrival arrival{clock_now(), api.backend.layout()->map().version};
    log_change(rpc, request);
    auto call = to_call(request, api.backend);
    if (!call) return rpc.finish(grpc::INVALID_ARGUMENT, call.error());
    call->arrival = arrival;
    call->deadline = node_deadline(rpc);
    cancel_with(api, rpc, api.backend.ask(*std::move(call), reply_to<pod::Changed>(api, rpc)));
  });
}

void serve_rebalance(Api& api, Rpc& rpc) {
  rpc.read<v1::RebalanceRequest>([&](const v1::RebalanceRequest& request) {
    log_call(rpc, request);
    const pod::RebalanceCall call{request.confirmed()};
    cancel_with(api, rpc, api.backend.ask(call, reply_to<pod::Imbalance>(api, rpc)));
  });
}

void serve_describe(Api& api, Rpc& rpc) {
  rpc.read<v1::DescribeRequest>(
      [&](const v1::DescribeRequest&) { rpc.reply(describe_response(api.backend)); });
}

void serve_read_log(Api& api, Rpc& rpc) {
  rpc.read<v1::ReadLogRequest>([&](const v1::ReadLogRequest& request) {
    const pod::LogCall call{GroupId(request.group()), consensus::Position(request.position())};
    cancel_with(api, rpc, api.backend.ask(call, reply_to<std::optional<pod::LogPiece>>(api, rpc)));
  });
}

void refuse(Rpc& rpc, const pod::Rejection& rejection) {
  using Kind = pod::Rejection::Kind;
  if (rejection.kind == Kind::kForgotten) return rpc.finish(grpc::DATA_LOSS, rejection.message);
  if (rejection.kind == Kind::kBeyondMap) return rpc.finish(grpc::UNAVAILABLE, rejection.message);
  const bool invalid = rejection.kind == Kind::kInvalid;
  if (rejection.retry_after > 0ns) rpc.push_back(rejection.retry_after);
  rpc.finish(invalid ? grpc::INVALID_ARGUMENT : grpc::RESOURCE_EXHAUSTED, rejection.message);
}

void ask_ready(Api& api, Rpc& rpc, std::function<void(Rpc&, const pod::Readiness&)> then) {
  const bool asked = api.backend.peek([&api, weak = rpc.weak_from_this(), share = rpc.share(),
                                       then = std::move(then)](const pod::Node& node) mutable {
    api.loop.post([weak = std::move(weak), then = std::move(then), readiness = node.readiness()] {
      if (const auto rpc = weak.lock(); rpc && !rpc->finished()) then(*rpc, readiness);
    });
  });
  if (!asked) rpc.finish(grpc::UNAVAILABLE, "this process is not running; use another server");
}

}  // namespace tenure::server
