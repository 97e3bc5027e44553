#pragma once

#include "pod/core/messages.h"

namespace tenure::pod {

// What a leader has yet to pass on: how its view differs from what it last sent.
//
// A newer stamp alone is no news, or every beat of every process would be. It becomes news when a
// failover may be waiting for it: when it shows that a process has outlived the latest victim.
class News {
 public:
  News(const Layout& layout, const Membership& membership, const Routes& routes)
      : layout_(layout), membership_(membership), routes_(routes) {}

  // Finds what is new since the last call, and calls it an edition. Editions count from 1.
  uint64_t publish();
  // The present state of all that was in any edition after that one.
  Signal since(uint64_t edition) const;
  // Whether the process has started, or come back from the dead, in an edition after that one.
  bool has_joined_since(ServerId process, uint64_t edition) const {
    return joined_in_[process.value] > edition;
  }

 private:
  template <typename Item>
  struct Published {
    Item item;
    uint64_t edition = 0;
  };

  const Layout& layout_;
  const Membership& membership_;
  const Routes& routes_;
  std::vector<Published<Report>> reports_;
  std::vector<Published<Route>> routes_published_;
  std::vector<uint64_t> joined_in_;
  uint64_t edition_ = 0;
  uint64_t version_seen_ = 0;
};

}  // namespace tenure::pod
