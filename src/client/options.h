#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace tenure::client {

struct Tls {
  std::string authority_pem;  // Whom to trust. Empty: the system's authorities.
  std::string server_name;    // The name in the servers' certificates. Empty: the address's host.
  // Both or neither. A certificate that the pod gives a role needs no token.
  std::string certificate_pem;
  std::string key_pem;
};

struct Options {
  // "host:port" of the pod's servers. List them all: any one may be the only one alive at the
  // start.
  std::vector<std::string> servers;
  // Where in `servers` to begin, if that server answers. Empty: anywhere, at random.
  std::optional<size_t> preferred;
  std::string token;
  // Set it exactly if the pod has `tls`, as any from `tenure init` does. It hides the token. Off,
  // since it must be told whom to trust. journal/grpc-threads.md has its cost, about a third of a
  // call.
  std::optional<Tls> tls;
  // As in pod.json. Servers of any other pod are shunned. Empty: that of the first to answer.
  std::string pod_id;

  // How long a call may take in all, over however many servers, unless it says otherwise.
  Duration call_timeout = 30s;
  // Silence after which the client looks for another server. 0: chosen from the pod's timeout.
  Duration silence{};
  // How many servers the client stays connected to. A handshake costs its thread over half a
  // millisecond, so a search that must connect first is too slow for a failover.
  size_t standbys = 64;
  // Calls beyond this many in flight fail at once with RESOURCE_EXHAUSTED.
  size_t max_calls = 1 << 16;
  // So does a call that has waited this long behind many others for the client's own thread.
  Duration longest_queueing = 5s;
  // Entries that come back UNAVAILABLE are put to one other server, if one is found within this
  // long. It has the rest of the call's time to answer. 0: they are not.
  Duration hedge_timeout = 500ms;
  // A watch has stalled, and a table is not current, once a group is this late with an epoch.
  Duration stale_after = 2s;
  // Whether it also uses the addresses that the pod gives, as of added and replaced servers.
  bool learn_servers = true;

  // Runs on the client's thread when it starts to use a server, with its place in `servers`. Those
  // that it has learnt of come after the end.
  std::function<void(size_t server)> on_move;

  // In place of `token`: a file that holds it. A change of the file takes effect within a second.
  std::string token_file;

  Result<> check_servers() const;
  bool keeps_to_one_server() const { return servers.size() == 1 && !learn_servers; }
};

}  // namespace tenure::client
