#include "cli/remote/known_map.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <fstream>

#include "server/config/files.h"

namespace tenure::cli {
namespace {

// The id is a server's word, and must name no other file.
server::Path file_of_known_map(const std::string& pod_id) {
  const server::Path folder = server::users_folder();
  if (folder.empty() || !std::ranges::all_of(pod_id, absl::ascii_isxdigit)) return {};
  return folder / (pod_id + ".map");
}

}  // namespace

uint64_t known_map(const std::string& pod_id) {
  uint64_t version = 0;
  std::ifstream(file_of_known_map(pod_id)) >> version;
  return version;
}

void note_known_map(const std::string& pod_id, uint64_t version) {
  const server::Path file = file_of_known_map(pod_id);
  if (file.empty() || version <= known_map(pod_id)) return;
  static_cast<void>(server::write_file(file, std::to_string(version) + "\n"));
}

}  // namespace tenure::cli
