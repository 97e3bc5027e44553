// What a recovery cannot keep from before its last checkpoint.
//
// A history may take hours to read, and a group that is down cannot wait for that. So only its
// newest part is read whatever the memories say. Of the rest, what some memory's record claims and
// its host says is not gone counts as kept.
#pragma once

#include "consensus/log.h"

namespace tenure::consensus {

struct Shortfall {
  std::vector<Marks> marks;        // In order.
  std::vector<ServerId> in_doubt;  // They may have some of those, but cannot read or tell now.
  uint64_t unread_through = 0;     // Up to this mark it has gone by what the memories say.
};

// What no log gives before the checkpoint with this index. Where much in a row is claimed by no
// memory, it errs towards loss. It needs no permission. The machine is for its workings, and is
// left in any state. The findings must last until it calls back, which may be at once.
void find_lost_history(Environment& environment, Machine& machine, LogId log, Index checkpoint,
                       Findings findings, Lifetime::Watch caller,
                       std::function<void(Shortfall)> done);

}  // namespace tenure::consensus
