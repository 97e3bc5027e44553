#pragma once

#include "consensus/quorum.h"
#include "consensus/search.h"

namespace tenure::consensus {

// Raises a process's watermark before it takes over on the word of heirs, which may all be old
// copies. It asks the other processes, and looks in the logs for a sound entry at or beyond the
// newest record. A majority that has its witnesses has forgotten nothing, and needs no inquiry.
class Inquiry {
 public:
  static bool is_needed(const Record& newest, Findings findings);

  Inquiry(Environment& environment, const Record& newest, Findings findings);

  bool finished() const { return awaited_ == 0; }
  // Whether it has looked at each of these memories, as it is now.
  bool covers(Findings findings) const;

 private:
  void read_on(const LogId& log, const Record& newest, const std::vector<Extent>& extents);
  void look_beyond_holes(const LogId& log, Position from, std::vector<Extent> extents);

  Environment& environment_;
  Members heard_;
  int awaited_ = 0;
  Lifetime lifetime_;
};

}  // namespace tenure::consensus
