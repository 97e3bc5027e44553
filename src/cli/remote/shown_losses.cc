#include "cli/remote/shown_losses.h"

#include <algorithm>

#include "cli/remote/contexts.h"
#include "server/config/files.h"

namespace tenure::cli {

ShownLosses::ShownLosses(const std::string& pod_id)
    : folder_(notes_folder() /
              std::filesystem::path("shown-" + pod_id.substr(0, pod_id.find('/')))) {}

std::string ShownLosses::preview_of(uint32_t group) const {
  return server::read_file(file_of(group)).value_or("");
}

bool ShownLosses::was_left_out(uint32_t group) const {
  return server::read_file(file_of(group)) == "";
}

Result<> ShownLosses::note(const std::map<uint32_t, std::string>& previews) {
  if (std::ranges::all_of(previews, [](const auto& one) { return one.second.empty(); })) return {};
  for (const auto& [group, preview] : previews) {
    if (auto written = server::write_file(file_of(group), preview); !written) return written;
  }
  return {};
}

void ShownLosses::note_recovered(uint32_t group) {
  std::error_code ignored;
  remove(file_of(group), ignored);
  remove(folder_, ignored);
}

void ShownLosses::forget_all() {
  std::error_code ignored;
  remove_all(folder_, ignored);
}

}  // namespace tenure::cli
