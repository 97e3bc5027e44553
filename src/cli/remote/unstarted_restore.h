// A restore numbers its epochs by an operator's word for how far other pods have come. That word
// goes stale while the folders lie unused, since another restore may take those very epochs. So a
// restored pod's folder has this note until the pod has started, and a late start asks again.
#pragma once

#include <filesystem>
#include <optional>
#include <set>

#include "base/codec.h"
#include "base/result.h"

namespace tenure::cli {

struct UnstartedRestore {
  static constexpr size_t kFirstFields = 6;

  PodId pod;
  PodId first_pod;  // Of its lineage.
  WallTime genesis;
  Duration epoch{};
  Epoch lost_through;
  WallTime word_given_at;
  std::vector<std::vector<ServerId>> members;  // By group.
  TENURE_FIELDS(pod, first_pod, genesis, epoch, lost_through, word_given_at, members)

  static std::filesystem::path file_in(const std::filesystem::path& dir) {
    return dir / "unstarted";
  }
  static std::optional<UnstartedRestore> read(const std::filesystem::path& dir);
  Result<> write(const std::filesystem::path& dir) const;
  // Whether these are most of some group's memories. A note that names none does not object.
  bool would_decide_with(const std::set<ServerId>& memories) const;
};

// Fails if the folder has such a note, and the word is needed again or rules the start out.
Result<> allow_start(const std::filesystem::path& dir, std::optional<uint64_t> after_epoch);
// The pod decides epochs, so the word for any later restore includes them.
void note_started(const std::filesystem::path& dir);

inline constexpr char kHelpOnLateStart[] =
    "If a restored pod starts late: the highest epoch that its original, or another restore, has "
    "decided by now";

}  // namespace tenure::cli
