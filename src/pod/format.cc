#include "pod/format.h"

#include <algorithm>

#include "consensus/checkpoint.h"

namespace tenure::pod {

std::vector<memory::Write> format_memory(const Layout& layout, ServerId memory,
                                         std::span<const Incarnation> incarnations,
                                         const LastRecord& last_record) {
  std::vector<memory::Write> writes;
  std::vector<GroupId> logs{kMapGroup};
  std::ranges::copy(layout.groups_in(layout.cell_of(memory)), std::back_inserter(logs));
  for (const GroupId group : logs) {
    consensus::Members members;
    for (const ServerId member : layout.first_memories(group)) {
      members.push_back({member, incarnations[member.value]});
    }
    if (!std::ranges::count(members, memory, &consensus::Member::memory)) continue;
    const consensus::LogId log{layout.shape().pod, group};
    consensus::Record record =
        last_record && group != kMapGroup ? last_record(log) : first_record(log, {});
    record.before = record.after = members;
    writes.push_back({{memory::Space(group.value), memory::Region::kBuffer0},
                      make_buffer(log, {}, record, incarnations[memory.value], {})});
  }
  return writes;
}

}  // namespace tenure::pod
