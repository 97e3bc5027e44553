// Tells a server's process from that of a machine which has been replaced or removed. Both have the
// pod's secret and the same id, and the old one may know nothing of its end. No I/O.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"

namespace tenure::fabric {

// What one version of the pod map says of the servers that are not where the pod's files put them.
struct Directory {
  TENURE_MESSAGE
  struct Entry {
    ServerId server;
    std::string address;  // Of its process. Empty: it has been removed.
    friend bool operator==(const Entry&, const Entry&) = default;
    TENURE_FIELDS(server, address)
  };
  // Of the machine that ended a server's last swap.
  struct Generation {
    ServerId server;
    uint64_t number = 0;
    friend bool operator==(const Generation&, const Generation&) = default;
    TENURE_FIELDS(server, number)
  };

  uint64_t version = 0;
  std::vector<Entry> entries;
  std::vector<Generation> generations;
  TENURE_FIELDS(version, entries, generations)

  const std::string* address_of(ServerId server) const {
    const auto entry = std::ranges::find(entries, server, &Entry::server);
    return entry == entries.end() ? nullptr : &entry->address;
  }
  uint64_t generation_of(ServerId server) const {
    const auto found = std::ranges::find(generations, server, &Generation::server);
    return found == generations.end() ? 0 : found->number;
  }
  bool is_removed(ServerId server) const {
    const std::string* address = address_of(server);
    return address != nullptr && address->empty();
  }
};

// The first frame on a link, and again whenever the dialer has a newer map.
struct Introduction {
  TENURE_MESSAGE
  std::string address;      // The dialer's own.
  Directory directory;      // Its entries go only to memory hosts, which have no map.
  uint64_t generation = 0;  // As in Config.
  TENURE_FIELDS(address, directory, generation)
};

// Who a dialer has said that it is, and by which map.
struct Credentials {
  std::string address;
  uint64_t version = 0;
  uint64_t generation = 0;

  // An old map alone is no bar, and nor is an address that the directory is too old to know.
  bool are_revoked_by(const Directory& directory, ServerId server) const {
    const std::string* rightful = directory.address_of(server);
    const bool is_elsewhere = rightful != nullptr && *rightful != address;
    return version < directory.version &&
           (is_elsewhere || generation < directory.generation_of(server));
  }
  // Not every map tells two machines apart that have had the same address or name.
  bool are_superseded_by(const Credentials& other) const {
    return address == other.address && generation < other.generation;
  }
};

}  // namespace tenure::fabric
