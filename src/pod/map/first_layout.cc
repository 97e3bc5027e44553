#include "pod/map/first_layout.h"

#include "base/planted.h"
#include "pod/map/old_maps.h"

namespace tenure::pod {

Layout first_layout(const Layout& given, const std::optional<PodMap>& kept, ServerId self) {
  if (!kept || kept->version <= given.map().version || planted(Bug::kIgnoreKeptMap)) return given;
  if (is_stub(*kept)) return given;
  const Result<Layout> newer = given.with(*kept);
  return newer && self.value < newer->servers() && !newer->is_removed(self) ? *newer : given;
}

}  // namespace tenure::pod
