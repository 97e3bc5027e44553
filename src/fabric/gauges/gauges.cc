#include "fabric/gauges/gauges.h"

namespace tenure::fabric {
namespace {

constexpr uint64_t kVersion = 1;

}  // namespace

Result<GaugeFile> GaugeFile::keep(const std::filesystem::path& path) {
  if (path.empty()) {
    return Mapping::anonymous(sizeof(Gauges)).map([](Mapping memory) {
      return GaugeFile(std::move(memory));
    });
  }

  Result<GaugeFile> file = open(path);
  if (!file) {
    // Old measurements are not worth refusing to start for. If this fails, so does the mapping.
    std::error_code ignored;
    std::filesystem::remove(path, ignored);
    std::filesystem::create_directories(path.parent_path(), ignored);
    auto memory = map_whole(path, sizeof(Gauges), IfMissing::kCreate);
    if (!memory) return fail("{}; name another gauges file, or none", memory.error());
    file = GaugeFile(std::move(*memory));
  }
  Gauges& gauges = **file;
  gauges.version.set(kVersion);
  gauges.starts.add();
  gauges.links.set(0);
  gauges.ring_links.set(0);
  gauges.remote_accessors.set(0);
  return file;
}

Result<GaugeFile> GaugeFile::open(const std::filesystem::path& path) {
  auto memory = map_whole(path, sizeof(Gauges), IfMissing::kFail);
  if (!memory) return tl::unexpected(memory.error());
  GaugeFile file(std::move(*memory));
  if (file->version.get() != kVersion) {
    return fail("{} has version {}, not {}; read it with the release that wrote it", path.string(),
                file->version.get(), kVersion);
  }
  return file;
}

}  // namespace tenure::fabric
