#include "ownership/follower.h"

namespace tenure::ownership {

Follower::Verdict Follower::take(const Records& records, const OnRecord& on_record) {
  // A new branch begins beyond every epoch of the old one, so this order holds across branches.
  if (records.to <= cursor_) return Verdict::kRepeat;
  if (!records.rows.empty()) {
    if (!table_.restore(records.rows)) return drop();
    table_.stay_ready_for_views();
  } else if (!has_rows() || records.from.branch != cursor_.branch || records.from > cursor_) {
    return Verdict::kGap;
  }
  for (const auto& [position, bytes] : records.records) {
    if (position < cursor_.position) continue;
    const std::optional<Change> change = table_.parse(bytes);
    if (!change) return drop();
    table_.forget_moves();
    table_.apply(*change);
    if (on_record) on_record(*change);
  }
  if (!table_.is_decision() || table_.settled() + 1 != records.to.epoch) return drop();
  cursor_ = records.to;
  return records.rows.empty() ? Verdict::kNext : Verdict::kReplaced;
}

Follower::Verdict Follower::drop() {
  cursor_ = {};
  return Verdict::kUnreadable;
}

}  // namespace tenure::ownership
