// The rule by which both ends of a link judge each other: a server is the machine that the pod map
// names, and the one program that answers at its address. No I/O. See docs/fabric.md.
#pragma once

#include <map>
#include <optional>

#include "fabric/directory.h"

namespace tenure::fabric {

// A program at the other end of a link.
struct Claimant {
  ServerId server;
  Half half{};
  std::string host;  // Where its packets come from.
  Introduction says;
  // It is linked by rings. `host` is then this server's address, which a clone's machine lacks.
  bool is_on_this_machine = false;

  std::string describe() const;
};

// If the map has removed its server, or given that to another machine.
std::optional<Dismissal> dismissal_by_map(const Claimant& claimant, const Directory& directory);
// For one that `rightful`, which answers at the server's address, has disowned.
Dismissal dismissal_of_clone(const Claimant& clone, const Claimant& rightful);

// Finds two machines that take turns at one address. A program that has been restarted never
// answers again, so a start that answers both before and after another one runs beside it.
class StartsSeen {
 public:
  // Notes who has answered on a link that was dialled at `dialled_at`. Of two such machines, it
  // takes the one that started later for the clone, so that all who see both agree.
  std::optional<Dismissal> note(const Claimant& listener, Instant dialled_at, Instant now);

 private:
  struct Seen {
    Claimant last;
    Instant at = kLongAgo;
    uint64_t start_before = 0;
  };

  std::map<std::pair<ServerId, Half>, Seen> seen_;
};

}  // namespace tenure::fabric
