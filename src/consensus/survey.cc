#include "consensus/survey.h"

namespace tenure::consensus {

Survey::Survey(Environment& environment, std::vector<ServerId> shunned)
    : settings_(environment.settings()), shunned_(std::move(shunned)) {
  for (const Site& site : settings_.cell) {
    const ServerId memory = site.memory;
    if (environment.contact(memory) == Contact::kSilent || std::ranges::count(shunned_, memory)) {
      continue;
    }
    ++awaited_;
    const auto read = [&environment, memory, asker = lifetime_.watch()](
                          memory::Address from, uint32_t length, OnAnswer done) {
      environment.post(memory, memory::Read{from, length}, asker, std::move(done));
    };
    inspect(settings_, memory, read, [this](std::optional<Finding> finding) {
      --awaited_;
      if (finding) findings_.push_back(std::move(*finding));
    });
  }
}

std::vector<const Finding*> Survey::findings() const {
  std::vector<const Finding*> pointers;
  for (const Finding& finding : findings_) pointers.push_back(&finding);
  return pointers;
}

std::optional<Mandate> Survey::mandate(Ballot floor) const {
  const Verdict verdict = judge(settings_, findings());
  if (!verdict.may_lead()) return std::nullopt;
  return Mandate{next_ballot(floor), memories_of(verdict.newest->record), shunned_};
}

Mandate Survey::mandate_to_recover(Ballot floor) const {
  Mandate mandate{.ballot = next_ballot(floor), .recovery = true};
  for (const Finding& finding : findings_) mandate.memories.push_back(finding.memory);
  return mandate;
}

Ballot Survey::next_ballot(Ballot floor) const {
  for (const Finding& finding : findings_) {
    floor = std::max(floor, Ballot(finding.highest_key.major));
    if (finding.newest) floor = std::max(floor, finding.newest->ballot);
  }
  return make_ballot(round_of(floor) + 1, settings_.self);
}

}  // namespace tenure::consensus
