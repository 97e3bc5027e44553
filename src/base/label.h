#pragma once

#include <span>
#include <vector>

#include "base/codec.h"

namespace tenure {

// Servers that can fail together, such as those on one power feed. A rack may span several zones.
using ZoneId = Strong<struct ZoneTag, uint32_t>;

inline constexpr uint32_t kMaxWeight = 1000;

// What an operator may say of a server besides its rack.
struct Label {
  ZoneId zone;
  uint32_t weight = 1;  // Its share of the primaries is in proportion to this.
  friend bool operator==(Label, Label) = default;
  TENURE_FIELDS(zone, weight)

  bool is_sound() const { return weight >= 1 && weight <= kMaxWeight; }
};

// By server. Those beyond the end have the default, so a pod that uses none stores none.
struct Labels {
  std::vector<Label> listed;
  friend bool operator==(const Labels&, const Labels&) = default;
  TENURE_FIELDS(listed)

  Label of(ServerId server) const {
    return server.value < listed.size() ? listed[server.value] : Label();
  }
  void set(ServerId server, Label label) {
    if (label == of(server)) return;
    if (server.value >= listed.size()) listed.resize(server.value + 1);
    listed[server.value] = label;
  }
};

}  // namespace tenure
