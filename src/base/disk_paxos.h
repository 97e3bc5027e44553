// An experiment: with TENURE_DISK_PAXOS set, a whole pod runs plain Disk Paxos.
//
// Nobody takes a permission from anybody. Each proposer has a ballot word and two buffers of its
// own on every memory, and reads the others' ballot words behind every write. A "grant" then only
// keeps one proposer's operations in order, as a reliable connection does, and costs nothing.
#pragma once

#include <cstdint>
#include <cstdlib>

namespace tenure {

inline const bool kDiskPaxos = std::getenv("TENURE_DISK_PAXOS") != nullptr;

// A group's own space has the log, the first record in buffer 0, and the ballot words in buffer 1.
// A proposer's buffers are in a space that has the proposer, plus one, above these bits.
inline constexpr int kGroupBits = 16;

constexpr uint32_t group_of_space(uint32_t space) { return space & ((1U << kGroupBits) - 1); }
constexpr uint32_t space_of_proposer(uint32_t group, uint32_t proposer) {
  return group | (proposer + 1) << kGroupBits;
}

}  // namespace tenure
