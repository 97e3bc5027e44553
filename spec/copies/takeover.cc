// What a new primary does before it serves: rules 9 and 11.
#include <algorithm>

#include "model.h"

namespace copies {
namespace {

class Takeover {
 public:
  Takeover(const Bounds& bounds, const State& state, int slot, Emit emit)
      : bounds_(bounds),
        state_(state),
        slot_(slot),
        emit_(emit),
        tenure_(state.tenures[slot]),
        set_(tenure_.set),
        is_old_((state.is_old & tenure_.server) != 0),
        knows_only_homes_(bounds.fixed_homes || is_old_) {}

  void emit_steps() const {
    if (set_.members == 0) return;  // Nobody has said where the copies are.
    fence_one();
    vouch();
    if (needs_no_record()) return serve_without_record();
    const Servers trusted = set_.members & tenure_.heard_trusted;
    if (trusted == 0 || set_.is_in_doubt) return compare_restarted_copies();
    // It may lose patience with any member, and does so with those that will never answer.
    const bool has_waited = has_heard(set_.members & ~state_.silent());
    if (has_waited || state_.left.drops > 0) {
      record(furthest_of(trusted), has_waited ? Step::kDuty : Step::kChance);
    }
  }

 private:
  bool has_heard(Servers servers) const { return is_within(servers, tenure_.heard); }
  Stamp stamp_of(Servers some) const { return tenure_.stamps[index_of(some)]; }

  static Servers highest_of(Servers servers, auto rank) {
    auto best = rank(servers);
    for_each_of(servers, [&](Servers one) { best = std::max(best, rank(one)); });
    Servers highest = 0;
    for_each_of(servers, [&](Servers one) { highest |= rank(one) == best ? one : 0; });
    return highest;
  }

  Servers newest_of(Servers servers) const {
    return highest_of(servers, [&](Servers one) { return stamp_of(one); });
  }

  // The rest of two stamps may differ just because the last primary had not yet stamped both.
  Servers furthest_of(Servers members) const {
    if (is_old_ || !bounds_.has(Guard::kComparesOnlyLastWrites)) return newest_of(members);
    return highest_of(members, [&](Servers one) {
      WriteId write = stamp_of(one).last_write;
      if (!bounds_.has(Guard::kWritesNameTheirToken)) write.token = 0;
      return write;
    });
  }

  // A recovery makes versions go back, so a stamp from before it may have the number by chance.
  bool has_sets_version(Servers one) const {
    const uint8_t lost_through = bounds_.has(Guard::kStampIsSinceLoss) ? set_.lost_through : 0;
    return stamp_of(one).version == set_.version && stamp_of(one).token > lost_through;
  }

  void fence_one() const {
    const bool looks_further = set_.is_in_doubt || (has_heard(set_.members) &&
                                                    (set_.members & tenure_.heard_trusted) == 0);
    const Servers wanted = looks_further ? copies_to_compare() : set_.members;
    for_each_of(wanted & ~tenure_.heard & ~tenure_.barred & ~state_.silent(), [&](Servers copy) {
      State next = state_;
      fence(next, slot_, copy);
      Tenure& tenure = next.tenures[slot_];
      tenure.heard |= copy;
      tenure.heard_trusted |= copy & state_.trusted;
      tenure.heard_vouched |= copy & state_.vouched;
      tenure.heard_unmounted |= copy & state_.unmounted;
      tenure.stamps[index_of(copy)] = state_.disk(copy).stamp;
      emit_({Step::kDuty, "{} fences {}", tenure_.server, copy}, next);
    });
  }

  // See Bounds::vouches. The daemon reads the set after its fence.
  void vouch() const {
    if (!bounds_.vouches || !is_old_ || set_ != state_.set || set_.is_in_doubt) return;
    Servers copies = tenure_.fenced & ~tenure_.heard_trusted & ~tenure_.heard_vouched;
    if (bounds_.has(Guard::kVouchesAfterComparing)) {
      copies &= has_heard(set_.members) ? newest_of(set_.members) : 0;
    }
    for_each_of(copies, [&](Servers copy) {
      if (!has_sets_version(copy)) return;
      State next = state_;
      next.vouched |= copy;
      next.tenures[slot_].heard_vouched |= copy;
      emit_({Step::kChance, "{} vouches for {}", tenure_.server, copy}, next);
    });
  }

  // Rule 9.
  bool needs_no_record() const {
    if (is_old_ || tenure_.adding != 0 || !has_heard(set_.members)) return false;
    if (set_.is_in_doubt && bounds_.has(Guard::kDoubtNeedsRecord)) return false;
    if (set_.is_new && !knows_only_homes_) return false;
    const bool are_trusted = is_within(set_.members, tenure_.heard_trusted);
    const bool are_equal = furthest_of(set_.members) == set_.members;
    return (are_trusted || !bounds_.has(Guard::kAllHaveRunAllAlong)) &&
           (are_equal || !bounds_.has(Guard::kEqualLastWrites));
  }

  void serve_without_record() const {
    State next = state_;
    begin_serving(next, set_, furthest_of(set_.members));
    emit_({Step::kDuty, "{} takes over {} without a record", tenure_.server, set_.members}, next);
  }

