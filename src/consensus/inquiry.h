#pragma once

#include "consensus/pre_vote.h"
#include "consensus/search.h"

namespace tenure::consensus {

// Raises a process's watermark before it acts on the word of heirs, which may all be old
// copies. It asks the other processes, and looks in the logs for a sound entry at or beyond the
// newest record. A majority that has its witnesses has forgotten nothing, and needs no inquiry.
class Inquiry {
 public:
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

// Stands between a pre-vote that has found a quorum and whoever would act on it.
class InquiryGate {
 public:
  // No pre-vote is of use until this is over.
  bool is_inquiring() const { return inquiry_ && !inquiry_->finished(); }
  // If it begins an inquiry, it also discards the pre-vote, whose watermark is then out of date.
  bool lets_pass(std::unique_ptr<PreVote>& pre_vote);
  void forget() { inquiry_.reset(); }

 private:
  std::optional<Inquiry> inquiry_;
};

}  // namespace tenure::consensus
