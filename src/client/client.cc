#include "client/client.h"

#include <future>
#include <random>

#include "base/check.h"
#include "base/clock.h"
#include "client/coming_epoch.h"
#include "client/premises.h"
#include "client/sessions.h"
#include "ownership/follower.h"

namespace tenure::client {
namespace {

template <typename Response, typename Start>
Reply<Response> wait_for(const Session& session, Start start) {
  TENURE_CHECK(!session.on_own_thread());
  const auto promise = std::make_shared<std::promise<Reply<Response>>>();
  std::future<Reply<Response>> future = promise->get_future();
  start(Done<Response>([promise](Reply<Response> reply) { promise->set_value(std::move(reply)); }));
  return future.get();
}

template <typename Request, typename Response>
Reply<Response> call_and_wait(Session& session, Method<Request, Response> method, Request request,
                              Timeout timeout) {
  return wait_for<Response>(session, [&](Done<Response> done) {
    session.call(method, std::move(request), timeout, std::move(done));
  });
}

}  // namespace

uint64_t new_request_id() {
  thread_local std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

Result<std::unique_ptr<Client>> Client::open(Options options) {
  Result<Access> access = options.check_servers().and_then([&] { return Access::from(options); });
  if (!access) return tl::unexpected(access.error());
  return Loop::open().and_then([&](std::unique_ptr<Loop> loop) {
    auto sessions =
        std::make_unique<Sessions>(std::move(loop), std::move(options), *std::move(access));
    return sessions->start().map(
        [&] { return std::unique_ptr<Client>(new Client(std::move(sessions))); });
  });
}

Client::Client(std::unique_ptr<Sessions> sessions) : sessions_(std::move(sessions)) {}

Client::~Client() = default;

void Client::propose(v1::ProposeRequest request, Done<v1::Answers> done, Timeout timeout) {
  sessions_->main().call(method::kPropose, std::move(request), timeout, std::move(done));
}

void Client::read(v1::ReadRequest request, Done<v1::Answers> done, Timeout timeout) {
  sessions_->main().call(method::kRead, std::move(request), timeout, std::move(done));
}

void Client::candidates(const v1::GetCandidatesRequest& request,
                        Done<v1::GetCandidatesResponse> done, Timeout timeout) {
  sessions_->main().call(method::kGetCandidates, request, timeout, std::move(done));
}

void Client::set_candidates(v1::SetCandidatesRequest request, Done<v1::SetCandidatesResponse> done,
                            Timeout timeout) {
  sessions_->set_candidates(std::move(request), timeout, std::move(done));
}

void Client::create_shard(const v1::CreateShardRequest& request, Done<v1::ShardResponse> done,
                          Timeout timeout) {
  sessions_->main().call(method::kCreateShard, request, timeout, std::move(done));
}

void Client::delete_shard(const v1::DeleteShardRequest& request, Done<v1::ShardResponse> done,
                          Timeout timeout) {
  sessions_->main().call(method::kDeleteShard, request, timeout, std::move(done));
}

void Client::status(Done<v1::StatusResponse> done, Timeout timeout) {
  sessions_->main().call(method::kStatus, v1::StatusRequest(), timeout, std::move(done));
}

Reply<v1::Answers> Client::propose(v1::ProposeRequest request, Timeout timeout) {
  return call_and_wait(sessions_->main(), method::kPropose, std::move(request), timeout);
}

Reply<v1::Answers> Client::read(v1::ReadRequest request, Timeout timeout) {
  return call_and_wait(sessions_->main(), method::kRead, std::move(request), timeout);
}

Reply<v1::GetCandidatesResponse> Client::candidates(const v1::GetCandidatesRequest& request,
                                                    Timeout timeout) {
  return call_and_wait(sessions_->main(), method::kGetCandidates, request, timeout);
}

Reply<v1::SetCandidatesResponse> Client::set_candidates(v1::SetCandidatesRequest request,
                                                        Timeout timeout) {
  return wait_for<v1::SetCandidatesResponse>(sessions_->main(), [&](auto done) {
    set_candidates(std::move(request), std::move(done), timeout);
  });
}

Reply<v1::ShardResponse> Client::create_shard(const v1::CreateShardRequest& request,
                                              Timeout timeout) {
  return call_and_wait(sessions_->main(), method::kCreateShard, request, timeout);
}

Reply<v1::ShardResponse> Client::delete_shard(const v1::DeleteShardRequest& request,
                                              Timeout timeout) {
  return call_and_wait(sessions_->main(), method::kDeleteShard, request, timeout);
}

Reply<v1::ShardResponse> Client::shard(uint32_t number, Timeout timeout) {
  v1::GetShardRequest request;
  request.set_shard(number);
  return call_and_wait(sessions_->main(), method::kGetShard, request, timeout);
}

Reply<v1::ListShardsResponse> Client::list_shards(const v1::ListShardsRequest& request,
                                                  Timeout timeout) {
  return call_and_wait(sessions_->main(), method::kListShards, request, timeout);
}

Reply<v1::StatusResponse> Client::status(Timeout timeout) {
  return call_and_wait(sessions_->main(), method::kStatus, v1::StatusRequest(), timeout);
}

Reply<v1::PingResponse> Client::ping(Timeout timeout) {
  return call_and_wait(sessions_->main(), method::kPing, v1::PingRequest(), timeout);
}

Reply<v1::RecoverResponse> Client::recover(const v1::RecoverRequest& request, Timeout timeout) {
  return call_and_wait(sessions_->main(), method::kRecover, request, timeout);
}

Reply<v1::VouchResponse> Client::vouch(const v1::VouchRequest& request, Timeout timeout) {
  return call_and_wait(sessions_->main(), method::kVouch, request, timeout);
}

Reply<v1::ChangeResponse> Client::change(const v1::ChangeRequest& request, Timeout timeout) {
  v1::ChangeRequest dated = request;
  if (request.has_add() || request.has_replace()) dated.set_reads_format(ownership::kRecordsFormat);
  if (request.has_made_on_map())
    return call_and_wait(sessions_->main(), method::kChange, dated, timeout);
  const Instant deadline = clock_now() + timeout.value_or(options().call_timeout);
  v1::PingRequest which_map;
  which_map.set_servers_from_map(0);
  const auto pod = call_and_wait(sessions_->main(), method::kPing, which_map, timeout);
  if (!pod) return tl::unexpected(pod.error());
  const Reply<bool> names_shards =
      !dated.has_shards()
          ? true
          : name_premises(*dated.mutable_shards(), pod->shards(), *this, deadline - clock_now());
  if (!names_shards) return tl::unexpected(names_shards.error());
  for (dated.set_made_on_map(pod->map_version());;) {
    auto reply = call_and_wait(sessions_->main(), method::kChange, dated, deadline - clock_now());
    // With a new date, a bare number would stand for whichever shard has it by then.
    if (!reply || !reply->overtaken() || !*names_shards) return reply;
    dated.set_made_on_map(reply->map_version());
  }
}

Reply<v1::RebalanceResponse> Client::rebalance(const v1::RebalanceRequest& request,
                                               Timeout timeout) {
  return call_and_wait(sessions_->main(), method::kRebalance, request, timeout);
}

Reply<v1::DescribeResponse> Client::describe(Timeout timeout) {
  return call_and_wait(sessions_->main(), method::kDescribe, v1::DescribeRequest(), timeout);
}

Reply<v1::ReadLogResponse> Client::read_log(const v1::ReadLogRequest& request, Timeout timeout) {
  return call_and_wait(sessions_->main(), method::kReadLog, request, timeout);
}

bool Client::takes_proposals() const {
  return !sessions_->main().is_pushed_back<v1::ProposeRequest>();
}

bool Client::takes_reads() const { return !sessions_->main().is_pushed_back<v1::ReadRequest>(); }

Reply<uint64_t> Client::coming_epoch(uint32_t shard, Timeout timeout) {
  return await_coming_epochs(*this, {&shard, 1}, timeout).map([&](const auto& pod) {
    return coming_epoch_in(pod, shard);
  });
}

Reply<uint64_t> Client::coming_epoch(Timeout timeout) {
  return await_coming_epochs(*this, {}, timeout).map([](const auto& pod) {
    return coming_epoch_in(pod);
  });
}

std::optional<WallTime> Client::pod_time() const { return sessions_->main().pod_time(); }

uint64_t Client::epoch_ahead(uint32_t group) const { return sessions_->main().epoch_ahead(group); }

Duration Client::lag_of(uint32_t group) const { return sessions_->main().lag_of(group); }

const Options& Client::options() const { return sessions_->main().options(); }

Watch Client::watch(v1::WatchRequest request, Watcher watcher) {
  if (request.has_life() && options().keeps_to_one_server()) {
    sessions_->act_as(request.primary(), {request.life(), options().servers[0]});
  }
  if (!request.early()) request.set_onlooker(true);  // Storage that fences would set `early`.
  return Watch(sessions_->main().watch(std::move(request), std::move(watcher)));
}

}  // namespace tenure::client
