#include "client/options.h"

namespace tenure::client {

Result<> Options::check_servers() const {
  if (servers.empty()) return fail("name at least one server, as host:port");
  for (const std::string& address : servers) {
    if (address.find(':') == std::string::npos) {
      return fail("the server address '{}' has no port: write it as host:port", address);
    }
  }
  if (preferred && *preferred >= servers.size()) {
    return fail("the preferred server is number {}, but only {} are listed", *preferred,
                servers.size());
  }
  return {};
}

}  // namespace tenure::client
