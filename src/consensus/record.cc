#include "consensus/record.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"
#include "base/random.h"
#include "memory/verbs.h"

namespace tenure::consensus {
namespace {

// Every stored record's checksum depends on this, so it must never change.
constexpr uint64_t kSeed = 3;
constexpr size_t kChecksumBytes = 8;
constexpr size_t kFrameHeaderBytes = 12;
// Far beyond any real log, and far enough below 2^64 that sums of positions cannot wrap.
constexpr Position kLastPosition(uint64_t{1} << 60);

uint64_t seed_of(PodId pod, GroupId group) { return mix(mix(pod.value + kSeed) + group.value); }

uint64_t seed_at(const LogId& log, Position position) {
  Ballot branch;
  for (const Fork& fork : log.forks) {
    if (fork.position <= position) branch = fork.ballot;
  }
  return mix(mix(seed_of(log.pod, log.group) + branch.value) + position.value);
}

// A frame is a checksum, a size, and that many bytes. The checksum covers the other two.
Bytes begin_frame(size_t capacity) {
  Bytes frame;
  frame.reserve(kFrameHeaderBytes + capacity);
  frame.resize(kFrameHeaderBytes);
  return frame;
}

void end_frame(Bytes& frame, uint64_t seed) {
  const auto size = static_cast<uint32_t>(frame.size() - kFrameHeaderBytes);
  std::memcpy(frame.data() + kChecksumBytes, &size, sizeof size);
  const uint64_t sum = checksum(ByteView(frame).substr(kChecksumBytes), seed);
  std::memcpy(frame.data(), &sum, sizeof sum);
}

// The size of the sound frame at the start of these bytes, or 0.
uint64_t sound_frame_size(ByteView bytes, uint64_t seed) {
  const uint64_t size = claimed_entry_size(bytes);
  if (size <= kFrameHeaderBytes || size > bytes.size()) return 0;
  const ByteView covered = bytes.substr(kChecksumBytes, size - kChecksumBytes);
  return checksum(covered, seed) == checksum_in(bytes) ? size : 0;
}

template <typename R>
auto head_fields(R& record) {
  return std::tie(record.position, record.checkpoint, record.mark, record.before, record.after,
                  record.forks, record.follows);
}

bool is_plausible(const BufferHead& head) {
  const Record& record = head.accepted.record;
  return record.position < kLastPosition && record.checkpoint <= record.position &&
         head.accepted.gap.to <= record.position && !record.before.empty() &&
         !record.after.empty() && head.entry_size >= kEntryHeaderBytes &&
         head.entry_size <= UINT32_MAX;
}

}  // namespace

Bytes make_entry(const LogId& log, Position position, EntryKind kind, ByteView payload) {
  Bytes entry = begin_frame(1 + payload.size());
  put_fixed(entry, kind);
  entry.append(payload);
  end_frame(entry, seed_at(log, position));
  return entry;
}

uint64_t claimed_entry_size(ByteView bytes) {
  Reader in(bytes);
  in.take(kChecksumBytes);
  return kFrameHeaderBytes + in.fixed<uint32_t>();
}

bool looks_like_entry(ByteView bytes) {
  if (bytes.size() < kEntryHeaderBytes) return false;
  const auto kind = static_cast<EntryKind>(bytes[kFrameHeaderBytes]);
  if (kind < EntryKind::kChange || kind > EntryKind::kMembers) return false;
  const uint64_t size = claimed_entry_size(bytes);
  return size >= kEntryHeaderBytes && size <= memory::kMaxOpBytes;
}

uint64_t checksum_in(ByteView entry) { return Reader(entry).fixed<uint64_t>(); }

bool is_remnant_of(ByteView entry, ByteView bytes) {
  constexpr int kLeastEqualBytes = 6;
  int equal = 0;
  for (size_t i = 0; i < std::min(kChecksumBytes, bytes.size()); ++i) equal += entry[i] == bytes[i];
  return equal >= kLeastEqualBytes;
}

uint64_t sound_prefix(const LogId& log, Position position, ByteView bytes) {
  uint64_t sound = 0;
  while (const auto size = sound_frame_size(bytes.substr(sound), seed_at(log, position + sound))) {
    sound += size;
  }
  return sound;
}

Entry pop_entry(ByteView& entries) {
  const uint64_t size = claimed_entry_size(entries);
  TENURE_CHECK(size >= kEntryHeaderBytes && size <= entries.size());
  const Entry entry{static_cast<EntryKind>(entries[kFrameHeaderBytes]),
                    entries.substr(kEntryHeaderBytes, size - kEntryHeaderBytes)};
  entries.remove_prefix(size);
  return entry;
}

Bytes make_members(const Members& members, const std::vector<Fork>& forks) {
  return forks.empty() ? encode(members) : encode(members) + encode(forks);
}

std::vector<Fork> forks_named_at(PodId pod, GroupId group, Position position, ByteView bytes) {
  if (bytes.size() < kEntryHeaderBytes ||
      static_cast<EntryKind>(bytes[kFrameHeaderBytes]) != EntryKind::kMembers) {
    return {};
  }
  const uint64_t size = claimed_entry_size(bytes);
  if (size < kEntryHeaderBytes || size > bytes.size()) return {};
  Reader in(bytes.substr(kEntryHeaderBytes, size - kEntryHeaderBytes));
  Members members;
  LogId log{pod, group};
  get(in, members);
  get(in, log.forks);
  if (!in.ok() || !in.rest().empty() || sound_frame_size(bytes, seed_at(log, position)) == 0) {
    return {};
  }
  return std::move(log.forks);
}

bool are_within(const std::vector<Marks>& inner, const std::vector<Marks>& outer) {
  return std::ranges::all_of(inner, [&](Marks part) {
    return std::ranges::any_of(
        outer, [&](Marks whole) { return whole.first <= part.first && part.last <= whole.last; });
  });
}

Position end_on_branch(const Record& record, const LogId& log) {
  Position end = record.position;
  const auto [its, ours] = std::ranges::mismatch(record.forks, log.forks);
  if (its != record.forks.end()) end = std::min(end, its->position);
  if (ours != log.forks.end()) end = std::min(end, ours->position);
  return end;
}

bool outranks(const Accepted& a, const Accepted& b) {
  // Positions on two branches say nothing of each other. Nor need the younger branch win: its
  // recovery may have been interrupted, and the old log may have gone on since.
  if (a.record.forks != b.record.forks) return a.ballot > b.ballot;
  return std::tie(a.record.position, a.ballot) > std::tie(b.record.position, b.ballot);
}

Bytes make_buffer(const LogId& log, Ballot ballot, const Record& record, Incarnation written_for,
                  Range gap, ScrubProgress scrubbed, const std::vector<Reach>& earlier,
                  const NotedWaits& waits) {
  constexpr size_t kUsualHeadBytes = 256;
  Bytes buffer = begin_frame(kUsualHeadBytes + record.entry.size());
  put(buffer, ballot);
  std::apply([&](const auto&... field) { (put(buffer, field), ...); }, head_fields(record));
  put(buffer, written_for);
  put(buffer, gap);
  put(buffer, record.entry.size());
  // Binds the head to this entry: the old contents may hold a rival's for the same position.
  put_fixed(buffer, checksum_in(record.entry));
  // The rest is left off the end while it says nothing.
  const bool has_waits = !waits.waited.empty();
  const bool goes_on = !earlier.empty() || record.mark_is_written_off || has_waits;
  if (goes_on || scrubbed != ScrubProgress()) put(buffer, scrubbed);
  if (goes_on) put(buffer, earlier);
  if (record.mark_is_written_off || has_waits) put(buffer, record.mark_is_written_off);
  if (has_waits) put(buffer, waits);
  end_frame(buffer, seed_of(log.pod, log.group));
  buffer.append(record.entry);
  return buffer;
}

std::optional<BufferHead> parse_buffer_head(PodId pod, GroupId group, ByteView buffer) {
  BufferHead head;
  head.entry_offset = sound_frame_size(buffer, seed_of(pod, group));
  if (head.entry_offset == 0) return std::nullopt;

  Reader in(buffer.substr(kFrameHeaderBytes, head.entry_offset - kFrameHeaderBytes));
  get(in, head.accepted.ballot);
  std::apply([&](auto&... field) { (get(in, field), ...); }, head_fields(head.accepted.record));
  get(in, head.accepted.written_for);
  get(in, head.accepted.gap);
  get(in, head.entry_size);
  head.entry_checksum = in.fixed<uint64_t>();
  if (!in.rest().empty()) get(in, head.accepted.scrubbed);
  if (!in.rest().empty()) get(in, head.accepted.earlier);
  if (!in.rest().empty()) get(in, head.accepted.record.mark_is_written_off);
  if (!in.rest().empty()) get(in, head.accepted.waits);
  if (!in.ok() || !is_plausible(head)) return std::nullopt;
  return head;
}

std::optional<Accepted> parse_buffer(PodId pod, GroupId group, ByteView buffer) {
  auto head = parse_buffer_head(pod, group, buffer);
  if (!head || buffer.size() < head->buffer_size()) return std::nullopt;

  Record& record = head->accepted.record;
  const ByteView entry = buffer.substr(head->entry_offset, head->entry_size);
  const uint64_t seed = seed_at({pod, group, record.forks}, record.position);
  const bool complete = planted(Bug::kTrustLength)
                            ? claimed_entry_size(entry) == entry.size()
                            : checksum_in(entry) == head->entry_checksum &&
                                  sound_frame_size(entry, seed) == entry.size();
  if (!complete) return std::nullopt;
  record.entry = entry;
  return std::move(head->accepted);
}

}  // namespace tenure::consensus
