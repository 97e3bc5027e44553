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

  // Whether it holds all that this incarnation acknowledged, as itself or as its heir.
  bool descends_from(Incarnation incarnation) const;
};

memory::Region other_buffer(memory::Region buffer);

using ReadFunction = std::function<void(memory::Address, uint32_t length, OnAnswer)>;

// kAcknowledged leaves out a record that still waits for its sync.
enum class Records { kAll, kAcknowledged };

// Reads a memory's two buffers. Yields nothing if any read fails.
void inspect(const Settings& settings, ServerId memory, ReadFunction read,
             std::function<void(std::optional<Finding>)> done, Records which = Records::kAll);

}  // namespace tenure::consensus