  // Rule 11: the copies that must all answer before the newest is chosen.
  Servers copies_to_compare() const {
    if (set_.is_in_doubt) {
      const bool asks_all = !knows_only_homes_ && bounds_.has(Guard::kDoubtAsksEveryServer);
      return asks_all ? state_.in_service : state_.homes;
    }
    const Servers heard = set_.members & tenure_.heard;
    bool is_recent = (heard & tenure_.heard_vouched) != 0;
    for_each_of(heard, [&](Servers one) { is_recent |= has_sets_version(one); });
    if (is_recent && !bounds_.has(Guard::kWaitsForAllMembers)) return heard;
    if (is_recent || !bounds_.has(Guard::kLooksAtStamps)) return set_.members;
    if (is_old_ && bounds_.old_ask_only_members) return set_.members;
    if (set_.is_new && !knows_only_homes_) {
      const bool may_be_unmounted = set_.is_reset && stamp_of(set_.members).is_blank();
      const bool asks_all = may_be_unmounted && bounds_.has(Guard::kResetAsksEveryServer);
      return set_.members | (asks_all ? state_.in_service : 0);
    }
    const bool asks_all = !knows_only_homes_ && bounds_.has(Guard::kAsksEveryServer);
    return set_.members | (asks_all ? state_.in_service : state_.homes);
  }

  void compare_restarted_copies() const {
    const Servers copies = copies_to_compare();
    if (!has_heard(copies)) return;
    const Servers newest = newest_of(copies);
    const bool is_unused = set_.is_new && !set_.is_in_doubt && stamp_of(newest).is_blank();
    const Servers missing = copies & (set_.members | state_.homes) & tenure_.heard_unmounted;
    if (missing != 0 && !is_unused && bounds_.has(Guard::kWaitsForBlankDisks)) return;
    if (!set_.is_in_doubt) {
      // A blank disk may only be unmounted, so an operator must say what became of the members'.
      const bool is_careless = is_old_ && bounds_.old_ask_only_members;
      if (stamp_of(newest_of(set_.members)).is_blank() && !set_.is_new && !is_careless) return;
      if ((newest & set_.members) == 0 && !bounds_.has(Guard::kTakesNewestAnywhere)) return;
    } else if (stamp_of(newest).is_blank()) {
      return;
    }
    // A restarted copy may have a write's stamp without its bytes, so one is kept and the others
    // are filled from it.
    const Servers members = newest & set_.members;
    for_each_of(members != 0 ? members : newest, [&](Servers one) {
      if (stamp_of(one).is_blank() && bounds_.has(Guard::kStampsBlankFirst)) {
        stamp_blank(one);
      } else {
        record(one, Step::kDuty);
      }
    });
  }

  // The record ends `is_new`, so a crash just after it would leave a used set of blank disks.
  void stamp_blank(Servers copy) const {
    State next = state_;
    Tenure& tenure = next.tenures[slot_];
    if ((tenure_.fenced & copy & ~state_.silent()) == 0) {
      tenure.heard &= ~copy;
      return emit_({Step::kDuty, "{} has lost touch with {}", tenure_.server, copy}, next);
    }
    next.disk(copy).stamp = tenure.stamps[index_of(copy)] = {.token = tenure_.token};
    emit_({Step::kDuty, "{} gives the blank {} a stamp", tenure_.server, copy}, next);
  }

  // Asking and hearing are one step. The daemon does nothing in between, and the answers to its
  // fences may be as old as they like.
  void record(Servers kept, Step::Kind kind) const {
    if (!state_.is_current(tenure_) || (kept & state_.removed) != 0) return;
    if (tenure_.is_interim && (kept & tenure_.server) == 0) return;
    State next = state_;
    if (kind == Step::kChance) --next.left.drops;
    // The pod takes a request for a repeat, and says DECIDED, if the set is what it would make.
    const bool is_repeat = state_.set.version == set_.version + 1 && state_.set.members == kept &&
                           !state_.set.is_new && !state_.set.is_in_doubt;
    if (!is_repeat) {
      if (state_.set.version != set_.version) return;
      decide_request(next, kept);
    }
    begin_serving(next, next.set, kept);
    emit_({kind, "{} takes over, and changes the set to {}", tenure_.server, kept}, next);
  }

  void begin_serving(State& next, const Set& set, Servers newest) const {
    next.tenures[slot_] = {.token = tenure_.token,
                           .server = tenure_.server,
                           .is_interim = tenure_.is_interim,
                           .is_serving = true,
                           .set = set,
                           .fenced = Servers(tenure_.fenced & set.members),
                           .barred = tenure_.barred,
                           .last_write = stamp_of(newest).last_write};
  }

  const Bounds& bounds_;
  const State& state_;
  const int slot_;
  const Emit emit_;
  const Tenure& tenure_;
  const Set& set_;
  const bool is_old_;
  const bool knows_only_homes_;
};

}  // namespace

void fence(State& state, int slot, Servers copy) {
  state.tenures[slot].fenced |= copy;
  for (Tenure& other : state.tenures) {
    if (other.token == 0 || other.token >= state.tenures[slot].token) continue;
    other.fenced &= ~copy;
    other.barred |= copy;
  }
}

void takeover_steps(const Bounds& bounds, const State& state, int slot, Emit emit) {
  Takeover(bounds, state, slot, emit).emit_steps();
}

}  // namespace copies
