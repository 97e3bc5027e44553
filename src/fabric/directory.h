// What the pod map says of each server's machine, and what a program says of itself. Machines that
// have had one server's id share the pod's secret too, so nothing else tells them apart. No I/O.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"
#include "base/time.h"

namespace tenure::fabric {

// The servers that one version of the pod map has added, replaced or removed.
struct Directory {
  struct Entry {
    ServerId server;
    // Of its process, if the map has one. That of pod.toml does not belong here: an operator may
    // edit it, so programs with one version of the map can differ on it.
    std::string address;
    uint64_t machine = 0;  // Every machine with a lower number has been replaced.
    bool is_removed() const { return address.empty() && machine == 0; }
    friend bool operator==(const Entry&, const Entry&) = default;
    TENURE_FIELDS(server, address, machine)
  };

  uint64_t version = 0;
  std::vector<Entry> entries;  // In order of server.
  TENURE_FIELDS(version, entries)

  const Entry* find(ServerId server) const {
    const auto entry = std::ranges::lower_bound(entries, server, {}, &Entry::server);
    return entry == entries.end() || entry->server != server ? nullptr : &*entry;
  }
  uint64_t machine_of(ServerId server) const {
    const Entry* entry = find(server);
    return entry == nullptr ? 0 : entry->machine;
  }
  bool has_place_for(ServerId server, uint64_t machine) const {
    const Entry* entry = find(server);
    return entry == nullptr || (!entry->is_removed() && entry->machine <= machine);
  }
};

// One start of a program.
struct Start {
  uint64_t id = 0;  // Random.
  WallTime at;
  TENURE_FIELDS(id, at)
};

// The first frame that each end of a link sends. A dialer repeats it when its directory changes.
struct Introduction {
  static constexpr size_t kFirstFields = 8;

  std::string address;  // As the sender's own files have it.
  uint64_t machine = 0;
  Start start;
  // Its entries go only from a process to a memory host, which has no map.
  Directory directory;
  // From a dialer: the listener must serve nothing if its own machine has a lower number.
  uint64_t wanted_machine = 0;
  // From a dialer: the random name of this link. From a listener: `asks_about`, if it has dialled a
  // link of that name.
  uint64_t link = 0;
  uint64_t asks_about = 0;     // Only in a call back: see CallBack.
  bool is_for_pulses = false;  // From a dialer: see PulseThread.
  TENURE_FIELDS(address, machine, start, directory, wanted_machine, link, asks_about, is_for_pulses)
};

// Tells a program that it is not the server which it takes itself for, and must stop.
struct Dismissal {
  static constexpr size_t kFirstFields = 2;

  bool is_clone = false;  // Otherwise it has been replaced or removed.
  std::string why;        // Names both machines.
  TENURE_FIELDS(is_clone, why)
};

}  // namespace tenure::fabric
