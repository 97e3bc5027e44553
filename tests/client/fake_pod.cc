#include "client/fake_pod.h"

#include <fmt/core.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server_builder.h>
#include <unistd.h>

#include "base/check.h"
#include "base/clock.h"

namespace tenure::client {

class FakePod::Service final : public v1::Tenure::Service {
 public:
  Service(FakePod& pod, size_t id) : pod_(pod), me_(pod.state_.servers[id]), id_(id) {}

  grpc::Status Ping(grpc::ServerContext* context, const v1::PingRequest* request,
                    v1::PingResponse* response) override {
    Lock lock(pod_.mutex_);
    ++me_.pings;
    const auto is_clear = [&] {
      return me_.pings_pass_reads || me_.read_takes == 0s || me_.open_reads == 0;
    };
    if (const auto status = await(lock, *context, is_clear); !status.ok()) return status;
    response->set_server(id_);
    response->set_ready(me_.ready);
    response->set_pod_id(me_.pod_id);
    response->set_timeout_ms(pod_.state_.timeout_ms);
    response->set_epoch_ms(20);
    response->set_shards(pod_.state_.shards_in_pings);
    response->set_groups(kGroups);
    response->mutable_ahead()->insert(pod_.state_.ahead.begin(), pod_.state_.ahead.end());
    response->mutable_near_groups()->Add(me_.near_groups.begin(), me_.near_groups.end());
    response->mutable_rescued_groups()->Add(me_.rescued_groups.begin(), me_.rescued_groups.end());
    const Instant now = clock_now();
    const auto genesis = pod_.state_.genesis;
    response->set_memories_time_unix_ns(
        ((genesis ? now - *genesis : pod_.state_.time) + me_.lead).count());
    if (me_.guessed_time) {
      response->clear_memories_time_unix_ns();
      response->set_guessed_time_unix_ns(me_.guessed_time->count());
    }
    response->mutable_behind_ms()->insert(me_.behind_ms.begin(), me_.behind_ms.end());
    response->set_uptime_ns(genesis ? now.time_since_epoch().count()
                                    : me_.guessed_time.value_or(pod_.state_.time).count());
    if (request->has_servers_from_map() && pod_.state_.map_version >= request->servers_from_map()) {
      response->set_map_version(pod_.state_.map_version);
      response->mutable_servers()->Add(pod_.state_.listed.begin(), pod_.state_.listed.end());
      ++me_.lists_of_servers;
    }
    return await(lock, *context, [&] { return clock_now() >= now + pod_.state_.pings_return_in; });
  }

  grpc::Status Propose(grpc::ServerContext* context, const v1::ProposeRequest* request,
                       v1::Answers* answers) override {
    Lock lock(pod_.mutex_);
    ++me_.proposals;
    if (me_.turns_away_with) return {*me_.turns_away_with, "as the test asked"};
    if (me_.overloaded) {
      context->AddTrailingMetadata("grpc-retry-pushback-ms", "1000");
      return {grpc::RESOURCE_EXHAUSTED, "busy"};
    }
    const auto settled = [&] { return me_.refuses || pod_.state_.epoch >= request->epoch(); };
    if (const auto status = await(lock, *context, settled); !status.ok()) return status;
    grpc::Status status = answer(*request, *answers);
    if (me_.refuses) std::ranges::fill(*answers->mutable_outcomes(), v1::OUTCOME_REFUSED);
    return status;
  }

  grpc::Status Read(grpc::ServerContext* context, const v1::ReadRequest* request,
                    v1::Answers* answers) override {
    Lock lock(pod_.mutex_);
    if (me_.turns_away_with) return {*me_.turns_away_with, "as the test asked"};
    const Instant done_at = clock_now() + me_.read_takes;
    ++me_.open_reads;
    const grpc::Status status = await(lock, *context, [&] { return clock_now() >= done_at; });
    --me_.open_reads;
    return status.ok() ? answer(*request, *answers) : status;
  }

  grpc::Status GetCandidates(grpc::ServerContext*, const v1::GetCandidatesRequest* request,
                             v1::GetCandidatesResponse* response) override {
    const Lock lock(pod_.mutex_);
    for (const uint32_t shard : request->shards()) {
      if (!reaches(shard) && !request->partial()) return {grpc::UNAVAILABLE, "cut off"};
      auto& candidates = *response->add_candidates();
      reaches(shard) ? candidates.set_version(shard) : candidates.set_unavailable(true);
    }
    return grpc::Status::OK;
  }

  grpc::Status SetCandidates(grpc::ServerContext*, const v1::SetCandidatesRequest* request,
                             v1::SetCandidatesResponse* response) override {
    const Lock lock(pod_.mutex_);
    me_.lives_of_changes.push_back(request->life());
    for (const auto& entry : request->entries()) {
      response->add_verdicts(reaches(entry.shard()) ? v1::SetCandidatesResponse::DECIDED
                                                    : v1::SetCandidatesResponse::UNAVAILABLE);
      response->add_versions(reaches(entry.shard()) ? entry.version() + 1 : 0);
    }
    return grpc::Status::OK;
  }

