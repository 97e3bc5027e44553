// What local pods hold outside their own directories: a folder in RAM each, for witnesses and
// gauges, and a run of ports. A claim outlasts `tenure down`, so that the pod resumes with its
// votes and its addresses. Claims whose pods are gone are swept up whenever another is made,
// but for a day's grace if their memory hosts were killed.
#pragma once

#include "base/ids.h"
#include "server/config/files.h"

namespace tenure::server {

struct PortRun {
  uint16_t first = 0;
  uint32_t count = 0;
};

struct Claim {
  PodId pod;
  Path dir;
  PortRun ports;  // From 0: choose.
  // The pod's directory goes too, if this program ends without giving the claim up.
  bool temporary = false;
  std::vector<PortRun> later_ports;  // Of servers that have joined the pod.
};

// Anybody may take the usual name first, so it may be elsewhere after each boot.
Path ram_dir_of(PodId pod);
// Whether that is an earlier answer of ram_dir_of, which no longer holds.
bool has_moved(const Path& ram_dir);

// Records the claim, in place of any earlier one of that pod, and returns its first port. Ports are
// chosen outside the range that the kernel gives to outgoing connections, so that they stay free
// while a program is dead.
Result<uint16_t> stake(Claim claim);
// Adds another run of ports to a pod's claim, for servers that join it, and returns the first.
Result<uint16_t> stake_more(PodId pod, uint32_t ports);
// For a pod whose directory has been removed. If that was only a copy, the claim stays.
void give_up_claim(PodId pod, const Path& dir);

// Whether a program could listen there on loopback now.
bool port_is_free(uint16_t port);

}  // namespace tenure::server
