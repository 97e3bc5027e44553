// Keeps a try of a change that was held up from undoing a later change. As in optimistic
// concurrency control, a call names the map that it was made on, and the newest map tells whether
// any of its subjects has been changed since.
#pragma once

#include "pod/change_calls.h"
#include "pod/pod_map.h"

namespace tenure::pod {

// These two are for a map that is about to be given the next version.
void stamp_pod(PodMap& map, PodId pod);
void stamp_change(PodMap& map, PodId pod, const Change& change);

// Whether these are the very lists that were last begun. To set them again undoes nothing, and
// finishes what a try that was cut short has left.
bool repeats_last_lists(const PodMap& newest, const Change& change);

// Such a change must name the map that it was made on. False for a mere question, and for more
// shards without lists.
bool can_undo_another(const Change& change);

// Whether a subject of the change has been changed since this version. Subjects share their stamps,
// and a map may have none, so it errs towards yes.
bool is_overtaken(const PodMap& newest, const Change& change, uint64_t made_on);

}  // namespace tenure::pod
