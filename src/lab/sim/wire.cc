#include "lab/sim/wire.h"

#include <algorithm>

namespace tenure::sim {
namespace {

bool is_memory(Traffic traffic) {
  return traffic == Traffic::kRequest || traffic == Traffic::kReply;
}

uint64_t link_of(Traffic traffic, ServerId from, ServerId to) {
  return uint64_t{from.value} << 32 | to.value << 2 | static_cast<int>(traffic);
}

bool picks(const Cut& cut, ServerId id) {
  return id.value < cut.picked.size() && cut.picked[id.value];
}

bool parts(const Cut& cut, ServerId picked, ServerId other) {
  return picks(cut, picked) && !picks(cut, other) &&
         (cut.only_from.empty() || std::ranges::count(cut.only_from, other) > 0);
}

}  // namespace

Wire::CutId Wire::cut(Cut cut) {
  harness_.on_fault();
  return cuts_.insert(cuts_.end(), std::move(cut));
}

void Wire::heal(CutId cut) {
  harness_.on_fault();
  cuts_.erase(cut);
}

void Wire::degrade(ServerId server, Link link) {
  harness_.on_fault();
  links_[server.value] = link;
}

bool Wire::afflicts(ServerId server) const {
  return links_[server.value] != Link() || std::ranges::any_of(cuts_, [&](const Cut& cut) {
           return picks(cut, server) || std::ranges::count(cut.only_from, server) > 0 ||
                  2 * std::ranges::count(cut.picked, true) >= std::ssize(cut.picked);
         });
}

bool Wire::severed(Traffic traffic, ServerId from, ServerId to) const {
  return std::any_of(cuts_.begin(), cuts_.end(), [&](const Cut& cut) {
    if (cut.spares_signals && traffic == Traffic::kSignal) return false;
    if (cut.spares_connections && traffic == Traffic::kMessage) return false;
    return (is_memory(traffic) ? cut.memory : cut.messages) &&
           (parts(cut, from, to) || (!cut.one_way && parts(cut, to, from)));
  });
}

void Wire::count(Traffic traffic, ServerId from, ServerId to, bool arrives) {
  if (traffic == Traffic::kSignal) return packets->note_datagram(from);
  packets->note_frame(from, to, link_of(traffic, from, to), traffic == Traffic::kReply, arrives,
                      harness_.now());
}

Wire::Fate Wire::decide(Traffic traffic, ServerId from, ServerId to) {
  const Conditions& conditions = harness_.plan.conditions;
  Rng& rng = harness_.rng;
  const uint64_t link = link_of(traffic, from, to);
  harness_.absorb(link);
  if (severed(traffic, from, to)) return {};
  const Link& own = links_[from.value];
  if ((stormy_ && rng.chance(conditions.loss)) || (own.loss > 0 && rng.chance(own.loss))) {
    harness_.count("network: lost");
    return {};
  }

  const Duration usual = is_memory(traffic) ? conditions.memory_delay : conditions.message_delay;
  Instant arrives = harness_.now() + rng.between(usual / 2, usual) + own.delay;
  if (own.jitter > 0ns) arrives += rng.between(0ns, own.jitter);
  const auto straggle = [&] { return rng.across(usual, 3 * harness_.plan.tuning.timeout); };
  bool in_order = traffic != Traffic::kSignal;
  if (stormy_ && rng.chance(conditions.stragglers)) {
    harness_.count(conditions.overtaking ? "network: reordered" : "network: late");
    arrives += straggle();
    in_order &= !conditions.overtaking;
  }
  if (in_order) {
    Instant& last = last_arrival_[link];
    last = arrives = std::max(arrives, last);
  }

  if (!stormy_ || !rng.chance(conditions.repeats)) return {arrives};
  harness_.count("network: repeated");
  return {arrives, arrives + straggle()};
}

}  // namespace tenure::sim
