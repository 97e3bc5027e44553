#include "client/second_opinion.h"

namespace tenure::client {

std::vector<int> unavailable(const v1::Answers& answers) {
  std::vector<int> places;
  for (int place = 0; place < answers.outcomes_size(); ++place) {
    if (answers.outcomes(place) == v1::OUTCOME_UNAVAILABLE) places.push_back(place);
  }
  return places;
}

bool has_entries(const v1::Answers& answers, size_t entries) {
  const auto size = static_cast<int>(entries);
  return answers.outcomes_size() == size && answers.epochs_size() == size &&
         answers.primaries_size() == size && answers.tags_size() == size;
}

v1::ProposeRequest narrow(const v1::ProposeRequest& request, const std::vector<int>& places) {
  v1::ProposeRequest part;
  part.set_epoch(request.epoch());
  part.set_at_once(request.at_once());
  for (const int place : places) {
    part.add_shards(request.shards(place));
    part.add_primaries(request.primaries(place));
    part.add_tags(request.tags(place));
  }
  return part;
}

v1::ReadRequest narrow(const v1::ReadRequest& request, const std::vector<int>& places) {
  v1::ReadRequest part;
  part.set_epoch(request.epoch());
  for (const int place : places) part.add_shards(request.shards(place));
  return part;
}

size_t merge(v1::Answers& first, const v1::Answers& second, const std::vector<int>& places) {
  if (!has_entries(second, places.size())) return 0;
  size_t merged = 0;
  for (int entry = 0; entry < second.outcomes_size(); ++entry) {
    // REFUSED means "it never wins", which the second server cannot say of the first one's copy.
    const v1::Outcome outcome = second.outcomes(entry);
    if (outcome != v1::OUTCOME_DECIDED && outcome != v1::OUTCOME_UNDECIDED) continue;
    first.set_outcomes(places[entry], outcome);
    first.set_epochs(places[entry], second.epochs(entry));
    first.set_primaries(places[entry], second.primaries(entry));
    first.set_tags(places[entry], second.tags(entry));
    ++merged;
  }
  return merged;
}

}  // namespace tenure::client
