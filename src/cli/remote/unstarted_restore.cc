#include "cli/remote/unstarted_restore.h"

#include "base/clock.h"
#include "cli/remote/contexts.h"
#include "server/config/files.h"
#include "server/config/pod_file.h"

namespace tenure::cli {
namespace {

// Enough for a script that restores and starts, and too little for a pod elsewhere to be restored
// and used unnoticed.
constexpr Duration kWordLasts = 1min;
// A restore begins a year ahead of its rivals, and may use up half of that before it starts.
constexpr Duration kLeastLead = 24h * 182;

// It holds the note of the lineage's last restore that was let start from this machine.
std::filesystem::path last_start_file(const UnstartedRestore& restore) {
  return notes_folder() / ("started-" + server::to_text(restore.first_pod));
}

Result<> check_word_is_fresh(const UnstartedRestore& restore, WallTime now) {
  const auto last =
      decode<UnstartedRestore>(server::read_file(last_start_file(restore)).value_or(""));
  const bool has_rival =
      last && last->pod != restore.pod && last->word_given_at >= restore.word_given_at;
  if (!has_rival && std::chrono::abs(now - restore.word_given_at) <= kWordLasts) return {};
  return fail(
      "this restored pod has not started, and {}. Give `tenure begin`, or `tenure up` for a local "
      "pod, --after-epoch EPOCH: the highest that the original or any other restore has decided by "
      "now, or 0 if no other restore has run and the clocks were never ahead. Too low an epoch can "
      "have one decided twice",
      has_rival ? "another restore has been started since" : "another may have run since");
}

Result<> check_lead(const UnstartedRestore& restore, Epoch rivals, WallTime now) {
  const auto epoch_at = [&](WallTime time) {
    return Epoch(std::max(time - restore.genesis, 0ns) / restore.epoch);
  };
  // Its first seal decides every epoch since it was written.
  const Epoch margin = epoch_at(now - kLeastLead);
  if (rivals <= margin && margin <= restore.lost_through) return {};
  return fail(
      "these folders are out of date, and could decide another pod's epochs again. Run `tenure "
      "restore` anew with that --after-epoch, on the newest backup");
}

}  // namespace

std::optional<UnstartedRestore> UnstartedRestore::read(const std::filesystem::path& dir) {
  return decode<UnstartedRestore>(server::read_file(file_in(dir)).value_or(""));
}

bool UnstartedRestore::would_decide_with(const std::set<ServerId>& memories) const {
  const auto has_majority = [&](const std::vector<ServerId>& group) {
    return 2 * std::ranges::count_if(group, [&](ServerId id) { return memories.contains(id); }) >
           std::ssize(group);
  };
  return members.empty() || std::ranges::any_of(members, has_majority);
}

Result<> UnstartedRestore::write(const std::filesystem::path& dir) const {
  return server::write_file(file_in(dir), encode(*this));
}

Result<> allow_start(const std::filesystem::path& dir, std::optional<uint64_t> after_epoch) {
  const std::filesystem::path file = UnstartedRestore::file_in(dir);
  if (std::error_code error; !exists(file, error) && !error) return {};
  auto restore = UnstartedRestore::read(dir);
  if (!restore || restore->epoch <= 0ns) {
    return fail("{} cannot be read; run `tenure restore` anew", file.string());
  }
  const WallTime now = wall_now();
  const Result<> allowed = after_epoch ? check_lead(*restore, Epoch(*after_epoch), now)
                                       : check_word_is_fresh(*restore, now);
  return allowed.and_then([&] {
    restore->word_given_at = now;
    // Where this cannot be written, a rival is still asked by its age.
    std::ignore = server::write_file(last_start_file(*restore), encode(*restore));
    return after_epoch ? restore->write(dir) : Result<>();
  });
}

void note_started(const std::filesystem::path& dir) {
  std::error_code ignored;
  std::filesystem::remove(UnstartedRestore::file_in(dir), ignored);
}

}  // namespace tenure::cli
