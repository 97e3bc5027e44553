#include "server/daemon/reach_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "memory/verbs.h"

namespace tenure::server {

struct ReachFile::Contents {
  PodId pod;
  uint64_t machine;
  std::array<Epoch, memory::kMaxSpaces> reaches;  // 0 where it is not known.
};

Result<ReachFile> ReachFile::open(const Path& file, PodId pod, uint64_t machine) {
  ReachFile opened;
  const Descriptor descriptor(::open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (descriptor && ::posix_fallocate(descriptor.get(), 0, sizeof(Contents)) == 0) {
    if (auto mapping = Mapping::of(descriptor, sizeof(Contents))) {
      auto& contents = mapping->as<Contents>();
      if (contents.pod != pod || contents.machine != machine) contents = {pod, machine, {}};
      opened.mapping_ = *std::move(mapping);
      return opened;
    }
  }
  if (::access(file.c_str(), F_OK) != 0 || ::unlink(file.c_str()) == 0) return opened;
  return fail("cannot write or remove {}: {}; remove it by hand", file.string(), last_error());
}

std::span<Epoch> ReachFile::reaches() const {
  if (!mapping_) return {};
  return mapping_->as<Contents>().reaches;
}

std::map<GroupId, Epoch> ReachFile::read() const {
  std::map<GroupId, Epoch> known;
  for (GroupId group; const Epoch reach : reaches()) {
    if (reach != Epoch(0)) known[group] = reach;
    ++group;
  }
  return known;
}

void ReachFile::raise(GroupId group, Epoch reach) {
  const std::span<Epoch> all = reaches();
  if (group.value < all.size()) all[group.value] = std::max(all[group.value], reach);
}

}  // namespace tenure::server
