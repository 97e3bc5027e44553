#include "fabric/link/identity.h"

#include <fmt/chrono.h>

namespace tenure::fabric {

std::string Claimant::describe() const {
  const std::time_t started = says.start.at.time_since_epoch() / 1s;
  return fmt::format("the {} on {} (machine {}, started {:%FT%TZ})",
                     half == Half::kProcess ? "process" : "memory host",
                     is_on_this_machine ? "this machine" : host, says.machine,
                     fmt::gmtime(started));
}

std::optional<Dismissal> dismissal_by_map(const Claimant& claimant, const Directory& directory) {
  const Directory::Entry* entry = directory.find(claimant.server);
  if (entry == nullptr) return std::nullopt;
  // Older releases moved a server without naming its machine, so there only the address tells.
  const bool has_moved = claimant.half == Half::kProcess && !entry->address.empty() &&
                         claimant.says.directory.version < directory.version &&
                         claimant.says.address != entry->address;
  if (!has_moved && directory.has_place_for(claimant.server, claimant.says.machine)) {
    return std::nullopt;
  }
  const std::string place = entry->address.empty() ? "its address in pod.toml" : entry->address;
  const std::string fate = entry->is_removed()
                               ? "has been removed"
                               : fmt::format("is now machine {} at {}", entry->machine, place);
  return Dismissal{.why = fmt::format("{} is not server {}, which {}", claimant.describe(),
                                      claimant.server, fate)};
}

Dismissal dismissal_of_clone(const Claimant& clone, const Claimant& rightful) {
  // The map that says so may have yet to arrive here.
  const bool is_replaced = clone.says.machine < rightful.says.machine;
  return {
      .is_clone = !is_replaced,
      .why = fmt::format("{} is {} server {}, which is {}", clone.describe(),
                         is_replaced ? "not" : "a clone of", clone.server, rightful.describe())};
}

std::optional<Dismissal> StartsSeen::note(const Claimant& listener, Instant dialled_at,
                                          Instant now) {
  Seen& seen = seen_[{listener.server, listener.half}];
  const Start& start = listener.says.start;
  // The answer on an older link may have been delayed, and come from a program that has ended.
  if (dialled_at < seen.at || start.id == seen.last.says.start.id) return std::nullopt;
  if (start.id == seen.start_before && start.at > seen.last.says.start.at) {
    return dismissal_of_clone(listener, seen.last);
  }
  seen = {listener, now, seen.last.says.start.id};
  return std::nullopt;
}

}  // namespace tenure::fabric
