#pragma once

#include "pod/core/membership.h"
#include "pod/liveness/prober.h"

namespace tenure::pod {

// The cells, in a ring. A dead cell says nothing, so each is watched by the leader of the next, and
// is rescued by the first after it that needs no rescue itself: its successor.
class Ring {
 public:
  Ring(const Layout& layout, const Membership& membership, Prober& prober, CellId home)
      : layout_(layout), membership_(membership), prober_(prober), home_(home) {}

  // Once a beat, for as long as it matters whether the cell answers.
  void watch(CellId cell);

  // The likeliest of those who are not dead.
  std::optional<ServerId> leader_of(CellId cell) const;
  // The same, of those who ignore no probes. Where nobody is fit, nobody is found dead either.
  std::optional<ServerId> first_to_answer_in(CellId cell) const;
  // Its leader if that answers, or else another that does.
  std::optional<ServerId> contact_in(CellId cell) const;
  bool is_silent(CellId cell) const;
  // Whether it answers, and is fit to lead.
  bool may_lead(ServerId process) const;
  // Whether it has no such process.
  bool needs_rescue(CellId cell) const;
  // The cell itself, unless it needs rescue.
  CellId successor_of(CellId cell) const;
  // The leader of that.
  std::optional<ServerId> proxy_for(CellId cell) const;

 private:
  template <typename Condition>
  std::optional<ServerId> likeliest_in(CellId cell, Condition condition) const;
  CellId after(CellId cell, uint32_t distance) const {
    return CellId((cell.value + distance) % layout_.cells());
  }

  const Layout& layout_;
  const Membership& membership_;
  Prober& prober_;
  const CellId home_;
};

}  // namespace tenure::pod