  grpc::Status Status(grpc::ServerContext*, const v1::StatusRequest*,
                      v1::StatusResponse* response) override {
    for (const std::string& address : pod_.options().servers) {
      auto& server = *response->add_servers();
      server.set_id(response->servers_size() - 1);
      server.set_grpc(address);
    }
    return grpc::Status::OK;
  }

  grpc::Status Change(grpc::ServerContext*, const v1::ChangeRequest*,
                      v1::ChangeResponse* response) override {
    const Lock lock(pod_.mutex_);
    response->set_verdict(reaches(0) ? v1::ChangeResponse::DECIDED
                                     : v1::ChangeResponse::UNAVAILABLE);
    return grpc::Status::OK;
  }

  grpc::Status Recover(grpc::ServerContext*, const v1::RecoverRequest* request,
                       v1::RecoverResponse* response) override {
    const Lock lock(pod_.mutex_);
    if (!reaches(request->group())) {
      response->set_detail(request->group() == 0
                               ? "no process that reaches its memories answered in time; try again"
                               : "too few of its cell's memories answer");
    } else if (me_.refuses) {
      response->set_detail("it has a leader, and needs no recovery");
    } else {
      response->set_possible(true);
      response->set_done(request->confirmed());
    }
    return grpc::Status::OK;
  }

  grpc::Status Watch(grpc::ServerContext* context, const v1::WatchRequest* request,
                     grpc::ServerWriter<v1::WatchResponse>* writer) override {
    Lock lock(pod_.mutex_);
    std::vector<Cursor> cursors = cursors_for(*request);
    ++me_.watches;
    ++me_.open_watches;
    v1::WatchResponse response;
    size_t failovers = 0;
    size_t records = 0;
    std::optional<grpc::StatusCode> end;
    const auto has_news = [&] {
      if ((end = reason_to_end(cursors))) return true;
      if (me_.has_records && request->records_format() != 0) {
        while (records < pod_.state_.records.size())
          response.add_records(pod_.state_.records[records++]);
        response.mutable_draw();
        return response.records_size() > 0;
      }
      fill(*request, cursors, response);
      while (request->early() && failovers < pod_.state_.failovers.size()) {
        *response.add_failovers() = pod_.state_.failovers[failovers++];
      }
      return response.ByteSizeLong() > 0;
    };
    grpc::Status status;
    while ((status = await(lock, *context, has_news)).ok()) {
      if (end) {
        status = grpc::Status(*end, "as the test asked");
        break;
      }
      lock.unlock();
      writer->Write(std::exchange(response, {}));
      lock.lock();
    }
    --me_.open_watches;
    pod_.changed_.notify_all();
    return status;
  }

  grpc::Status KeepAlive(
      grpc::ServerContext* context,
      grpc::ServerReaderWriter<v1::KeepAliveResponse, v1::KeepAliveRequest>* stream) override {
    v1::KeepAliveResponse response;
    for (v1::KeepAliveRequest request; stream->Read(&request); stream->Write(response)) {
      Lock lock(pod_.mutex_);
      me_.keep_alives.push_back(request);
      response.set_stamp(me_.keep_alives.size());
      if (auto status = await(lock, *context, [] { return true; }); !status.ok()) return status;
      if (request.server() != id_) return {grpc::INVALID_ARGUMENT, "another server"};
    }
    return grpc::Status::OK;
  }

 private:
  using Lock = std::unique_lock<std::mutex>;
  struct Cursor {
    uint32_t group;
    uint64_t next;  // 0: whichever is the newest once the group can be reached.
    bool lists_all;
  };

  bool reaches(uint32_t shard) const { return !me_.cut_off_from.contains(shard % kGroups); }

  // gRPC does not wake a blocking handler whose call is cancelled, so this looks from time to time.
  grpc::Status await(Lock& lock, grpc::ServerContext& context, const std::function<bool()>& ready) {
    pod_.changed_.notify_all();
    const auto header = context.client_metadata().find("authorization");
    if (!pod_.state_.token.empty() && (header == context.client_metadata().end() ||
                                       header->second != "Bearer " + pod_.state_.token)) {
      return {grpc::UNAUTHENTICATED, "wrong token"};
    }
    while (!context.IsCancelled()) {
      if (me_.turns_away_with == grpc::UNAUTHENTICATED) return {grpc::UNAUTHENTICATED, "which?"};
      if (!me_.silent && ready()) return grpc::Status::OK;
      pod_.changed_.wait_for(lock, 20ms);
    }
    return grpc::Status::CANCELLED;
  }

