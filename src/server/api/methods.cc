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
  if (left > 24h) return kNever;  // No call waits that long for the Node.
  return deadline - std::clamp<Duration>(left / 8, 1ms, 100ms);
}

// A reply, which keeps its call's places for as long as it is held.
template <typename T>
using Held = std::shared_ptr<const T>;

template <typename T>
void answer(Api&, Rpc& rpc, const Held<T>& reply) {
  rpc.reply(to_message(*reply));
}

void answer(Api& api, Rpc& rpc, const Held<std::shared_ptr<const pod::PodStatus>>& status) {
  rpc.reply(to_message(**status, api.backend));
}

void answer(Api&, Rpc& rpc, const Held<pod::Answers>& answers) {
  if (answers->overloaded) {
    // The leaders' back-off may be over by now. This only tells the client why.
    rpc.push_back(0ms);
    if (std::ranges::count(answers->outcomes, pod::Outcome::kUnavailable) ==
        std::ssize(answers->outcomes)) {
      return rpc.finish(grpc::RESOURCE_EXHAUSTED, pod::kBusyMessage);
    }
  }
  rpc.reply(to_message(*answers));
}

// Each set is a message of its own, and so costs what dozens of other entries do.
void answer_each(Api&, Rpc& rpc, const Held<pod::CandidateSets>& sets) {
  constexpr size_t kMaxSetsInLoop = 1 << 14;
  if (sets->size() <= kMaxSetsInLoop) return rpc.reply(to_message(*sets));
  rpc.reply_aside([sets] { return to_message(*sets); });
}

// To a caller that knows nothing of `unavailable`, such an entry would say "any server".
void answer_all_or_none(Api& api, Rpc& rpc, const Held<pod::CandidateSets>& sets) {
  if (std::ranges::count(*sets, pod::CandidateSets::value_type()) == 0)
    return answer_each(api, rpc, sets);
  rpc.finish(grpc::UNAVAILABLE,
             "the groups of some of those shards are unavailable; retry, or set `partial`");
}

template <typename T>
using Respond = void (*)(Api&, Rpc&, const Held<T>&);

// `start` is given what is to take the reply, and returns the call's handle. The Node's thread only
// passes the reply on, and it becomes a message on the loop's. The call's places return then, so
// replies that a client leaves unread keep nobody out.
template <typename T, typename Start>
void await_reply(Api& api, Rpc& rpc, Respond<T> respond, Start start) {
  const auto held = std::make_shared<Backend::Handle>();
  *held = start([&api, respond, held, weak = rpc.weak_from_this()](Backend::Reply<T> reply) {
    const auto priority = reply ? RpcLoop::Priority::kInTurn : RpcLoop::Priority::kAtOnce;
    const auto kept =
        std::make_shared<std::pair<Backend::Reply<T>, decltype(held)>>(std::move(reply), held);
    api.loop.post(
        [&api, respond, weak, kept] {
          const Backend::Reply<T>& reply = kept->first;
          if (const auto rpc = weak.lock())
            reply ? respond(api, *rpc, Held<T>(kept, &*reply)) : refuse(*rpc, reply.error());
        },
        priority);
  });
  rpc.on_end([&api, open = std::weak_ptr(*held)](bool cancelled) {
    if (cancelled) api.backend.cancel(open.lock());
  });
}

template <typename T, typename Call>
void ask(Api& api, Rpc& rpc, Call call, Respond<T> respond = answer) {
  await_reply<T>(api, rpc, respond, [&](Backend::Done<T> done) {
    return api.backend.ask(rpc.account(), std::move(call), std::move(done));
  });
}

pod::Modesty modesty_of(Role role) {
  using enum pod::Modesty;
  return role == Role::kRead ? kOfReader : role == Role::kWrite ? kOfWriter : kOfAdmin;
}

// For a call about shards, whose entries weigh so much in all.
template <typename T, typename Call>
void ask_about_shards(Api& api, Rpc& rpc, Call&& call, size_t weight, Respond<T> respond = answer) {
  call.deadline = node_deadline(rpc);
  if (rpc.peer().appetite.take(weight, clock_now())) call.modesty = modesty_of(rpc.account().role);
  ask(api, rpc, std::forward<Call>(call), respond);
}

// Before the request is read, since calls queue in their sockets, where nothing else limits them.
bool refuse_if_behind(Api& api, Rpc& rpc) {
  constexpr Duration kLongestQueueDelay = 200ms;
  const bool is_modest = rpc.peer().appetite.take(pod::kWeightOfQuery, clock_now());
  if (is_modest || api.loop.queue_delay() <= kLongestQueueDelay) return false;
  refuse(rpc, {pod::Rejection::Kind::kOverloaded, pod::kBusyMessage, kLongestQueueDelay / 4});
  return true;
}

std::string for_log(const google::protobuf::Message& request) {
  constexpr size_t kMaxLoggedBytes = 2 << 10;
  const size_t size = request.ByteSizeLong();
  return fmt::format("request={:?}", size <= kMaxLoggedBytes ? request.ShortDebugString()
                                                             : fmt::format("{} bytes", size));
}

