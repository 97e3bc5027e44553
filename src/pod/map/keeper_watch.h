#pragma once

#include "pod/map/map_log.h"

namespace tenure::pod {

// Nobody leads the map's log, so nobody would notice that one of its memories, the keepers, has
// lost its vote, or holds a map of which all who knew have died. So a speaker looks at those of its
// cell when they start, and now and then, and has the log led if that is needed.
class KeeperWatch {
 public:
  KeeperWatch(Context& context, MapLog& log) : context_(context), log_(log) {}

  void pulse(bool is_speaker);

 private:
  struct Keeper {
    Incarnation incarnation;
    Instant look_after = kLongAgo;
    std::optional<uint64_t> version;  // Of the map that it was last seen to hold.
  };

  void look();
  void judge(const consensus::Finding& finding);
  void sit();

  Context& context_;
  MapLog& log_;
  uint64_t foretold_ = 0;  // The newest version that a keeper was seen to hold.
  bool must_mend_ = false;
  Instant sit_at_ = kNever;
  int failed_sittings_ = 0;
  std::map<ServerId, Keeper> keepers_;
  Lifetime lifetime_;
};

}  // namespace tenure::pod
