// The two cases in which a daemon tells the pod whom to name.
#pragma once

#include <tenure/client.h>

#include <vector>

namespace block {

// After a loss the pod names nobody by itself, since it cannot know who will allow for that. If it
// waits so, and `server` is in the shard's set, this proposes it.
void offer_to_compare(tenure::client::Client& pod, uint32_t shard, uint32_t server);

// Proposes the first of `servers` that is well and not drained, if there is any, and waits for the
// tick. Returns false if the pod did not answer.
bool pass_on(tenure::client::Client& pod, uint32_t shard, const std::vector<uint32_t>& servers);

}  // namespace block
