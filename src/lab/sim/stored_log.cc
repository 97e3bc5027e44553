#include "lab/sim/stored_log.h"

#include <algorithm>

namespace tenure::sim {

using consensus::Record;
using memory::Region;

bool is_same(const Record& a, const Record& b) {
  return a.position == b.position && a.entry == b.entry && a.before == b.before &&
         a.after == b.after;
}

bool StoredLog::is_logged(const Record& record) const {
  return std::ranges::any_of(memories(), [&](ServerId id) {
    return pod_.memory(id).running() && has_in_log(pod_.memory(id), record);
  });
}

StoredLog::Ids StoredLog::memories() const {
  const pod::Layout& layout = pod_.harness.layout;
  if (group_ == pod::kMapGroup)
    return {layout.map().map_replicas.begin(), layout.map().map_replicas.end()};
  const auto [home, goal] = layout.map().groups[group_.value];
  Ids ids(layout.servers_in(home).begin(), layout.servers_in(home).end());
  if (goal != home) std::ranges::copy(layout.servers_in(goal), std::back_inserter(ids));
  return ids;
}

bool StoredLog::has_in_log(const Memory& memory, const Record& record) const {
  const ByteView log = memory.store().view(memory::Space(group_.value), Region::kLog);
  return log.size() >= record.end().value &&
         log.substr(record.position.value).starts_with(record.entry);
}

std::optional<consensus::Accepted> StoredLog::in_buffer(const Memory& memory, Region buffer) const {
  const PodId pod = pod_.harness.plan.shape.pod;
  const ByteView written = memory.store().view(memory::Space(group_.value), buffer);
  if (auto accepted = consensus::parse_buffer(pod, group_, written)) return accepted;
  // What was never written reads as zeros, so a write that tore just before its last zeros is
  // whole.
  const auto head = consensus::parse_buffer_head(pod, group_, written);
  if (!head || head->buffer_size() <= written.size()) return std::nullopt;
  Bytes as_read(written);
  as_read.resize(head->buffer_size());
  return consensus::parse_buffer(pod, group_, as_read);
}

std::optional<consensus::Accepted> StoredLog::newest_in(const Memory& memory) const {
  auto first = in_buffer(memory, Region::kBuffer0);
  auto second = in_buffer(memory, Region::kBuffer1);
  return !first || (second && outranks(*second, *first)) ? std::move(second) : std::move(first);
}

bool StoredLog::has(const Memory& memory, const Record& record) const {
  const auto has_in = [&](Region buffer) {
    const auto accepted = in_buffer(memory, buffer);
    return accepted && is_same(accepted->record, record);
  };
  return has_in_log(memory, record) || has_in(Region::kBuffer0) || has_in(Region::kBuffer1);
}

}  // namespace tenure::sim
