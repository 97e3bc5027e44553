// Which parts of a pod's logs a backup has.
#pragma once

#include <map>

#include "consensus/record.h"

namespace tenure::backup {

struct Stretch;

// Entries with no gap between them.
struct Run {
  consensus::Position from;
  consensus::Position to;
  std::vector<consensus::Fork> forks;
  // Where its last entry begins, and that entry's checksum, by which a log shows that it has it.
  consensus::Position last;
  uint64_t last_checksum = 0;

  // Whether no recovery has taken any of it back, in a log that has these forks.
  bool lies_on(std::span<const consensus::Fork> branch) const;
};

class Holdings {
 public:
  // In any order, but none twice.
  void add(const Stretch& stretch);

  // By position.
  std::vector<Run> runs_of(GroupId group) const;
  bool includes(const Holdings& other) const;

 private:
  std::map<GroupId, std::vector<Run>> runs_;
};

}  // namespace tenure::backup
