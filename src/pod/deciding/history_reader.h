#pragma once

#include <deque>

#include "consensus/leader.h"
#include "ownership/ledger.h"
#include "pod/core/admission.h"
#include "pod/core/context.h"
#include "pod/core/messages.h"
#include "pod/deciding/publisher.h"

namespace tenure::pod {

// Answers a leader's requests about epochs that have settled: at once if their table is at hand,
// and otherwise from a segment of the log, which it reads back from the memories.
class HistoryReader {
 public:
  using Respond = std::function<void(const Incoming&, Reply)>;

  HistoryReader(const Context& context, const Admission& admission, GroupId group,
                consensus::Leader& leader, ownership::Ledger& ledger, Publisher& publisher,
                uint64_t& effort, Respond respond);

  void answer(Incoming incoming);
  // Returns whether it could do more at once.
  bool advance();
  // Whether that has to wait for a segment that is slow to be read or replayed.
  bool is_held_up(const Incoming& incoming) const;

 private:
  bool answer_at_hand(const Incoming& incoming);
  bool is_put_off();
  void shed();
  // Returns whether it has answered, or has more to read in the next step.
  bool recall();

  const Context& context_;
  const Admission& admission_;
  const GroupId group_;
  consensus::Leader& leader_;
  ownership::Ledger& ledger_;
  const ownership::Table& table_;
  Publisher& publisher_;
  uint64_t& effort_;
  const Respond respond_;
  std::deque<Incoming> waiting_;
  std::optional<Epoch> recalling_;  // The ledger has been given part of its segment.
  Instant reading_since_ = kNever;
  Instant put_off_until_ = kNever;
};

}  // namespace tenure::pod
