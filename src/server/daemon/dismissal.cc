#include "server/daemon/dismissal.h"

#include <spdlog/spdlog.h>

namespace tenure::server {
namespace {

constexpr int kExitOfClone = 3;

}  // namespace

void report_dismissing(const ServerFile& server, const fabric::Dismissal& dismissal) {
  spdlog::warn("event=dismissed detail={:?}", dismissal.why);
  // The log has it in any case.
  std::ignore = write_file(server.last_dismissal(), dismissal.why);
}

int accept_dismissal(const fabric::Dismissal& dismissal) {
  spdlog::warn(
      "event=retired detail={:?}",
      dismissal.why +
          ". Stop both daemons of this machine, and its storage daemon. To give it a place in the "
          "pod, start it from a folder that `tenure server add` or `replace` has written");
  return dismissal.is_clone ? kExitOfClone : 0;
}

}  // namespace tenure::server