// The map that a library names is no part of what the operator asked for.
std::string change_for_log(v1::ChangeRequest request) {
  const std::string made_on =
      request.has_made_on_map() ? fmt::format(" made_on_map={}", request.made_on_map()) : "";
  request.clear_made_on_map();
  request.clear_reads_format();
  return for_log(request) + made_on;
}

// As it arrives, whatever comes of it.
void log_call(const Rpc& rpc, std::string_view request) {
  spdlog::info("event=admin_call method={} {} {}", rpc.method().substr(rpc.method().rfind('/') + 1),
               rpc.caller(), request);
}

// A request whose entries are messages. Its own form is dear to convert and to free, so only this
// comes back to the loop.
template <typename Call>
struct Converted {
  Call call;
  std::string for_log;
};

template <typename Request>
void serve_shard(Api& api, Rpc& rpc) {
  if (refuse_if_behind(api, rpc)) return;
  rpc.read<Request>([&](const Request& request) {
    if (!std::is_same_v<Request, v1::GetShardRequest>) log_call(rpc, for_log(request));
    ask_about_shards<pod::ShardAnswer>(api, rpc, to_call(request),
                                       api.backend.weight_of(1, pod::kWeightOfList));
  });
}

}  // namespace

void serve_propose(Api& api, Rpc& rpc) {
  if (refuse_if_behind(api, rpc)) return;
  rpc.read<v1::ProposeRequest>([&](const v1::ProposeRequest& request) {
    ask_about_shards<pod::Answers>(api, rpc, to_call(request),
                                   api.backend.weight_of(request.shards_size()));
  });
}

void serve_read(Api& api, Rpc& rpc) {
  if (refuse_if_behind(api, rpc)) return;
  rpc.read<v1::ReadRequest>([&](const v1::ReadRequest& request) {
    ask_about_shards<pod::Answers>(api, rpc, to_call(request),
                                   api.backend.weight_of(request.shards_size()));
  });
}

void serve_candidates(Api& api, Rpc& rpc) {
  if (refuse_if_behind(api, rpc)) return;
  rpc.read<v1::GetCandidatesRequest>([&](const v1::GetCandidatesRequest& request) {
    const auto respond = request.partial() ? answer_each : answer_all_or_none;
    const size_t weight = api.backend.weight_of(request.shards_size(), pod::kWeightOfList);
    ask_about_shards(api, rpc, to_call(request), weight, respond);
  });
}

void serve_set_candidates(Api& api, Rpc& rpc) {
  if (refuse_if_behind(api, rpc)) return;
  struct Asked : Converted<pod::SetCandidatesCall> {
    std::optional<uint64_t> machine;
  };
  const auto convert = [](const v1::SetCandidatesRequest& request) {
    return Asked{{to_call(request), request.force() ? for_log(request) : ""},
                 request.has_machine() ? std::optional(request.machine()) : std::nullopt};
  };
  rpc.read_as<v1::SetCandidatesRequest>(convert, [&](Asked& request) {
    if (const bool is_forced = !request.call.primary; is_forced) {
      if (!rpc.is_by_admin()) {
        return rpc.finish(grpc::PERMISSION_DENIED, "`force` needs the pod's admin token");
      }
      log_call(rpc, request.for_log);
    } else if (!request.call.life && !request.call.is_interim && !request.call.entries.empty()) {
      return rpc.finish(
          grpc::INVALID_ARGUMENT,
          "only the present run of a primary changes its sets, and this call names no run. With a "
          "library, first make a table for that primary. Otherwise begin a Watch with `primary` "
          "and "
          "a random `life` at that server's own process, take the tokens from it, and send this "
          "call there with the same `life`");
    } else if (request.call.is_interim) {
      const auto layout = api.backend.layout();
      if (refuse_foreign_interim(api.backend, layout->map(), *request.call.primary, request.machine,
                                 rpc))
        return;
      request.call.checked_on = layout->map().version;
    } else if (request.call.life && refuse_foreign_daemon(api.backend, rpc)) {
      return;  // A clone of a running machine knows the present run's life.
    }
    const size_t weight = api.backend.weight_of(request.call.entries.size(), pod::kWeightOfList);
    ask_about_shards<pod::SetAnswers>(api, rpc, std::move(request.call), weight);
  });
}

void serve_create_shard(Api& api, Rpc& rpc) { serve_shard<v1::CreateShardRequest>(api, rpc); }

void serve_delete_shard(Api& api, Rpc& rpc) { serve_shard<v1::DeleteShardRequest>(api, rpc); }

void serve_get_shard(Api& api, Rpc& rpc) { serve_shard<v1::GetShardRequest>(api, rpc); }

void serve_list_shards(Api& api, Rpc& rpc) {
  if (refuse_if_behind(api, rpc)) return;
  rpc.read<v1::ListShardsRequest>([&](const v1::ListShardsRequest& request) {
    const Respond<pod::ShardListing> aside = [](Api&, Rpc& asker, const auto& listing) {
      asker.reply_aside([listing] { return to_message(*listing); });
    };
    ask_about_shards(api, rpc, to_call(request), pod::kMostShardsInPage * pod::kWeightOfList,
                     aside);
  });
}