  template <typename Request>
  grpc::Status answer(const Request& request, v1::Answers& answers) const {
    for (const uint32_t shard : request.shards()) {
      if (shard >= kShards) return {grpc::INVALID_ARGUMENT, "no such shard"};
      const bool reached = reaches(shard);
      answers.add_outcomes(reached ? v1::OUTCOME_DECIDED : v1::OUTCOME_UNAVAILABLE);
      answers.add_epochs(request.epoch());
      answers.add_primaries(reached ? primary_in(request.epoch()) : 0);
      answers.add_tags(reached ? shard : 0);
    }
    return grpc::Status::OK;
  }

  std::vector<Cursor> cursors_for(const v1::WatchRequest& request) const {
    std::vector<Cursor> cursors;
    for (int place = 0; place < request.groups_size(); ++place) {
      const uint64_t after = request.resume_after().empty() ? 0 : request.resume_after(place);
      cursors.push_back(
          {request.groups(place), after != 0 ? after + 1 : request.from_epoch(), after == 0});
    }
    return cursors;
  }

  std::optional<grpc::StatusCode> reason_to_end(const std::vector<Cursor>& cursors) {
    if (!me_.has_room) return grpc::RESOURCE_EXHAUSTED;
    for (const Cursor& cursor : cursors) {
      if (cursor.next != 0 && cursor.next <= pod_.state_.lost_through) return grpc::DATA_LOSS;
    }
    return std::exchange(me_.ends_next_watch_with, std::nullopt);
  }

  void fill(const v1::WatchRequest& request, std::vector<Cursor>& cursors,
            v1::WatchResponse& response) const {
    for (Cursor& cursor : cursors) {
      if (cursor.next > pod_.state_.epoch || me_.cut_off_from.contains(cursor.group)) continue;
      if (cursor.next == 0) cursor.next = pod_.state_.epoch;
      const uint64_t skipped = me_.skips ? pod_.state_.epoch - cursor.next : 0;
      const uint64_t epoch = cursor.next + skipped;
      cursor.next = epoch + 1;
      v1::Settled& settled = *response.add_settled();
      settled.set_group(cursor.group);
      settled.set_epoch(epoch);
      settled.set_skipped(skipped);
      const bool changed = primary_in(epoch) != primary_in(epoch - 1);
      const bool whole = std::exchange(cursor.lists_all, false);
      const bool concerned = !request.has_primary() || request.primary() == primary_in(epoch) ||
                             (!whole && request.primary() == primary_in(epoch - 1));
      if (!concerned || (!whole && !changed)) continue;
      for (uint32_t shard = cursor.group; shard < kShards; shard += kGroups) {
        settled.add_shards(shard);
        settled.add_primaries(primary_in(epoch));
        settled.add_tags(shard);
      }
    }
  }

  FakePod& pod_;
  Server& me_;
  uint32_t id_;
};

void FakePod::State::fail_over(uint32_t shard, uint64_t its_epoch, int32_t primary) {
  v1::Failover& failover = failovers.emplace_back();
  failover.set_group(shard % kGroups);
  failover.set_epoch(its_epoch);
  failover.add_shards(shard);
  failover.add_primaries(primary);
  failover.add_tags(0);
}

FakePod::FakePod(size_t servers) : listeners_(servers) {
  state_.servers.resize(servers);
  for (size_t server = 0; server < servers; ++server) restart(server);
}

FakePod::~FakePod() {
  for (size_t server = 0; server < listeners_.size(); ++server) kill(server);
}

Options FakePod::options() const {
  Options options{.preferred = 0, .call_timeout = 60s};
  for (const Listener& listener : listeners_) options.servers.push_back(listener.address);
  return options;
}

void FakePod::change(const std::function<void(State&)>& change) {
  const std::lock_guard lock(mutex_);
  change(state_);
  changed_.notify_all();
}

void FakePod::settle_through(uint64_t epoch) {
  change([&](State& state) { state.epoch = epoch; });
}

void FakePod::kill(size_t server) {
  Listener& listener = listeners_[server];
  if (listener.server) listener.server->Shutdown(wall_now());
  listener.server.reset();
}

void FakePod::restart(size_t server) {
  Listener& listener = listeners_[server];
  listener.service = std::make_unique<Service>(*this, server);
  // On an address of this program's own, so that no other takes the port of a killed server.
  const int pid = getpid();
  const std::string host = fmt::format("127.{}.{}.{}", 1 + (pid >> 16), pid >> 8 & 255, pid & 255);
  if (listener.address.empty()) listener.address = host + ":0";
  int port = 0;
  listener.server =
      grpc::ServerBuilder()
          .AddListeningPort(listener.address, grpc::InsecureServerCredentials(), &port)
          .RegisterService(listener.service.get())
          .BuildAndStart();
  TENURE_CHECK(listener.server != nullptr);
  listener.address = fmt::format("{}:{}", host, port);
}

bool FakePod::wait_until(const std::function<bool(const State&)>& condition) {
  std::unique_lock lock(mutex_);
  return changed_.wait_for(lock, 60s, [&] { return condition(state_); });
}

}  // namespace tenure::client
