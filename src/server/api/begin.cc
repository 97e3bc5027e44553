#include <spdlog/spdlog.h>

#include "server/api/methods.h"
#include "server/config/beginning.h"
#include "tenure.pb.h"

namespace tenure::server {

// The files are in RAM, so this keeps the loop waiting for no disk.
void serve_begin(Api& api, Rpc& rpc) {
  rpc.read<v1::BeginRequest>([&](const v1::BeginRequest& request) {
    const ServerFile& server = api.backend.config.server;
    const std::optional<StartNotice> notice = StartNotice::read(server);
    if (request.ticket() != kNoTicket && !rpc.is_by_admin()) {
      return rpc.finish(grpc::PERMISSION_DENIED, "a `ticket` needs the pod's admin token");
    }
    if (request.ticket() != kNoTicket && notice && notice->waits_with == request.ticket()) {
      spdlog::info("event=admin_call method=Begin {}", rpc.caller());
      if (const Result<> admitted = admit(server, request.ticket()); !admitted) {
        return rpc.finish(grpc::UNAVAILABLE, admitted.error());
      }
    }
    v1::BeginResponse response;
    response.set_server(server.id.value);
    response.set_awaited_mount(read_file(server.awaited_mount()).value_or(""));
    if (notice) {
      response.set_waits(notice->waits_with != kNoTicket);
      response.set_has_started(notice->waits_with == kNoTicket);
      response.set_has_begun(notice->has_begun);
      if (rpc.is_by_admin()) response.set_ticket(notice->waits_with);
    }
    rpc.reply(response);
  });
}

}  // namespace tenure::server
