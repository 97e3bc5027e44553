#include "server/daemon/run_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/bytes.h"
#include "base/descriptor.h"

namespace tenure::server {
namespace {

struct Slot {
  uint64_t seal_with(uint64_t seed) const {
    Bytes fields;
    for (const uint64_t field : {number, call, life}) put_fixed(fields, field);
    return checksum(fields, seed);
  }

  uint64_t number = 0;  // Of runs before it.
  uint64_t call = 0;
  uint64_t life = 0;
  uint64_t seal = 0;
};

off_t offset_of(uint64_t slot) { return static_cast<off_t>(slot * sizeof(Slot)); }

}  // namespace

std::vector<pod::DaemonRun> RunFile::recall() {
  written_ = 0;
  const Result<std::string> bytes = read_file(file_);
  if (!bytes) return {};
  std::vector<Slot> slots(bytes->size() / sizeof(Slot));
  const auto is_sound = [&](const Slot& slot) { return slot.seal == slot.seal_with(seed_); };
  if (!slots.empty()) std::memcpy(slots.data(), bytes->data(), slots.size() * sizeof(Slot));
  if (slots.empty() || !std::ranges::all_of(slots, is_sound)) {
    spdlog::warn("event=file_ignored detail=\"{} is damaged, or another pod's\"", file_.string());
    return {};
  }
  std::ranges::sort(slots, {}, &Slot::number);
  written_ = slots.back().number + 1;
  std::vector<pod::DaemonRun> runs;
  runs.reserve(slots.size());
  for (const Slot& slot : slots) {
    runs.push_back({static_cast<pod::DaemonRun::Call>(slot.call), slot.life});
  }
  return runs;
}

void RunFile::keep(std::span<const pod::DaemonRun> runs) {
  const Result<> kept = write(runs);
  const bool was_failing = std::exchange(is_failing_, !kept);
  if (kept) return;
  written_ = 0;
  if (!was_failing) spdlog::warn("event=file_not_kept detail=\"{}\"", kept.error());
}

Result<> RunFile::write(std::span<const pod::DaemonRun> runs) {
  const auto failure = [&] { return fail("cannot write {}: {}", file_.string(), last_error()); };
  const Descriptor file(open(file_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!file) return failure();
  const bool has_the_others =
      written_ > 0 && lseek(file.get(), 0, SEEK_END) == offset_of(std::min(written_, kSlots));
  if (!has_the_others) {
    written_ = 0;
    if (ftruncate(file.get(), 0) != 0) return failure();
  }
  const off_t offset = offset_of(written_ % kSlots);
  std::vector<Slot> slots;
  for (const pod::DaemonRun& run : runs.last(has_the_others ? 1 : std::min(runs.size(), kSlots))) {
    Slot& slot = slots.emplace_back(Slot{written_++, static_cast<uint64_t>(run.call), run.life});
    slot.seal = slot.seal_with(seed_);
  }
  const ssize_t wrote = pwrite(file.get(), slots.data(), slots.size() * sizeof(Slot), offset);
  if (wrote != offset_of(slots.size())) return failure();
  return {};
}

}  // namespace tenure::server
