#pragma once

#include <absl/container/inlined_vector.h>

#include "consensus/record.h"
#include "lab/sim/pod.h"

namespace tenure::sim {

// Whatever their ballots.
bool is_same(const consensus::Record& a, const consensus::Record& b);

// What the memories hold of one group at this moment, read straight from their bytes.
class StoredLog {
 public:
  using Ids = absl::InlinedVector<ServerId, 16>;

  StoredLog(Pod& pod, GroupId group) : pod_(pod), group_(group) {}

  // Those that may hold any of it: of its cell, or of both while it moves.
  Ids memories() const;
  // Whether one of those that is running has it in its log.
  bool is_logged(const consensus::Record& record) const;

  bool has_in_log(const Memory& memory, const consensus::Record& record) const;
  // In its log or in a buffer.
  bool has(const Memory& memory, const consensus::Record& record) const;
  std::optional<consensus::Accepted> newest_in(const Memory& memory) const;
  std::optional<consensus::Accepted> in_buffer(const Memory& memory, memory::Region buffer) const;

 private:
  Pod& pod_;
  GroupId group_;
};

}  // namespace tenure::sim
