#include "server/api/methods.h"
#include "tenure.pb.h"

namespace tenure::server {
namespace {

constexpr size_t kMaxCallsForPaths = 64;

v1::TryPathsResponse response_with(const std::vector<fabric::BrokenPath>& broken) {
  using Broken = v1::TryPathsResponse::Broken;
  static_assert(Broken::Kind_MAX == int{fabric::BrokenPath::kLargeDatagrams});
  v1::TryPathsResponse response;
  for (const auto& [to, kind, why, protocol] : broken) {
    Broken& out = *response.add_broken();
    out.set_server(to.value);
    out.set_kind(static_cast<Broken::Kind>(kind));
    out.set_why(why);
    out.set_protocol(protocol);
  }
  return response;
}

}  // namespace

void serve_try_paths(Api& api, Rpc& rpc) {
  rpc.read<v1::TryPathsRequest>([&](const v1::TryPathsRequest& request) {
    if (std::cmp_greater(request.servers_size(), kMaxServers)) {
      return rpc.finish(grpc::INVALID_ARGUMENT, "that is more servers than a pod can have");
    }
    const auto reply = rpc.while_open([&rpc](const auto& all) { rpc.reply(response_with(all)); });
    const auto done = [&api, reply](std::vector<fabric::BrokenPath> broken) {
      api.loop.post([&api, reply, broken = std::move(broken)] {
        --api.calls_for_paths;
        reply(broken);
      });
    };
    std::set<ServerId> servers(request.servers().begin(), request.servers().end());
    if (api.calls_for_paths == kMaxCallsForPaths ||
        !api.backend.try_paths(std::move(servers), done)) {
      return rpc.finish(grpc::RESOURCE_EXHAUSTED, "too many calls are trying paths; try again");
    }
    ++api.calls_for_paths;
  });
}

}  // namespace tenure::server
