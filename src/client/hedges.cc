#include "client/hedges.h"

#include <array>
#include <numeric>
#include "base/recovery_words.h"

namespace tenure::client {
namespace {

// Empty unless some entry `is_open`. `add` copies one into the hedged request, and returns its
// shard.
template <typename Request>
std::optional<Hedge<Request>> narrow(Request blank, int entries, auto is_open, auto add) {
  Hedge<Request> hedge{.request = std::move(blank), .entries = static_cast<size_t>(entries)};
  for (int place = 0; place < entries; ++place) {
    if (!is_open(place)) continue;
    hedge.places.push_back(place);
    hedge.shards.push_back(add(hedge.request, place));
  }
  if (hedge.places.empty()) return std::nullopt;
  return hedge;
}

bool has_entries(const v1::Answers& answers, int size) {
  return answers.outcomes_size() == size && answers.epochs_size() == size &&
         answers.primaries_size() == size && answers.tags_size() == size;
}

}  // namespace

bool fits(const v1::ProposeRequest& request, const v1::Answers& answers) {
  return has_entries(answers, request.shards_size());
}

bool fits(const v1::ReadRequest& request, const v1::Answers& answers) {
  return has_entries(answers, request.shards_size());
}

bool fits(const v1::GetCandidatesRequest& request, const v1::GetCandidatesResponse& response) {
  return response.candidates_size() == request.shards_size();
}

bool fits(const v1::ListShardsRequest& request, const v1::ListShardsResponse& page) {
  const auto sum = [](const auto& sizes) {
    return std::accumulate(sizes.begin(), sizes.end(), int64_t{0});
  };
  const std::array sizes{page.borns_size(),    page.primaries_size(), page.tags_size(),
                         page.tokens_size(),   page.versions_size(),  page.is_short_size(),
                         page.in_doubt_size(), page.set_sizes_size(), page.home_sizes_size()};
  return std::ranges::count(sizes, page.shards_size()) == std::ssize(sizes) &&
         sum(page.set_sizes()) == page.sets_size() && sum(page.home_sizes()) == page.homes_size() &&
         (!page.has_next() || page.next() > request.first());
}

bool fits(const v1::SetCandidatesRequest& request, const v1::SetCandidatesResponse& response) {
  return response.verdicts_size() == request.entries_size() &&
         response.versions_size() == request.entries_size();
}

bool fits(const google::protobuf::Message&, const google::protobuf::Message&) { return true; }

std::optional<Hedge<v1::ProposeRequest>> hedge_for(const v1::ProposeRequest& request,
                                                   const v1::Answers& first) {
  v1::ProposeRequest blank;
  blank.set_epoch(request.epoch());
  blank.set_at_once(request.at_once());
  return narrow(
      std::move(blank), request.shards_size(),
      [&](int place) { return first.outcomes(place) == v1::OUTCOME_UNAVAILABLE; },
      [&](v1::ProposeRequest& part, int place) {
        part.add_shards(request.shards(place));
        part.add_primaries(request.primaries(place));
        part.add_tags(request.tags(place));
        if (place < request.lost_through_size()) part.add_lost_through(request.lost_through(place));
        if (place < request.born_size()) part.add_born(request.born(place));
        return request.shards(place);
      });
}

std::optional<Hedge<v1::ReadRequest>> hedge_for(const v1::ReadRequest& request,
                                                const v1::Answers& first) {
  v1::ReadRequest blank;
  blank.set_epoch(request.epoch());
  blank.set_early(request.early());
  return narrow(
      std::move(blank), request.shards_size(),
      [&](int place) { return first.outcomes(place) == v1::OUTCOME_UNAVAILABLE; },
      [&](v1::ReadRequest& part, int place) {
        part.add_shards(request.shards(place));
        return request.shards(place);
      });
}

std::optional<Hedge<v1::GetCandidatesRequest>> hedge_for(const v1::GetCandidatesRequest& request,
                                                         const v1::GetCandidatesResponse& first) {
  v1::GetCandidatesRequest blank;
  blank.set_partial(true);
  return narrow(
      std::move(blank), request.shards_size(),
      [&](int place) { return first.candidates(place).unavailable(); },
      [&](v1::GetCandidatesRequest& part, int place) {
        part.add_shards(request.shards(place));
        return request.shards(place);
      });
}

std::optional<Hedge<v1::SetCandidatesRequest>> hedge_for(const v1::SetCandidatesRequest& request,
                                                         const v1::SetCandidatesResponse& first) {
  // No second server knows the run.
  if (request.has_life() && !request.interim()) return std::nullopt;
  v1::SetCandidatesRequest blank;
  if (request.has_life()) blank.set_life(request.life());
  blank.set_primary(request.primary());
  blank.set_force(request.force());
  blank.set_interim(request.interim());
  return narrow(
      std::move(blank), request.entries_size(),
      [&](int place) { return first.verdicts(place) == v1::SetCandidatesResponse::UNAVAILABLE; },
      [&](v1::SetCandidatesRequest& part, int place) {
        *part.add_entries() = request.entries(place);
        return request.entries(place).shard();
      });
}

// A refusal stands, or the caller could be given it while the second server carries the call out.
// But a server that is cut off refuses for want of memories, so a preview goes on.
std::optional<Hedge<v1::RecoverRequest>> hedge_for(const v1::RecoverRequest& request,
                                                   const v1::RecoverResponse& first) {
  const std::string& why = first.detail();
  const bool is_open = why.starts_with(kRecoveryUnanswered) ||
                       (!request.confirmed() && why.starts_with(kRecoveryLacksMemories));
  if (!is_open) return std::nullopt;
  return Hedge<v1::RecoverRequest>{.request = request};
}

size_t merge(v1::Answers& first, const v1::Answers& second, const Places& places) {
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

size_t merge(v1::GetCandidatesResponse& first, const v1::GetCandidatesResponse& second,
             const Places& places) {
  size_t merged = 0;
  for (int entry = 0; entry < second.candidates_size(); ++entry) {
    if (second.candidates(entry).unavailable()) continue;
    *first.mutable_candidates(places[entry]) = second.candidates(entry);
    ++merged;
  }
  return merged;
}

// Each of the other verdicts allows for an earlier try.
size_t merge(v1::SetCandidatesResponse& first, const v1::SetCandidatesResponse& second,
             const Places& places) {
  size_t merged = 0;
  for (int entry = 0; entry < second.verdicts_size(); ++entry) {
    if (second.verdicts(entry) == v1::SetCandidatesResponse::UNAVAILABLE) continue;
    first.set_verdicts(places[entry], second.verdicts(entry));
    first.set_versions(places[entry], second.versions(entry));
    ++merged;
  }
  return merged;
}

int lacks(const v1::ChangeResponse& response) {
  const bool is_final = response.overtaken() || response.mismatch();
  return response.verdict() == v1::ChangeResponse::UNAVAILABLE && !is_final ? 1 : 0;
}

int lacks(const v1::ShardResponse& response) {
  return response.verdict() == v1::ShardResponse::UNAVAILABLE ? 1 : 0;
}

int lacks(const v1::VouchResponse& response) { return response.unheard_groups_size(); }

int lacks(const v1::ListShardsResponse& response) { return response.unavailable_groups_size(); }

int lacks(const v1::RebalanceResponse& response) { return response.unheard_groups_size(); }

int lacks(const v1::ReadLogResponse& response) { return response.available() ? 0 : 1; }

size_t merge(v1::ChangeResponse& first, const v1::ChangeResponse& second, const Places&) {
  if (second.verdict() != v1::ChangeResponse::DECIDED) return 0;
  first = second;
  return 1;
}

size_t merge(v1::RecoverResponse& first, const v1::RecoverResponse& second, const Places&) {
  if (!second.possible() && !second.done()) return 0;
  first = second;
  return 1;
}

}  // namespace tenure::client
