#include "client/premises.h"

namespace tenure::client {

void name_premise(v1::ChangeRequest::Choice& choice,
                  const v1::GetCandidatesResponse::Candidates& shard) {
  choice.set_born(shard.born());
  if (!choice.has_replaces()) *choice.mutable_replaces()->mutable_servers() = shard.homes();
}

Reply<bool> name_premises(v1::ChangeRequest::Shards& change, uint32_t total, Client& client,
                          Duration timeout) {
  if (change.has_only_check_from()) return true;
  v1::GetCandidatesRequest read;
  read.set_partial(true);
  std::vector<v1::ChangeRequest::Choice*> unnamed;
  for (v1::ChangeRequest::Choice& choice : *change.mutable_candidates()) {
    if (choice.has_born()) continue;
    if (choice.shard() >= total && choice.shard() < change.total()) {
      name_premise(choice, {});  // This change adds it.
    } else {
      read.add_shards(choice.shard());
      unnamed.push_back(&choice);
    }
  }
  if (unnamed.empty()) return true;
  const auto shards = client.candidates(read, timeout);
  if (!shards && shards.error().error_code() == grpc::INVALID_ARGUMENT) return false;
  if (!shards) return tl::unexpected(shards.error());
  size_t named = 0;
  for (int place = 0; place < std::min(shards->candidates_size(), read.shards_size()); ++place) {
    if (shards->candidates(place).unavailable()) continue;
    name_premise(*unnamed[place], shards->candidates(place));
    ++named;
  }
  return named == unnamed.size();
}

}  // namespace tenure::client
