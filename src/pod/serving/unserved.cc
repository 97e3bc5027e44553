// The tenures that the daemon holds and does not serve, for operators.

#include "pod/serving/served_run.h"

namespace tenure::pod {

void Tenures::note_resignation(uint32_t shard, Epoch token) {
  if (!find(shard, token)) return;
  counts_.change(row_of(shard).service, Service::kResigned, token);
  ++changes_;
}

// The search is repeated only once the last example is served.
void Tenures::add_unserved(Service service, Epoch before, Unserved::Tally& tally) const {
  const uint32_t count =
      service == Service::kAwaited ? counts_.awaited_before(before) : counts_.resigned();
  if (count == 0 || std::exchange(tally.count, tally.count + count) > 0) return;
  const auto is_one = [&](const Tenure& tenure) {
    return tenure.service == service && (service == Service::kResigned || tenure.since < before);
  };
  uint32_t& example = examples_[service == Service::kResigned];
  const Tenure* found = rows_.find(example);
  if (!found || !is_one(*found)) found = rows_.find_if(is_one);
  TENURE_CHECK(found != nullptr);
  example = found->shard;
  tally.example = example;
}

// A store that has no sets to keep has never had to report its takeovers.
Unserved ServedRun::unserved() const {
  const Epoch before = context_.layout.epoch_at(context_.clock.time() - kLateTakeover);
  Unserved found;
  for (const Group& group : groups_) {
    if (takes_shards_over_ || (context_.layout.shape().keeps_sets && group.tenures.has_copies()))
      group.tenures.add_unserved(Service::kAwaited, before, found.not_taken_over);
    group.tenures.add_unserved(Service::kResigned, before, found.resigned);
  }
  return found;
}

}  // namespace tenure::pod
