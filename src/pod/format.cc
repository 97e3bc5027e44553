#include "pod/format.h"

#include <algorithm>

#include "consensus/checkpoint.h"

namespace tenure::pod {
namespace {

// Only all of its members decide a fork. This record shows that they have, so that a majority can
// go on.
consensus::Record record_after(const consensus::Record& fork, consensus::LogId log,
                               const consensus::Members& members) {
  log.forks = fork.forks;
  return {.position = fork.end(),
          .checkpoint = fork.checkpoint,
          .mark = fork.mark,
          .forks = fork.forks,
          .entry = make_entry(log, fork.end(), consensus::EntryKind::kMembers,
                              make_members(members, fork.forks)),
          .follows = consensus::checksum_in(fork.entry),
          .mark_is_written_off = true};
}

}  // namespace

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
    consensus::Record record = last_record && group != kMapGroup
                                   ? record_after(last_record(log), log, members)
                                   : first_record(log, {});
    record.before = record.after = members;
    writes.push_back({{memory::Space(group.value), memory::Region::kBuffer0},
                      make_buffer(log, {}, record, incarnations[memory.value], {})});
  }
  return writes;
}

}  // namespace tenure::pod
