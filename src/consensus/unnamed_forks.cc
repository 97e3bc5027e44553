#include "consensus/unnamed_forks.h"

#include <algorithm>

#include "consensus/checkpoint.h"

namespace tenure::consensus {
namespace {

constexpr uint32_t kProbeBytes = 64 << 10;
// Each try costs a checksum, so the entry should be no longer than this.
constexpr uint64_t kCheapBytes = 256;

// The first cheap entry of those that these bytes seem to start with, or else the shortest.
std::pair<uint64_t, ByteView> cheap_entry_in(ByteView bytes) {
  std::pair<uint64_t, ByteView> best;
  for (uint64_t offset = 0, size = 0; looks_like_entry(bytes.substr(offset)); offset += size) {
    size = claimed_entry_size(bytes.substr(offset));
    if (offset + size > bytes.size()) break;
    if (offset == 0 || size < best.second.size()) best = {offset, bytes.substr(offset, size)};
    if (size <= kCheapBytes) break;
  }
  return best;
}

std::optional<Ballot> ballot_of(const LogId& log, Position position, ByteView bytes,
                                Ballots ballots, Ballot remembered) {
  const auto [offset, entry] = cheap_entry_in(bytes);
  if (entry.empty() || sound_prefix(log, position + offset, entry) > 0) return std::nullopt;
  LogId tried{log.pod, log.group, {Fork{.ballot = remembered}}};
  if (sound_prefix(tried, position + offset, entry) > 0) return remembered;
  for (uint64_t round = ballots.last_round + 1; round-- > ballots.first_round;) {
    for (ServerId proposer; proposer.value < ballots.proposers; ++proposer) {
      tried.forks[0].ballot = make_ballot(round, proposer);
      if (sound_prefix(tried, position + offset, entry) > 0) return tried.forks[0].ballot;
    }
  }
  return std::nullopt;
}

}  // namespace

void UnnamedForks::note(ServerId memory, Position position, ByteView bytes) {
  if (!looks_like_checkpoint(position, bytes)) return;
  const uint64_t size = claimed_entry_size(bytes);
  const auto checkpoint =
      parse_checkpoint({EntryKind::kCheckpoint, bytes.substr(0, size).substr(kEntryHeaderBytes)});
  const Ballots ballots = checkpoint ? environment_.ballots_of_fork(checkpoint->state) : Ballots();
  if (ballots.proposers == 0 && environment_.watermark().branch == Ballot()) return;
  suspects_[{position, memory}] = {size <= kProbeBytes / 16 ? position : position + size, ballots};
}

// The earliest comes first, so that a branch is taken to start where it is first seen.
void UnnamedForks::guess(LogId log, Ballot above, std::function<void(LogId)> done) {
  if (!log.forks.empty()) above = std::max(above, log.forks.back().ballot);
  const Ballot remembered = environment_.watermark().branch;
  while (remembered <= above && !suspects_.empty() &&
         suspects_.begin()->second.ballots.proposers == 0)
    suspects_.erase(suspects_.begin());
  if (suspects_.empty()) return done(std::move(log));
  const auto node = suspects_.extract(suspects_.begin());
  const Position position = node.key().first;
  Suspect suspect = node.mapped();
  suspect.ballots.first_round = std::max(suspect.ballots.first_round, round_of(above));
  const auto from = environment_.settings().address(memory::Region::kLog, suspect.probe.value);
  environment_.post(
      node.key().second, memory::Read{from, kProbeBytes}, caller_,
      [=, this](const Answer& answer) mutable {
        const auto ballot = ballot_of(log, suspect.probe, answer.data, suspect.ballots, remembered);
        if (ballot > above) {
          std::erase_if(log.forks, [&](const Fork& fork) { return fork.position >= position; });
          log.forks.push_back({position, *ballot});
        }
        guess(std::move(log), above, std::move(done));
      });
}

}  // namespace tenure::consensus
