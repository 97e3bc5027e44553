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

Address address_of(ServerId server, const pod::PodMap& map, const PodFile& pod) {
  if (const auto address = Address::parse(map.servers[server.value].address)) return *address;
  return server.value < pod.servers.size() ? pod.servers[server.value].address : Address();
}

}  // namespace tenure::server
