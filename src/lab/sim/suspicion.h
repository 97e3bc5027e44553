#pragma once

#include <map>
#include <set>

#include "consensus/record.h"
#include "lab/sim/harness.h"

namespace tenure::sim {

// Which disks have come back as old copies that no host could tell from sound ones, and how much of
// that the pod has to allow for.
class Suspicion {
 public:
  explicit Suspicion(const Harness& harness) : harness_(harness) {}

  // How many old copies a quorum must allow for, now and once the wait for the absent is over.
  uint32_t rollbacks_now() const {
    const bool may_have_waited =
        first_heir_at_ && harness_.now() - *first_heir_at_ >= harness_.plan.tuning.replace_after;
    return may_have_waited || rollbacks_in_the_end() == 0 ? rollbacks_in_the_end() : minority();
  }
  uint32_t rollbacks_in_the_end() const {
    return std::min(harness_.plan.tuning.rollbacks, minority());
  }
  void note_heir(const consensus::Member& heir) {
    first_heir_at_ = first_heir_at_.value_or(harness_.now());
    heirs_since_.emplace(std::pair(heir.memory, heir.incarnation), harness_.now());
  }
  Instant since_when(const consensus::Member& heir) const {
    return heirs_since_.at({heir.memory, heir.incarnation});
  }

  // Refuses once the promises would no longer hold. No run lasts a minute.
  bool roll_back(ServerId memory) {
    const bool waits_for_ever = harness_.plan.tuning.replace_after >= 1min;
    const uint32_t most =
        waits_for_ever && rollbacks_in_the_end() > 0 ? minority() : rollbacks_in_the_end();
    if (old_copies_.size() < most) old_copies_.insert(memory);
    return is_old_copy(memory);
  }
  bool is_old_copy(ServerId memory) const { return old_copies_.contains(memory); }
  size_t old_copies() const { return old_copies_.size(); }
  // A scene may put back a copy that roll_back() has not allowed.
  void note_unnoticed_copy(ServerId memory) { has_unallowed_copy_ |= !is_old_copy(memory); }
  bool may_have_more_old_copies_than(uint32_t allowed) const {
    return has_unallowed_copy_ || old_copies() > allowed;
  }

  void note_vouch(const consensus::Member& heir) {
    vouched_.emplace(heir.memory, heir.incarnation);
  }
  bool has_vouch(const consensus::Member& heir) const {
    return vouched_.contains({heir.memory, heir.incarnation});
  }
  // An operator has asked for a recovery without a vouch.
  void note_declined(GroupId group) { declined_.insert(group); }
  bool was_declined(GroupId group) const { return declined_.contains(group); }

 private:
  uint32_t minority() const { return (harness_.plan.shape.replicas - 1) / 2; }

  const Harness& harness_;
  std::optional<Instant> first_heir_at_;
  std::map<std::pair<ServerId, Incarnation>, Instant> heirs_since_;
  std::set<ServerId> old_copies_;
  bool has_unallowed_copy_ = false;
  std::set<std::pair<ServerId, Incarnation>> vouched_;
  std::set<GroupId> declined_;
};

}  // namespace tenure::sim