void serve_status(Api& api, Rpc& rpc) {
  rpc.read<v1::StatusRequest>([&](const v1::StatusRequest&) {
    await_reply<std::shared_ptr<const pod::PodStatus>>(api, rpc, answer, [&](auto done) {
      return api.backend.status(rpc.account(), std::move(done));
    });
  });
}

void serve_ping(Api& api, Rpc& rpc) {
  rpc.read<v1::PingRequest>([&](const v1::PingRequest& request) {
    api.health.ask(rpc, [&api, request](Rpc& rpc, const auto& readiness) {
      v1::PingResponse response = ping_response(request, readiness, api.backend);
      if (!request.daemon_process().empty()) {
        response.set_daemon_machine(confirm_machine(api.backend, ServerId(request.daemon_of()),
                                                    request.daemon_process(), rpc));
      }
      if (request.keys()) api.tokens.report(api.backend.keys.get()->secrets, clock_now(), response);
      rpc.reply(response);
    });
  });
}

void serve_recover(Api& api, Rpc& rpc) {
  rpc.read<v1::RecoverRequest>([&](const v1::RecoverRequest& request) {
    log_call(rpc, for_log(request));
    const pod::RecoverCall call{GroupId(request.group()),
                                request.confirmed(),
                                request.without_vouch(),
                                Epoch(request.after_epoch()),
                                request.clocks_are_right(),
                                request.preview(),
                                request.without_unreadable(),
                                request.servers_in_newest_map(),
                                request.unseen(),
                                request.clocks_are_right(),
                                request.none_may_begin(),
                                request.clocks_were_never_ahead()};
    ask<pod::Recovery>(api, rpc, call);
  });
}

void serve_vouch(Api& api, Rpc& rpc) {
  rpc.read<v1::VouchRequest>([&](const v1::VouchRequest& request) {
    log_call(rpc, for_log(request));
    ask<std::vector<GroupId>>(api, rpc, to_call(request));
  });
}

void serve_change(Api& api, Rpc& rpc) {
  using Change = Converted<Result<pod::ChangeCall>>;
  const auto convert = [&backend = api.backend,
                        may_be_cpp = rpc.may_be_cpp()](v1::ChangeRequest& request) {
    auto call =
        check_reads_map(request, may_be_cpp).and_then([&] { return to_call(request, backend); });
    return Change{std::move(call), change_for_log(std::move(request))};
  };
  rpc.read_as<v1::ChangeRequest>(convert, [&](Change& change) {
    log_call(rpc, change.for_log);
    if (!change.call) return rpc.finish(grpc::INVALID_ARGUMENT, change.call.error());
    change.call->deadline = node_deadline(rpc);
    ask<pod::Changed>(api, rpc, *std::move(change.call));
  });
}

void serve_rebalance(Api& api, Rpc& rpc) {
  rpc.read<v1::RebalanceRequest>([&](const v1::RebalanceRequest& request) {
    log_call(rpc, for_log(request));
    pod::RebalanceCall call{request.confirmed()};
    if (request.has_shard()) call.shard = request.shard();
    ask<pod::Imbalance>(api, rpc, call);
  });
}

void serve_describe(Api& api, Rpc& rpc) {
  rpc.read<v1::DescribeRequest>([&](const v1::DescribeRequest& request) {
    if (!request.installed()) return rpc.reply(describe_response(api.backend));
    rpc.reply_aside([&config = api.backend.config] { return installed_response(config); });
  });
}

void serve_read_log(Api& api, Rpc& rpc) {
  rpc.read<v1::ReadLogRequest>([&](const v1::ReadLogRequest& request) {
    const pod::LogCall call{GroupId(request.group()), consensus::Position(request.position())};
    ask<std::optional<pod::LogPiece>>(api, rpc, call);
  });
}

void refuse(Rpc& rpc, const pod::Rejection& rejection) {
  using Kind = pod::Rejection::Kind;
  if (rejection.kind == Kind::kForgotten) return rpc.finish(grpc::DATA_LOSS, rejection.message);
  if (rejection.kind == Kind::kBeyondMap || rejection.kind == Kind::kCrowdedOut ||
      rejection.kind == Kind::kUnheard) {
    return rpc.finish(grpc::UNAVAILABLE, rejection.message);
  }
  const bool invalid = rejection.kind == Kind::kInvalid;
  if (rejection.retry_after > 0ns) rpc.push_back(rejection.retry_after);
  rpc.finish(invalid ? grpc::INVALID_ARGUMENT : grpc::RESOURCE_EXHAUSTED, rejection.message);
}

std::function<void()> shedding(Api& api, Rpc& rpc) {
  return [&loop = api.loop, weak = rpc.weak_from_this()] {
    loop.post([weak] {
      if (const auto rpc = weak.lock()) rpc->shed();
    });
  };
}

}  // namespace tenure::server
