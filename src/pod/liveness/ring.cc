#include "pod/liveness/ring.h"

#include <algorithm>

namespace tenure::pod {

void Ring::watch(CellId cell) {
  if (const auto contact = contact_in(cell); contact && may_lead(*contact)) {
    prober_.probe(*contact);
    return prober_.probe(leader_of(cell).value_or(*contact));
  }
  for (const ServerId member : layout_.servers_in(cell)) prober_.probe(member);
}

template <typename Condition>
std::optional<ServerId> Ring::likeliest_in(CellId cell, Condition condition) const {
  const auto rank = [&](ServerId member) {
    const Report& report = membership_.report_of(member);
    const Fitness fitness = report.sign.fitness;
    return std::tuple(report.health, fitness >= Fitness::kUnfit, !report.sign.leads, fitness);
  };
  std::optional<ServerId> best;
  for (const ServerId member : layout_.servers_in(cell)) {
    if (membership_.is_dead(member) || !condition(member)) continue;
    if (!best || rank(member) < rank(*best)) best = member;
  }
  return best;
}

std::optional<ServerId> Ring::leader_of(CellId cell) const {
  return likeliest_in(cell, [](ServerId) { return true; });
}

std::optional<ServerId> Ring::contact_in(CellId cell) const {
  return likeliest_in(cell, [&](ServerId member) { return prober_.answers(member); });
}

std::optional<ServerId> Ring::proxy_for(CellId cell) const {
  const CellId successor = successor_of(cell);
  return needs_rescue(successor) ? first_to_answer_in(successor) : leader_of(successor);
}

std::optional<ServerId> Ring::first_to_answer_in(CellId cell) const {
  return likeliest_in(cell, [&](ServerId member) { return !prober_.ignores(member); });
}

bool Ring::may_lead(ServerId process) const {
  return !membership_.is_dead(process) && !prober_.ignores(process) &&
         membership_.report_of(process).sign.fitness < Fitness::kUnfit;
}

bool Ring::is_silent(CellId cell) const {
  return std::ranges::all_of(layout_.servers_in(cell), [&](ServerId member) {
    return membership_.is_dead(member) || prober_.ignores(member);
  });
}

bool Ring::needs_rescue(CellId cell) const {
  return std::ranges::none_of(layout_.servers_in(cell), [&](ServerId id) { return may_lead(id); });
}

// If every cell needs rescue, a process that is unfit at home may be fit in another.
CellId Ring::successor_of(CellId cell) const {
  std::optional<CellId> unfit;
  for (uint32_t distance = 0; distance < layout_.cells(); ++distance) {
    const CellId next = after(cell, distance);
    if (!needs_rescue(next)) return next;
    if (!unfit && !is_silent(next)) unfit = next;
  }
  return unfit.value_or(home_);
}

}  // namespace tenure::pod
