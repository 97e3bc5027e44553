#pragma once

#include <map>

#include "consensus/environment.h"
#include "consensus/record.h"

namespace tenure::consensus {

// Release 0.2.0 named a fork only in the buffers, and its branch cannot be read without its ballot.
// But that is the time of the recovery, which the checkpoint of the fork shows to within seconds.
// So each ballot of that time is tried, and a checksum says which it was. So is the one that the
// watermark names, for a fork whose checkpoint is damaged or shows another time.
class UnnamedForks {
 public:
  UnnamedForks(Environment& environment, Lifetime::Watch caller)
      : environment_(environment), caller_(std::move(caller)) {}

  // As SearchRequest::on_entry.
  void note(ServerId memory, Position position, ByteView bytes);
  // Yields this log, with any forks above that ballot among what has been noted since the last
  // call. `done` must keep this alive. May call back at once.
  void guess(LogId log, Ballot above, std::function<void(LogId)> done);

 private:
  struct Suspect {
    Position probe;  // Of an entry from which the ballot is to be found.
    Ballots ballots;
  };

  Environment& environment_;
  Lifetime::Watch caller_;
  std::map<std::pair<Position, ServerId>, Suspect> suspects_;
};

}  // namespace tenure::consensus
