#include "server/backup/holdings.h"

#include "server/backup/file.h"

namespace tenure::backup {

bool Run::lies_on(std::span<const consensus::Fork> branch) const {
  const auto within = [&](std::span<const consensus::Fork> all) {
    return all.first(std::ranges::count_if(all, [&](auto& fork) { return fork.position < to; }));
  };
  return std::ranges::equal(within(forks), within(branch));
}

void Holdings::add(const Stretch& stretch) {
  Run run{stretch.position, stretch.position + stretch.entries.size(), stretch.forks};
  for (uint64_t at = 0; at < stretch.entries.size();) {
    const ByteView rest = ByteView(stretch.entries).substr(at);
    run.last = stretch.position + at;
    run.last_checksum = consensus::checksum_in(rest);
    at += consensus::claimed_entry_size(rest);
  }
  std::vector<Run>& runs = runs_[stretch.group];
  auto next = std::ranges::upper_bound(runs, run.from, {}, &Run::from);
  if (next != runs.begin() && next[-1].to == run.from) {
    run.from = next[-1].from;
    next = runs.erase(next - 1);
  }
  if (next != runs.end() && next->from == run.to) {
    next->from = run.from;
  } else {
    runs.insert(next, std::move(run));
  }
}

std::vector<Run> Holdings::runs_of(GroupId group) const {
  const auto found = runs_.find(group);
  return found == runs_.end() ? std::vector<Run>() : found->second;
}

bool Holdings::includes(const Holdings& other) const {
  for (const auto& [group, theirs] : other.runs_) {
    const std::vector<Run> ours = runs_of(group);
    for (const Run& wanted : theirs) {
      const auto has_it = [&](const Run& run) {
        return run.from <= wanted.from && wanted.to <= run.to && wanted.lies_on(run.forks);
      };
      if (std::ranges::none_of(ours, has_it)) return false;
    }
  }
  return true;
}

}  // namespace tenure::backup
