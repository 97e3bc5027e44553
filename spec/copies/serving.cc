// What a primary does once it has taken over: it answers clients, drops copies and adds them.
#include <algorithm>

#include "model.h"

namespace copies {
namespace {

class Serving {
 public:
  Serving(const Bounds& bounds, const State& state, int slot, Emit emit)
      : bounds_(bounds),
        state_(state),
        slot_(slot),
        emit_(emit),
        tenure_(state.tenures[slot]),
        members_(tenure_.set.members),
        obeying_(tenure_.fenced & ~state.silent()) {}

  void emit_steps() const {
    read();
    begin_write();
    stamp_one();
    fill_one();
    mend_set();
    drop_any();
    free_one();
  }

 private:
  // An addition may have been decided unheard, so the next primary may fence only that copy.
  Servers members_and_added(Guard guard) const {
    return members_ | (bounds_.has(guard) ? tenure_.adding : 0);
  }

  // An acknowledgement may come late, when later writes have been answered. A read may not.
  void answer(State& next, Writes data, bool is_read) const {
    if (!is_read && continues(next.answered, data)) return;
    next.has_lost_write = !continues(data, next.answered);
    // After a reset only the chosen server has to keep anything.
    if (data != next.answered) next.keepers = next.set.is_new ? next.set.members : members_;
    next.answered = data;
  }

  // A copy that obeys when it is asked obeyed when the read began, so the read is one step there.
  void read() const {
    if (tenure_.in_flight != 0 || !is_within(members_and_added(Guard::kReadsAskAdded), obeying_)) {
      return;
    }
    if (!is_within(members_, tenure_.stamped) && bounds_.has(Guard::kStampBeforeAnswer)) return;
    for_each_of(members_, [&](Servers copy) {
      if (state_.disk(copy).data == state_.answered) return;
      State next = state_;
      answer(next, state_.disk(copy).data, true);
      emit_({Step::kChance, "{} answers a read from {}", tenure_.server, copy}, next);
    });
  }

  void begin_write() const {
    if (state_.left.writes == 0 || tenure_.in_flight != 0 || obeying_ == 0) return;
    State next = state_;
    Tenure& tenure = next.tenures[slot_];
    --next.left.writes;
    tenure.in_flight = state_.begun + 1;
    next.begun |= tenure.in_flight;
    tenure.last_write = {tenure.token, uint8_t(tenure.last_write.count + 1)};
    tenure.stamped = 0;
    tenure.has_written = !bounds_.has(Guard::kRejoinsByFilling);
    emit_({Step::kChance, "{} begins a write", tenure_.server}, next);
  }

  // One copy gets the stamp, and any write in flight. The last one lets that be acknowledged.
  void stamp_one() const {
    const Servers copies = members_and_added(Guard::kWritesReachAdded);
    for_each_of(copies & obeying_ & ~tenure_.stamped, [&](Servers copy) {
      State next = state_;
      Tenure& tenure = next.tenures[slot_];
      next.disk(copy).data |= tenure.in_flight;
      stamp(next, copy);
      if (tenure.in_flight == 0) {
        return emit_({Step::kDuty, "{} stamps {}", tenure_.server, copy}, next);
      }
      if (!is_within(copies, tenure.stamped) || std::popcount(members_) < bounds_.min_copies) {
        return emit_({Step::kDuty, "{} writes to {}", tenure_.server, copy}, next);
      }
      // Faults have destroyed this write on every member, even before it was acknowledged.
      if (is_within(members_, tenure.spoiled | state_.removed)) return;
      tenure.in_flight = tenure.spoiled = 0;
      answer(next, next.disk(copy).data, false);
      emit_({Step::kDuty, "{} writes to {}, and acknowledges", tenure_.server, copy}, next);
    });
  }

  void stamp(State& next, Servers copy) const {
    next.disk(copy).stamp = {tenure_.token, tenure_.set.version, tenure_.last_write};
    next.trusted |= copy;
    next.vouched &= ~copy;
    next.tenures[slot_].stamped |= copy;
    next.tenures[slot_].spoiled &= ~copy;
  }

