#include "pod/deciding/former_memories.h"

#include "consensus/quorum.h"

namespace tenure::pod {

// One that has been waited for in vain is not waited for again.
void FormerMemories::look() {
  const Layout& layout = context_.layout;
  if (layout.map().last_move_of(settings_.group) == 0) return;
  const Outsider fresh{.awaited_until = context_.now() + context_.pace.time_to_reach,
                       .heard_at = context_.now(),
                       .missed_at = context_.now()};
  const auto before = std::exchange(outsiders_, {});
  for (ServerId id; id.value < layout.servers(); ++id) {
    if (layout.is_removed(id) || std::ranges::count(settings_.cell, id, &consensus::Site::memory)) {
      continue;
    }
    const auto old = before.find(id);
    const bool is_new = old == before.end() || old->second.state == State::kLacks;
    outsiders_[id] = is_new ? fresh : old->second;
  }
  beat();
}

void FormerMemories::rearrange() {
  if (is_active()) look();
}

void FormerMemories::beat() {
  for (auto& [memory, outsider] : outsiders_) {
    if (outsider.state == State::kLacks) continue;
    relays_.want(memory);
    const bool is_silent = relays_.contact(memory) >= Contact::kStuck;
    if (is_silent || !outsider.has_answered()) outsider.missed_at = context_.now();
    if (is_silent) continue;
    if (outsider.state == State::kHolds) outsider.heard_at = context_.now();
    if (outsider.state != State::kUnheard) continue;
    outsider.state = State::kAsked;
    ask(memory);
  }
}

void FormerMemories::ask(ServerId memory) {
  const auto read = [this, memory](memory::Address from, uint32_t length, OnAnswer done) {
    relays_.post(memory, memory::Read{from, length}, lifetime_.watch(), std::move(done));
  };
  inspect(settings_, memory, read, [this, memory](std::optional<consensus::Finding> finding) {
    const auto asked = outsiders_.find(memory);
    if (asked == outsiders_.end() || asked->second.state != State::kAsked) return;
    const bool holds = finding && (finding->newest || finding->info.log_bytes > 0U);
    asked->second.state = holds ? State::kHolds : finding ? State::kLacks : State::kUnheard;
  });
}

bool FormerMemories::is_looking() const {
  return std::ranges::any_of(outsiders_, [&](const auto& entry) {
    const auto& [memory, outsider] = entry;
    if (!outsider.has_answered()) return context_.now() < outsider.awaited_until;
    // The way to a memory breaks for a moment when this process gives up its place there.
    return outsider.state == State::kHolds && relays_.contact(memory) == Contact::kSilent &&
           context_.now() < outsider.heard_at + context_.pace.time_to_reach;
  });
}

std::vector<ServerId> FormerMemories::found() const {
  const Layout& layout = context_.layout;
  if (!is_active()) return {};
  std::map<CellId, size_t> unheard;
  for (const ServerId memory : settings_.removed) ++unheard[layout.cell_of(memory)];
  for (const auto& [memory, outsider] : outsiders_) {
    if (!outsider.has_answered()) ++unheard[layout.cell_of(memory)];
  }
  const size_t majority = consensus::majority_of(settings_.replicas);
  std::vector<ServerId> memories;
  for (const auto& [memory, outsider] : outsiders_) {
    const bool may_hold = !outsider.has_answered() && unheard[layout.cell_of(memory)] >= majority;
    if (outsider.state == State::kHolds || may_hold) memories.push_back(memory);
  }
  return memories;
}

std::vector<ServerId> FormerMemories::lately_silent() const {
  std::vector<ServerId> memories;
  for (const auto& [memory, outsider] : outsiders_) {
    const bool is_steady = outsider.heard_at - outsider.missed_at > context_.tuning.patience;
    if (outsider.state != State::kLacks && !is_steady) memories.push_back(memory);
  }
  return memories;
}

Instant FormerMemories::ailing_since(ServerId memory) const {
  const auto outsider = outsiders_.find(memory);
  return outsider == outsiders_.end() ? context_.now() : outsider->second.heard_at;
}

}  // namespace tenure::pod
