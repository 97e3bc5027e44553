#include "cli/remote/ping.h"

#include "base/clock.h"
#include "client/methods.h"

namespace tenure::cli {

Pinged ping_server(const std::string& address, const client::Options& options,
                   const std::string& pod_id, Duration patience) {
  v1::PingRequest request;
  request.set_keys(true);
  const Instant deadline = clock_now() + std::min(patience, options.call_timeout);
  return client::call_once(options, address, client::method::kPing, request,
                           {.deadline = deadline, .pod_id = pod_id});
}

}  // namespace tenure::cli
