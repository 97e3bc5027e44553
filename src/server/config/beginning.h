// The small files by which each of a new pod's memories begins at most once.
//
// A memory host that finds only a first folder draws a ticket, which lasts as long as that run of
// the host. The operator's folder notes one ticket for each server, and only then has that server's
// process pass it back to the host. A second copy of the folder has another ticket, and waits.
#pragma once

#include <map>

#include "base/descriptor.h"
#include "server/config/server_file.h"

namespace tenure::server {

using Ticket = uint64_t;
inline constexpr Ticket kNoTicket = 0;

// In the operator's folder: the servers that are not known to have begun, each with the ticket that
// it may begin with, if one has been chosen. A folder without the file lets no server begin.
//
// The file names its own inode and time of birth, so a copy of it is known for one. Only the
// original lets servers begin, and so to end the original ends every beginning.
struct Unbegun {
  std::map<ServerId, Ticket> servers;
  bool is_copy = false;  // So is a file of 0.5.0 or earlier, which names nothing.

  static Path file_in(const Path& dir) { return dir / "unbegun"; }
  static Result<Unbegun> read(const Path& dir);
  // It is on the disk when this returns. Without servers, the file is deleted, and that is all
  // that may be done to a copy.
  Result<> write(const Path& dir) const;
  friend bool operator==(const Unbegun&, const Unbegun&) = default;
};

// In ram_dir: what a memory host tells its server's process of its start.
struct StartNotice {
  Ticket waits_with = kNoTicket;
  bool has_begun = false;  // On this machine, from a first folder.

  // Empty if no host has started since the boot. The ticket of a host that has ended is left out.
  static std::optional<StartNotice> read(const ServerFile& server);
  // The ticket holds for as long as the descriptor is open.
  Result<Descriptor> post(const ServerFile& server) const;
};

// For the process, and for its host.
Result<> admit(const ServerFile& server, Ticket ticket);
bool is_admitted(const ServerFile& server, Ticket ticket);

}  // namespace tenure::server
