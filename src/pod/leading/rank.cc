#include "pod/leading/rank.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"

namespace tenure::pod {

void sort_by_rank(std::span<Contender> contenders) {
  std::ranges::sort(contenders, {}, [](const Contender& any) {
    return std::tuple(any.is_blind, any.is_outsider, any.standing, -int64_t{any.claims}, any.order,
                      any.process);
  });
}

const Contender* holder_of(std::span<const Contender> contenders) {
  const auto highest = std::ranges::max_element(contenders, {}, &Contender::claim);
  return highest != contenders.end() && highest->claim ? &*highest : nullptr;
}

void Turn::see(std::span<const Contender> ranked, Duration sync_time, bool has_waited,
               Instant now) {
  const auto found = std::ranges::find(ranked, self_, &Contender::process);
  TENURE_CHECK(found != ranked.end());
  const Contender* self = &*found;
  const Contender* holder = holder_of(ranked);

  if (state_ == State::kInOrder && now >= since_ + pace_->calm) margin_ = 0ns;
  State state = State::kInOrder;
  if (!holder) {
    state = State::kVacant;
  } else if (holder != self && (holder->is_stalled || (holder->is_blind && !self->is_blind))) {
    state = State::kStalled;
  } else if (self < holder) {
    state = State::kOutranked;
  }
  if (std::exchange(state_, state) != state) since_ = now;
  if (holder) note_holder(ranked, *holder, now);

  rank_ = has_waited ? 0 : static_cast<int>(found - ranked.begin()) - (holder && holder < self);
  // Where every memory answers late, all are blind, and any of them may be able to lead.
  const auto able = static_cast<int>(std::ranges::count_if(ranked, [&](const Contender& any) {
    return &any != holder && any.is_blind == ranked.front().is_blind;
  }));
  if (unproven_holders_ > 1 && rank_ < able && !has_waited && state != State::kOutranked)
    rank_ = (rank_ + able - (unproven_holders_ - 1) % able) % able;
  const Duration for_return = std::clamp(holder_found_dead_at_, since_, since_ + margin_) - since_;
  // A takeover takes a few syncs, so on slow disks not even the first is cheap.
  const Duration margin_if_vacant =
      std::min(std::max(for_return, sync_time - pace_->suspicion), pace_->longest_vacancy);
  switch (state) {
    case State::kInOrder:
      comes_at_ = kNever;
      break;
    case State::kVacant:
      comes_at_ = since_ + margin_if_vacant + pace_->rank_step * rank_;
      // Those above it may only just have got their memories back, so they have one try.
      if (has_waited)
        comes_at_ = since_ + (found == ranked.begin() || holder_ ? 0ns : pace_->rank_step);
      break;
    case State::kStalled:
      comes_at_ = since_ + margin_ + pace_->rank_step * rank_;
      break;
    case State::kOutranked:
      // A process that dies soon after each start must not keep a rescuer from its work.
      comes_at_ = std::max(since_, holder->is_outsider ? began_ + pace_->handover : kLongAgo) +
                  margin_ + pace_->handover * rank_;
      break;
  }
}

void Turn::note_holder(std::span<const Contender> ranked, const Contender& holder, Instant now) {
  if (holder_ != run_of(holder)) {
    // One that was only standing in is meant to be replaced while it lives.
    former_ = holder_ranked_first_ ? holder_ : std::nullopt;
    holder_ = run_of(holder);
    since_ = replaced_at_ = now;
    holder_ranked_first_ = false;
    ++unproven_holders_;
  }
  if (!holder.is_unproven || planted(Bug::kAnyClaimIsProgress)) unproven_holders_ = 0;
  holder_ranked_first_ = !holder.is_outsider && holder.standing == Standing() &&
                         (holder_ranked_first_ || holder.is_stalled || &holder == &ranked.front());
  const auto is_back = [&](const Contender& any) {
    return former_ == run_of(any) && !any.is_blind;
  };
  if (now < replaced_at_ + pace_->handover && std::ranges::any_of(ranked, is_back)) {
    former_.reset();
    margin_ = std::min(margin_ * 2 + pace_->suspicion, pace_->longest_margin);
  }
}

void Turn::note_deaths(absl::FunctionRef<bool(ServerId)> is_dead, Instant now) {
  if (former_ && is_dead(former_->process)) former_.reset();
  if (holder_ && is_dead(holder_->process)) {
    holder_found_dead_at_ = std::min(holder_found_dead_at_, now);
    holder_ranked_first_ = false;
  } else {
    holder_found_dead_at_ = kNever;
  }
}

void Turn::lose_sight() {
  state_ = State::kInOrder;
  comes_at_ = kNever;
}

Duration Turn::worth(Instant now) const {
  TENURE_CHECK(state_ != State::kInOrder);
  return (now - since_ + pace_->stall) / (rank_ + 1);
}

}  // namespace tenure::pod
