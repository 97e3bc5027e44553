#pragma once

#include <string>

#include "replica/pod_calls.h"

namespace tenure::replica {

// Why a primary keeps its clients waiting.
enum class Trouble : uint8_t {
  kNone,
  kNoHomes,
  kAwaitsMembers,  // No member that has answered has run all along, and others have not answered.
  kAwaitsServers,  // Any server may have the newest copy, and some have not answered.
  kBlankDisk,      // A member or a home that may have had the newest copy is blank.
  kEarlierShard,   // A copy is of a shard that had this number before, and a recovery lies between.
  kTooFewCopies,
  kChangeRefused,
};

struct Notice {
  uint32_t shard = 0;
  Trouble trouble = Trouble::kNone;
  // Those that it waits for. With kBlankDisk, it is the server with the newest copy, if any has
  // one.
  Servers servers;
};

// What is wrong and what an operator can do, in sentences for a log.
std::string explain(const Notice& notice);

}  // namespace tenure::replica