  // Rule 10: fence the copy, read the set, fill the copy from a member, stamp it, and ask to add
  // it. That is one step, since nobody else can use either copy unless the fill then fails.
  void fill_one() const {
    if (bounds_.old_never_add && (state_.is_old & tenure_.server) != 0) return;
    if (tenure_.set != state_.set && bounds_.has(Guard::kFillReadsSet)) return;
    const Servers sources = members_ & obeying_ & tenure_.stamped;
    if (sources == 0) return;
    const Servers wanted =
        bounds_.fills_members ? state_.homes | members_ : state_.homes & ~members_;
    const Servers unusable = tenure_.barred | state_.silent();
    for_each_of(wanted & ~tenure_.fenced & ~tenure_.adding & ~unusable, [&](Servers copy) {
      State next = state_;
      fence(next, slot_, copy);
      const bool is_put_back = !bounds_.has(Guard::kRejoinsByFilling) && !tenure_.has_written &&
                               (state_.trusted & copy) != 0;
      if (!is_put_back) next.disk(copy).data = state_.disk(sources).data;
      stamp(next, copy);
      if ((members_ & copy) != 0) {
        return emit_({Step::kChance, "{} fills the member {}", tenure_.server, copy}, next);
      }
      next.tenures[slot_].adding |= copy;
      ask(next, members_ | (next.tenures[slot_].adding & next.tenures[slot_].fenced));
      emit_({is_within(members_, obeying_) ? Step::kDuty : Step::kChance,
             is_put_back ? "{} asks to add {} as it is" : "{} fills {}, and asks to add it",
             tenure_.server, copy},
            next);
    });
  }

  // It drops the copies that it has lost, and once it has all the homes, any others (rule 2). If it
  // has lost a copy that it asked to add, it needs a higher version, even of the same set.
  void mend_set() const {
    const Servers usable = obeying_ & ~state_.removed;
    Servers wanted = members_ & usable;
    if (wanted == 0) return take_over_again();
    if (is_within(state_.homes, wanted)) wanted = state_.homes;
    if (wanted == members_ && is_within(tenure_.adding, usable)) return;
    State next = state_;
    if (ask(next, wanted)) emit_({Step::kDuty, "{} asks for {}", tenure_.server, wanted}, next);
  }

  void take_over_again() const {
    State next = state_;
    next.tenures[slot_] = {.token = tenure_.token,
                           .server = tenure_.server,
                           .is_interim = tenure_.is_interim,
                           .set = tenure_.set,
                           .barred = tenure_.barred,
                           .adding = tenure_.adding};
    emit_({Step::kDuty, "{} has lost every member, and takes over again", tenure_.server}, next);
  }

  // This stands for OutOfSync too. The copies that stay may have gone bad unnoticed.
  void drop_any() const {
    if (state_.left.drops == 0) return;
    for_each_subset(members_, [&](Servers rest) {
      State next = state_;
      --next.left.drops;
      if (rest == members_ || !ask(next, rest)) return;
      emit_({Step::kChance, "{} loses patience, and asks for {}", tenure_.server, rest}, next);
    });
  }

  // Rule 12.
  void free_one() const {
    if (members_ != state_.homes || !is_within(members_, obeying_ & tenure_.stamped)) return;
    const Servers others = state_.in_service & ~members_ & ~tenure_.adding;
    for_each_of(others & ~tenure_.barred, [&](Servers copy) {
      erase(state_, copy, {Step::kChance, "{} has {} erase its copy", tenure_.server, copy}, emit_);
    });
  }

  // Returns false if the request is on its way already, or can never be decided.
  bool ask(State& next, Servers members) const {
    if (!state_.is_current(tenure_) || tenure_.set.version != state_.set.version) return false;
    if (tenure_.is_interim && (members & tenure_.server) == 0) return false;
    if (std::ranges::count(next.requests, members) > 0) return false;
    std::shift_right(next.requests.begin(), next.requests.end(), 1);
    next.requests[0] = members;
    return true;
  }

  const Bounds& bounds_;
  const State& state_;
  const int slot_;
  const Emit emit_;
  const Tenure& tenure_;
  const Servers members_;
  const Servers obeying_;
};

}  // namespace

void erase(const State& state, Servers copy, const Step& step, Emit emit) {
  if (state.left.erasures == 0 || state.disk(copy).stamp.is_blank()) return;
  State next = state;
  --next.left.erasures;
  next.disk(copy) = {};
  next.trusted &= ~copy;
  for (Tenure& tenure : next.tenures) tenure.fenced &= ~copy;
  next.has_lost_write = next.holders_among(next.in_service) == 0;
  emit(step, next);
}

void serving_steps(const Bounds& bounds, const State& state, int slot, Emit emit) {
  Serving(bounds, state, slot, emit).emit_steps();
}

}  // namespace copies
