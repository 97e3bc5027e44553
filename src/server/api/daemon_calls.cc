#include "server/api/daemon_calls.h"

#include "base/clock.h"
#include "server/api/daemon_hosts.h"
#include "server/api/messages.h"
#include "server/api/methods.h"
#include "server/daemon/dismissal.h"

namespace tenure::server {

bool refuse_foreign_daemon(const Backend& backend, Rpc& rpc) {
  if (rpc.peer().is_on_daemon_host) return false;
  const Result<> own = check_daemon_host(rpc.peer().address(), backend.config.server);
  rpc.peer().is_on_daemon_host = own.has_value();
  if (own) return false;
  report_dismissing(backend.config.server, own.error());
  rpc.finish(grpc::PERMISSION_DENIED, own.error());
  return true;
}

bool refuse_foreign_interim(const Backend& backend, const pod::PodMap& map, ServerId claimant,
                            std::optional<uint64_t> machine, Rpc& rpc) {
  // The Node rejects a server that it does not know. It may have a newer map by then, but the
  // leader takes no call that was checked on a map from before the server's machine.
  if (claimant.value >= map.servers.size()) return false;
  if (machine && *machine < map.machine_of(claimant)) {
    rpc.finish(grpc::PERMISSION_DENIED,
               fmt::format("server {0} has been replaced by machine {1}, and this daemon has not "
                           "shown that it runs there. If it does, start the process of server {0}. "
                           "Otherwise stop the daemon",
                           claimant, map.machine_of(claimant)));
    return true;
  }
  const std::string host = address_of(claimant, map, backend.config.pod).host;
  const auto home = backend.addresses().find({host}, clock_now());
  if (!home) {
    rpc.finish(grpc::UNAVAILABLE,
               fmt::format("this process has yet to find the address of server {}, \"{}\"; retry, "
                           "or call another",
                           claimant, host));
    return true;
  }
  const Result<> own =
      check_interim_host(rpc.peer().address(), claimant, *home, backend.config.server);
  if (own) return false;
  report_dismissing(backend.config.server, own.error());
  rpc.finish(grpc::PERMISSION_DENIED, own.error());
  return true;
}

uint64_t confirm_machine(const Backend& backend, ServerId claimant, std::string_view process,
                         Rpc& rpc) {
  const auto layout = backend.layout();
  const pod::PodMap& map = layout->map();
  if (claimant.value >= map.servers.size()) return 0;
  const uint64_t machine = map.machine_of(claimant);
  // Until the new machine has started, the old one may hold its address.
  if (machine == 0 || map.awaits_new_machine(claimant)) return 0;
  const Address address = address_of(claimant, map, backend.config.pod);
  // The caller's own address proves too little under `daemon_hosts`, or where servers share a host.
  if (process != address.of(Port::kGrpc)) return 0;
  const auto home = backend.addresses().find({address.host}, clock_now());
  if (!home || !check_interim_host(rpc.peer().address(), claimant, *home, backend.config.server))
    return 0;
  // A name may still lead to the old machine.
  using fabric::SocketAddress;
  const bool is_name = !SocketAddress::resolve({address.host}, SocketAddress::Lookup::kNever);
  if (is_name && !backend.addresses().has_met(claimant, machine, home->numeric().host)) return 0;
  return machine;
}

void serve_keep_alive(Api& api, Rpc& rpc) {
  if (refuse_foreign_daemon(api.backend, rpc)) return;
  rpc.peer().is_daemon = true;
  api.daemon.serve(rpc);
}

void DaemonCalls::serve(Rpc& rpc) {
  rpc.read<v1::KeepAliveRequest>(
      [this, &rpc](const v1::KeepAliveRequest& request) { pass_on(rpc, to_call(request)); },
      grpc::OK);
}

void DaemonCalls::pass_on(Rpc& rpc, const pod::KeepAliveCall& call) {
  ++unanswered_;
  backend_.keep_alive(call, [this, call, weak = rpc.weak_from_this(),
                             share = rpc.share()](Backend::Reply<void> reply) {
    loop_.post([this, call, weak, share, reply = std::move(reply)] {
      --unanswered_;
      // A `leaving` may be passed over, and the run before it is then still due.
      const auto rpc = weak.lock();
      if (reply && !call.leaving) {
        due_ = clock_now() + call.ttl;
        life_ = call.life;
        stream_ = {};
        if (rpc && !rpc->finished()) rpc->peer().daemon_life = life_;
      }
      set_alarm();
      if (!rpc) return;
      if (!reply) return refuse(*rpc, reply.error());
      v1::KeepAliveResponse response;
      // A daemon on another machine outlasts a reboot of this one, and so must the order of stamps.
      stamp_ = std::max<uint64_t>(stamp_ + 1, wall_now().time_since_epoch() / 1us);
      response.set_stamp(stamp_);
      rpc->write(response, [this, &rpc = *rpc] { serve(rpc); });
    });
  });
}

void DaemonCalls::expect_request_within(Duration ttl, Rpc& stream) {
  stream_ = {stream.weak_from_this(), ttl};
  due_ = clock_now() + ttl;
  alarm_at_ = kNever;
  set_alarm();
}

// A stream is read one request at a time. While this process is still busy with the last request,
// or the next is still coming in, the daemon's signs of life wait behind it.
bool DaemonCalls::is_stream_at_work() {
  const auto rpc = stream_.rpc.lock();
  if (!rpc || rpc->finished()) return false;
  const size_t unread_before = std::exchange(stream_.unread_bytes, rpc->unread_bytes());
  return !rpc->awaits_client() || stream_.unread_bytes != unread_before;
}

void DaemonCalls::set_alarm() {
  if (due_ >= alarm_at_) return;
  alarm_at_ = due_;
  alarm_.set(due_, [this, at = due_] {
    loop_.after_input([this, at] {
      if (at != alarm_at_) return;
      alarm_at_ = kNever;
      if (unanswered_ > 0) return;  // The answer sets the next alarm.
      if (due_ == at && is_stream_at_work()) due_ = clock_now() + stream_.ttl;
      if (due_ > at) return set_alarm();
      due_ = kNever;
      backend_.note_daemon_silence();
    });
  });
}

}  // namespace tenure::server
