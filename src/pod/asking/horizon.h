#pragma once

#include "pod/asking/router.h"

namespace tenure::pod {

// Knows which epochs are near enough to be asked for. A leader or a fan-out cache would have to
// keep a request for any other, so its watch waits at its own process.
//
// The clock tells of most. But a log may be ahead of time, so while some watch waits, its groups
// are asked now and then how far they have settled.
class Horizon {
 public:
  Horizon(const Context& context, Router& router)
      : context_(context), router_(router), groups_(context.layout.groups()) {}

  // Those of the groups in which the epoch is near. It keeps an eye on the others.
  GroupSet near(Epoch epoch, const GroupSet& groups);
  // No later epoch is near in any group.
  Epoch furthest() const;
  // When no watch waits any more.
  void rest() { watched_ = {}; }
  // Returns whether it has moved.
  bool advance();

 private:
  struct Group {
    Epoch settled;
    Instant ask_at = kLongAgo;  // Never, while it is being asked.
  };

  void ask(GroupId group);

  const Context& context_;
  Router& router_;
  std::vector<Group> groups_;
  GroupSet watched_;
  Epoch current_;
  Epoch most_settled_;
  bool has_moved_ = false;
};

}  // namespace tenure::pod
