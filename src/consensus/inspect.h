#pragma once

#include <functional>

#include "consensus/environment.h"
#include "consensus/record.h"

namespace tenure::consensus {

// What one memory holds of a group.
struct Finding {
  ServerId memory;
  memory::HostInfo info;
  memory::Key highest_key;
  std::optional<Accepted> newest;
  // The buffer that may be written without endangering `newest`.
  memory::Region spare = memory::Region::kBuffer0;
  bool torn = false;
  std::vector<uint64_t> ballots;  // Under Disk Paxos: those that are not 0.

  // Whether it holds all that this incarnation acknowledged, as itself or as its heir.
  bool descends_from(Incarnation incarnation) const;
};

memory::Region other_buffer(memory::Region buffer);

using ReadFunction = std::function<void(memory::Address, uint32_t length, OnAnswer)>;

inline bool holds_ballots(const Settings& settings, memory::Address address) {
  return kDiskPaxos && address.space.value == settings.group.value &&
         address.region == memory::Region::kBuffer1;
}

// Under Disk Paxos it reads the ballot words, and the buffers of every proposer that has one. Those
// in `expected` are read in the first round trip. Without it, as in a survey, no proposer's are.
// Reads a memory's two buffers. Yields nothing if any read fails.
void inspect(const Settings& settings, ServerId memory, ReadFunction read,
             std::function<void(std::optional<Finding>)> done,
             const std::vector<uint64_t>* expected = nullptr);

}  // namespace tenure::consensus
