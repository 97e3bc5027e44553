// What this user has been shown of a pod's losses. The pod forgets that in a restart, and does not
// know which groups were shown together.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/result.h"

namespace tenure::cli {

class ShownLosses {
 public:
  explicit ShownLosses(const std::string& pod_id);

  // Empty if there is none.
  std::string preview_of(uint32_t group) const;
  // Whether a preview has advised --confirm, and has shown no loss of this group.
  bool was_left_out(uint32_t group) const;

  // Of the groups that were looked at, each with its preview or none.
  Result<> note(const std::map<uint32_t, std::string>& previews);
  void note_recovered(uint32_t group);
  // No group needs a recovery any more.
  void forget_all();

 private:
  std::filesystem::path file_of(uint32_t group) const { return folder_ / std::to_string(group); }

  std::filesystem::path folder_;  // A group that was left out has an empty file.
};

}  // namespace tenure::cli
