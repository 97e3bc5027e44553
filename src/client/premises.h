// What a change of homes says about the shards that it is meant for. See ChangeRequest.Choice.
#pragma once

#include "client/client.h"

namespace tenure::client {

// The pod then makes the choice only while the shard is this one, and has these homes. If the
// choice names the homes that it replaces already, those stay.
void name_premise(v1::ChangeRequest::Choice& choice,
                  const v1::GetCandidatesResponse::Candidates& shard);

// Does that for every choice that names no `born`, by its shard as it is now. `total` is the pod's.
// Yields false if some could not be read, since its group is silent or no shard has had its number.
Reply<bool> name_premises(v1::ChangeRequest::Shards& change, uint32_t total, Client& client,
                          Duration timeout);

}  // namespace tenure::client
