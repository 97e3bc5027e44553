// What the stand-ins for storage daemons have been told, as they write it down for the bench.
#pragma once

#include "base/time.h"
#include "ownership/candidate_set.h"

namespace tenure::bench {

// Events that one daemon took in one go.
struct TenureNotes {
  struct Note {
    uint32_t shard = 0;
    Epoch token;
    bool is_gained = false;
    bool is_lost = false;
    ownership::ServerList set;
    TENURE_FIELDS(shard, token, is_gained, is_lost, set)
  };

  struct Death {
    ServerId server;
    Duration at{};  // When the daemon heard of it.
    TENURE_FIELDS(server, at)
  };

  ServerId server;
  Duration at{};  // When it had them all, on the monotonic clock.
  std::vector<Note> notes;
  std::vector<Death> deaths;
  TENURE_FIELDS(server, at, notes, deaths)
};

}  // namespace tenure::bench
