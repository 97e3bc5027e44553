#include "pod/map/roll_call.h"

#include <algorithm>

namespace tenure::pod {

void RollCall::note(const PodStatus& status) {
  for (const ServerStatus& server : status.servers) {
    const ServerStatus::Hearing& heard = server.heard;
    if (heard.witness == 0) continue;
    const Duration since = first_answers_.try_emplace(heard.witness, heard.now).first->second;
    if (heard.process > since) processes_.insert(server.id);
    if (heard.memory > since) memories_.insert(server.id);
  }
}

bool RollCall::awaits_any(const PodStatus& status, const Membership& membership) const {
  return std::ranges::any_of(status.servers, [&](const ServerStatus& server) {
    const bool may_run =
        server.heard.witness == 0 ? !membership.is_dead(server.id) : server.process_up;
    return (may_run && !processes_.contains(server.id)) ||
           (server.memory_works() && !memories_.contains(server.id));
  });
}

std::vector<ServerId> RollCall::unheard_processes(size_t servers) const {
  std::vector<ServerId> unheard;
  for (ServerId id; id.value < servers; ++id) {
    if (!processes_.contains(id)) unheard.push_back(id);
  }
  return unheard;
}

}  // namespace tenure::pod
