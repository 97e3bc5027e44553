// Lets the memories of a new or restored pod begin, each at most once. server/config/beginning.h
// says how.
#pragma once

#include <filesystem>
#include <map>

#include "base/result.h"
#include "client/options.h"
#include "server/diagnosis/diagnosis.h"

namespace tenure::cli {

// What has become of the servers that were asked.
struct Beginning {
  std::vector<uint32_t> begun_now;
  std::vector<uint32_t> outstanding;    // They may yet begin, but were not up or did not follow.
  std::vector<uint32_t> second_copies;  // They wait in vain.
  std::string why_outstanding;          // For the first of them.
  // The operator's folder was a copy from before the pod began. It now lets no server begin.
  bool was_old_copy = false;
};

// `dir` is the operator's folder. Waits this long for servers that may yet begin. Those that have
// begun are asked only if `asks_all`. `after_epoch` is as in unstarted_restore.h.
Result<Beginning> begin_servers(const std::filesystem::path& dir, const client::Options& options,
                                Duration patience, bool asks_all,
                                std::optional<uint64_t> after_epoch = {});

// Whether no other folder can let a server begin: this one has the original `unbegun`, or shows
// that it has been used up.
bool is_original_folder(const std::filesystem::path& dir);
// On an operator's word that no other copy of the folder has `unbegun`.
Result<> take_as_original(const std::filesystem::path& dir);

// Lets no further server begin. A recovery gives up most of a group's memories, and if those have
// yet to begin, their first folders would be a second majority.
Result<> end_beginning(const std::filesystem::path& dir);

// Says which memory hosts wait for a mount or in a first folder, and what to do. `dir` may be
// empty.
std::vector<Finding> survey_waiting_hosts(const v1::StatusResponse& status,
                                          const client::Options& options,
                                          const std::filesystem::path& dir);
Finding describe_second_copies(const std::vector<uint32_t>& servers);

}  // namespace tenure::cli
