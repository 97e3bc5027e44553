#include "consensus/log.h"

#include "base/check.h"
#include "base/random.h"

namespace tenure::consensus {

void Log::append(ByteView entry) {
  ByteView rest = entry;
  const EntryKind kind = pop_entry(rest).kind;
  TENURE_CHECK(rest.empty());
  if (kind == EntryKind::kCheckpoint) {
    tail_start = tail_end();
    tail.clear();
  }
  tail.append(entry);
}

std::vector<ServerId> Log::sources(const Settings& settings, Position position) const {
  std::vector<ServerId> members = memories_of(newest);
  std::rotate(members.begin(), members.begin() + mix(position.value) % members.size(),
              members.end());
  for (const ServerId memory : settings.readable()) {
    if (!std::ranges::count(members, memory)) members.push_back(memory);
  }
  return members;
}

std::vector<ServerId> Log::awaited() const {
  std::vector<ServerId> members = memories_of(newest);
  std::erase_if(members, [&](ServerId member) { return std::ranges::count(gone, member) > 0; });
  members.insert(members.end(), departing.begin(), departing.end());
  return members;
}

}  // namespace tenure::consensus
