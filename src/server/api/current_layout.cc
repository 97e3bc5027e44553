#include "server/api/current_layout.h"

namespace tenure::server {

Result<pod::Layout> CurrentLayout::from(const Config& config) {
  auto formatted = pod::Layout::make(config.pod.shape());
  if (!formatted) return fail("{}: {}", config.server.pod_file.string(), formatted.error());
  const Path& file = config.server.map_file;
  if (file.empty()) return formatted;
  return read_file(file).and_then([&](const std::string& bytes) -> Result<pod::Layout> {
    auto layout = formatted->with(decode<pod::PodMap>(bytes).value_or(pod::PodMap()));
    if (layout && config.server.id.value < layout->servers()) return layout;
    return fail("{} is damaged, or not this server's; `tenure server replace` writes it anew",
                file.string());
  });
}

std::shared_ptr<const pod::Layout> CurrentLayout::get() const {
  const std::lock_guard lock(mutex_);
  return layout_;
}

void CurrentLayout::set(const pod::Layout& layout) {
  auto copy = std::make_shared<const pod::Layout>(layout);
  const std::lock_guard lock(mutex_);
  layout_.swap(copy);
}

}  // namespace tenure::server
