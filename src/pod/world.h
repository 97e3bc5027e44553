// Everything that a Node does to the outside. The daemon and the simulator each implement it.
// Nothing here may call back into the Node.
#pragma once

#include <string_view>

#include "memory/verbs.h"

namespace tenure::pod {

inline constexpr size_t kMaxSignalBytes = 1200;

// Any of these may be lost, late or repeated, and the sender is not told.
class Network {
 public:
  virtual ~Network() = default;

  // Requests to one memory should arrive in order. If they do not, it costs a new grant.
  virtual void post(ServerId memory, memory::Request request) = 0;
  virtual void send(ServerId process, Bytes message) = 0;
  // A message of at most kMaxSignalBytes, which needs no connection and waits behind no other.
  virtual void signal(ServerId process, Bytes message) = 0;
};

enum class Event : uint8_t {
  kBallot,          // Began to take a group's permissions under a new ballot.
  kLeading,         // Finished a takeover.
  kDeposed,         // Stopped leading.
  kRefusing,        // Cannot take a group over; the detail says why.
  kRecordPosted,    // Once for each record.
  kRecordDecided,   // A majority has the record that was last posted.
  kSealed,          // An epoch has settled.
  kTornRecord,      // Found half of a write in a memory.
  kMembersChanged,  // The detail names the new members.
  kMemoryWhole,     // A memory that lacked history has all of it again.
  kHistoryMended,   // The scrub found damage, and wrote over it.
  kHistoryLost,     // No memory has some of the history.
};

// For logs and metrics. It has no effect on the protocol.
class Observer {
 public:
  virtual ~Observer() = default;
  virtual void on_event(Event event, GroupId group, std::string_view detail) = 0;
};

}  // namespace tenure::pod
