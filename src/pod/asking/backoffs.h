#pragma once

#include <span>

#include "pod/core/context.h"

namespace tenure::pod {

// The groups whose leaders have turned one kind of request away, and until when. Calls for them
// are refused here, where it costs the leaders nothing.
class Backoffs {
 public:
  explicit Backoffs(const Context& context) : context_(context) {}

  void grant(GroupId group, Duration length);
  // How much of it is left. Zero if the group has none.
  Duration of(GroupId group) const;
  // How long until at least half of these shards may be asked about, judging by a sample.
  Duration of_most(std::span<const uint32_t> shards) const;

 private:
  const Context& context_;
  std::vector<Instant> ends_;  // By group. Empty until the first is granted.
};

}  // namespace tenure::pod
