#include "server/api/grpc_server.h"

#include <google/protobuf/stubs/logging.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

namespace tenure::server {

GrpcServer::GrpcServer(Backend& backend, Poller poller, Descriptor doorbell)
    : loop_(std::move(poller), std::move(doorbell),
            [&backend] { return backend.injected_lateness(); }),
      api_{backend, loop_, buffers_, encodings_},
      methods_{{
          {"/tenure.v1.Tenure/Read", Role::kRead, serve_read},
          {"/tenure.v1.Tenure/Propose", Role::kWrite, serve_propose},
          {"/tenure.v1.Tenure/Ping", Role::kRead, serve_ping},
          {"/tenure.v1.Tenure/Watch", Role::kRead, serve_watch},
          {"/tenure.v1.Tenure/KeepAlive", Role::kWrite, serve_keep_alive},
          {"/tenure.v1.Tenure/Serve", Role::kWrite, serve_daemon},
          {"/tenure.v1.Tenure/GetCandidates", Role::kRead, serve_candidates},
          {"/tenure.v1.Tenure/SetCandidates", Role::kWrite, serve_set_candidates},
          {"/tenure.v1.Tenure/CreateShard", Role::kAdmin, serve_create_shard},
          {"/tenure.v1.Tenure/DeleteShard", Role::kAdmin, serve_delete_shard},
          {"/tenure.v1.Tenure/GetShard", Role::kRead, serve_get_shard},
          {"/tenure.v1.Tenure/ListShards", Role::kRead, serve_list_shards},
          {"/tenure.v1.Tenure/Status", Role::kRead, serve_status},
          {"/tenure.v1.Tenure/TryPaths", Role::kRead, serve_try_paths},
          {"/tenure.v1.Tenure/Begin", Role::kRead, serve_begin},
          {"/tenure.v1.Tenure/Recover", Role::kAdmin, serve_recover},
          {"/tenure.v1.Tenure/Vouch", Role::kAdmin, serve_vouch},
          {"/tenure.v1.Tenure/Change", Role::kAdmin, serve_change},
          {"/tenure.v1.Tenure/Rebalance", Role::kAdmin, serve_rebalance},
          {"/tenure.v1.Tenure/Describe", Role::kAdmin, serve_describe},
          {"/tenure.v1.Tenure/ReadLog", Role::kAdmin, serve_read_log},
          {"/grpc.health.v1.Health/Check", {}, serve_health_check},
          {"/grpc.health.v1.Health/Watch", {}, serve_health_watch},
          {"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", {}, serve_reflection},
          {"/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo", {}, serve_reflection},
      }} {}

Result<std::unique_ptr<GrpcServer>> GrpcServer::listen(Backend& backend) {
  // It complains of every bad byte that a stranger sends.
  google::protobuf::SetLogHandler([](auto, const char*, int, const std::string& message) {
    spdlog::debug("protobuf: {}", message);
  });
  auto poller = Poller::open();
  if (!poller) return tl::unexpected(poller.error());
  Descriptor doorbell(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!doorbell) return fail("cannot make an eventfd: {}", last_error());
  std::unique_ptr<GrpcServer> server(
      new GrpcServer(backend, *std::move(poller), std::move(doorbell)));
  return server->listener_.listen(backend.config).map([&] { return std::move(server); });
}

void GrpcServer::close_revoked(RpcLoop::Task then) {
  post([this, then = std::move(then)]() mutable {
    listener_.close_revoked();
    then();
  });
}

void GrpcServer::admit(Rpc& rpc) {
  const auto keys = api_.backend.keys.get();
  const std::optional<Role> role = rpc.peer().prove(keys->secrets, rpc.authorization());
  if (role) rpc.trust(*role);
  const auto method = std::ranges::find(methods_, rpc.method(), &Method::path);
  if (method == methods_.end()) return rpc.finish(grpc::UNIMPLEMENTED, "no such method");
  rpc.count_in(method->counts);

  // Before the token is judged, or the caller would give up instead of trying its other servers.
  if (!rpc.pod_meant().empty() && rpc.pod_meant() != to_text(api_.backend.config.pod.id)) {
    return rpc.finish(grpc::UNAVAILABLE, "that address belongs to another pod");
  }
  const bool is_daemons = method->serve == serve_keep_alive || method->serve == serve_daemon;
  if (method->needs && !role) {
    api_.tokens.note_refused(token_in(rpc.authorization()), is_daemons, clock_now());
    return rpc.finish(grpc::UNAUTHENTICATED,
                      "send the metadata \"authorization: Bearer TOKEN\" with a token of this pod");
  }
  if (role < method->needs) {
    return rpc.finish(grpc::PERMISSION_DENIED,
                      fmt::format("this call needs the pod's {} token",
                                  kRoleNames[static_cast<size_t>(*method->needs)]));
  }
  if (!role) {
    if (rpc.peer().takes_anonymous(rpc.weak_from_this())) return method->serve(api_, rpc);
    return rpc.finish(grpc::RESOURCE_EXHAUSTED, "too many calls are open; send a token");
  }
  api_.tokens.note_taken(rpc.peer().own_token_in(rpc.authorization()),
                         is_daemons ? rpc.weak_from_this() : std::weak_ptr<Rpc>(), clock_now());
  Places& places = is_daemons ? daemon_calls_ : client_calls_;
  Places::Share place = places.take(rpc.account(), 1, shedding(api_, rpc));
  if (!place) return rpc.finish(grpc::RESOURCE_EXHAUSTED, "too many calls are open; retry later");
  rpc.hold(std::move(place));
  const bool may_need_admin = method->needs == Role::kAdmin ||
                              method->serve == serve_set_candidates || method->serve == serve_begin;
  if (role == Role::kAdmin && may_need_admin) {
    rpc.set_caller(rpc.peer().describe(keys->secrets, rpc.authorization()));
  }
  method->serve(api_, rpc);
}

}  // namespace tenure::server
