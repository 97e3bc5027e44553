#pragma once

#include <cstdint>

namespace tenure {

// What happens to a group, for logs and metrics.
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
  kResumedOnTrust,  // Heirs went on without a member. The detail says what that takes on trust.
  kMemoryWentBack,  // A memory lacks records that this ballot gave it, and gets them again.
};

}  // namespace tenure
