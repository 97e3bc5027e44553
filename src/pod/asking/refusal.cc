#include "pod/asking/refusal.h"

#include "base/planted.h"

namespace tenure::pod {

RefusalReason refusal_reason(const Layout& layout, uint32_t shard, ServerId primary, bool at_once) {
  const ownership::Candidates& candidates = layout.candidates();
  if (!candidates.allows(shard, primary)) {
    return candidates.chosen(shard) ? RefusalReason::kNotChosen : RefusalReason::kNeverCandidate;
  }
  return at_once && !layout.is_serving(primary) ? RefusalReason::kNotServing : RefusalReason::kNone;
}

bool cannot_be_pending(RefusalReason reason, const Layout& layout, const Values& from_leader) {
  if (planted(Bug::kRefuseWhilePending)) return true;
  return reason == RefusalReason::kNeverCandidate &&
         from_leader.map_version <= layout.map().version;
}

Outcome outcome_of(RefusalReason reason, ownership::Value proposed, ownership::Value decided) {
  return decided == proposed || reason == RefusalReason::kNotServing ? Outcome::kDecided
                                                                     : Outcome::kRefused;
}

}  // namespace tenure::pod
