// How processes tell each other how far the logs are decided. See Watermarks.
#pragma once

#include "consensus/watermark.h"

namespace tenure::pod {

// A watermark that was too high would stop its group until a recovery. So it has a checksum of its
// own, which also names the pod, and one that is damaged or comes from another pod is dropped.
struct GroupWatermark {
  GroupId group;
  consensus::Watermark watermark;
  uint64_t checksum = 0;
  TENURE_FIELDS(group, watermark, checksum)
};

struct WatermarkRequest {
  uint64_t id = 0;
  std::vector<GroupId> groups;
  TENURE_FIELDS(id, groups)
};

struct WatermarkNews {
  // The epoch that a group would have reached by now, by the sender's monotonic clock.
  struct Timed {
    GroupId group;
    Epoch epoch;
    TENURE_FIELDS(group, epoch)
  };

  struct Reach {
    GroupId group;
    Epoch epoch;
    uint32_t removals = 0;  // The group's log had so many servers removed when the sender led it.
    TENURE_FIELDS(group, epoch, removals)
  };

  uint64_t answers = 0;  // The id of the request, if there was one.
  std::vector<GroupWatermark> watermarks;
  std::vector<GroupWatermark> recalled;  // From the file of an earlier run, so a little behind.
  std::vector<GroupId> decided;          // The sender has just decided there. An answer has none.
  std::vector<Timed> timed;              // In an answer.
  std::vector<Reach> reaches;            // Likewise, where the sender knows its own.
  TENURE_FIELDS(answers, watermarks, recalled, decided, timed, reaches)
};

}  // namespace tenure::pod
