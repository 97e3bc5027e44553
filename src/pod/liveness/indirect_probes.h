#pragma once

#include <map>

#include "pod/core/context.h"
#include "pod/core/membership.h"
#include "pod/core/round_messages.h"
#include "pod/liveness/prober.h"

namespace tenure::pod {

// SWIM's indirect probes. A suspect may be cut from only its judge's cell, and rows would bring its
// next sign too late. So a row that suspects it is also a request to probe it, and the judge is
// told of an answer.
class IndirectProbes {
 public:
  IndirectProbes(const Context& context, const Membership& membership, Prober& prober)
      : context_(context), membership_(membership), prober_(prober) {}

  // A judge asks its partners, and the leader of the next cell, who watches that one anyway. In a
  // mass fault a partner helps only an outsider that has nothing but its own probes.
  bool is_asked_by(const CellRow& row, ServerId from, bool leads) const;
  void begin(std::span<const Report> suspicions);
  // At least once a beat. Yields the suspicions whose victims have shown life since.
  std::vector<Report> take_refuted();

 private:
  struct Open {
    Report suspicion;
    Instant until;
  };

  const Context& context_;
  const Membership& membership_;
  Prober& prober_;
  std::map<std::pair<ServerId, ServerId>, Open> open_;  // By the suspect and its judge.
};

}  // namespace tenure::pod
