#include "consensus/log.h"

#include "base/random.h"
#include "consensus/quorum.h"

namespace tenure::consensus {

void Log::append(ByteView entry) {
  if (ByteView bytes = entry; pop_entry(bytes).kind == EntryKind::kCheckpoint) {
    tail_start = tail_start + tail.size();
    tail.clear();
  }
  tail.append(entry);
}

std::vector<ServerId> Log::sources(const Settings& settings, Position position) const {
  std::vector<ServerId> members = memories_of(newest);
  std::rotate(members.begin(), members.begin() + mix(position.value) % members.size(),
              members.end());
  for (const Site& site : settings.cell) {
    if (!std::ranges::count(members, site.memory)) members.push_back(site.memory);
  }
  return members;
}

bool Log::is_lost(const Fetched& fetched) const {
  return std::ranges::none_of(memories_of(newest), [&](ServerId member) {
    return std::ranges::count(fetched.silent, member) > 0;
  });
}

}  // namespace tenure::consensus
