#pragma once

#include <optional>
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
  kEarlierShard,   // A copy is of another shard with this number, whose birth may have been lost.
  kTooFewCopies,
  kLoneWrite,  // Likewise, and reads wait too, since the last write may be on too few.
  kChangeRefused,
  kUnknownServer,  // A stamp names a server that the pod does not have, as after a restore.
  kOtherWrites,    // From a copy: it would have to be set aside, and the store cannot do that.
};

struct Notice {
  uint32_t shard = 0;
  Trouble trouble = Trouble::kNone;
  Servers servers;  // Those that it waits for. With kBlankDisk they are the blank ones.
  // The rest is only for kBlankDisk.
  Servers silent;                  // They have not answered, and may have a newer copy.
  std::optional<ServerId> newest;  // Of the copies that have answered, if any is not blank.
  uint64_t version = 0;            // Of the set. Once that has another, the advice is out of date.
  bool has_set_gone_back = false;
};

// What is wrong and what an operator can do, in sentences for a log.
std::string explain(const Notice& notice);

}  // namespace tenure::replica
