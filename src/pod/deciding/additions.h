#pragma once

#include <absl/container/btree_map.h>

#include "ownership/table.h"
#include "pod/core/context.h"
#include "pod/core/tenure_messages.h"

namespace tenure::pod {

// One group's shards to which an operator wants to add copies. A primary that does not hear of such
// a copy would go on acknowledging writes without it, and a record cannot be taken back. So the
// change is written only after the primary has let go of the shard, and before it gets that anew.
//
// Nothing here is in the log. A change that has not been written has done nothing.
class Additions {
 public:
  struct Wait {
    Epoch began;       // The tenure that is in the way.
    Instant deadline;  // Of the release, as its daemon is told.
    Instant until;     // No request waits for longer.
    bool has_let_go = false;
  };

  Additions(const Context& context, const ownership::Table& table)
      : context_(context), table_(table) {}

  // Whether the next record may add a copy to the shard. If not, its primary is asked until then.
  bool admits(uint32_t index, Instant until);
  // The primary no longer acts in the shard's present tenure.
  void note_let_go(uint32_t index);
  void call_off(uint32_t index) { waits_.erase(index); }
  bool has_let_go(uint32_t index) const;
  // Whether a new tenure must wait, since it would begin without the new copy.
  bool holds_back(uint32_t index) const;

  // Whether the changes that wait should be judged again, and the primaries asked again.
  bool take_news();
  bool is_time_to_ask();
  Instant due() const { return std::min(ask_at_, has_news_ ? news_at_ : kNever); }
  const absl::btree_map<uint32_t, Wait>& waits() const { return waits_; }

 private:
  bool is_current(uint32_t index, const Wait& wait) const;
  // Null if there is none, or it is over.
  const Wait* wait_of(uint32_t index) const;

  const Context& context_;
  const ownership::Table& table_;
  absl::btree_map<uint32_t, Wait> waits_;  // By index.
  Instant ask_at_ = kNever;
  Instant news_at_ = kLongAgo;
  bool has_news_ = false;
};

}  // namespace tenure::pod
