#include "client/hedged_requests.h"

namespace tenure::client {
namespace {

// The places of the entries that are UNAVAILABLE.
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

// The same request for only the entries at `places`.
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
  part.set_early(request.early());
  for (const int place : places) part.add_shards(request.shards(place));
  return part;
}

// Copies into `first` what `second` knows of the entries at `places`. Returns how many that is.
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

}  // namespace

template <typename Request>
void HedgedRequests::seek(Method<Request, v1::Answers> method, const Request& request,
                          Instant deadline, v1::Answers first, Done<v1::Answers> done) {
  if (!has_entries(first, request.shards_size())) {
    return done(tl::unexpected(grpc::Status(grpc::INTERNAL, "the answers do not fit the request")));
  }
  const Instant now = clock_now();
  std::vector<int> places = unavailable(first);
  if (places.empty() || patience_ == 0s || links_.servers.size() < 2 ||
      links_.servers.pushback_on<Request>()->is_recent(now) || !hedge_budget_.take(now)) {
    return done(std::move(first));
  }
  auto part = std::make_shared<const Request>(narrow(request, places));
  Done<v1::Answers> finish = [this, first = std::move(first), places = std::move(places),
                              done = std::move(done)](Reply<v1::Answers> second) mutable {
    const size_t merged = second ? merge(first, *second, places) : 0;
    if (merged > 0) hedge_budget_.reward();
    if (merged * 2 > static_cast<size_t>(first.outcomes_size())) links_.spare_did_better();
    done(std::move(first));
  };
  calls_.start(method, std::move(part), std::min(deadline, now + patience_), std::move(finish));
}

template void HedgedRequests::seek(Method<v1::ProposeRequest, v1::Answers>,
                                   const v1::ProposeRequest&, Instant, v1::Answers,
                                   Done<v1::Answers>);
template void HedgedRequests::seek(Method<v1::ReadRequest, v1::Answers>, const v1::ReadRequest&,
                                   Instant, v1::Answers, Done<v1::Answers>);

}  // namespace tenure::client
