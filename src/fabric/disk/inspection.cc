#include "fabric/disk/inspection.h"

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "fabric/disk/bad_sectors.h"
#include "fabric/disk/first_folder.h"
#include "fabric/disk/reserve.h"
#include "fabric/disk/witness.h"

namespace tenure::disk {
namespace {

using memory::Condition;

constexpr Duration kReadAgainAfter = 250ms;

// A log is never behind the journal.
Condition compare(const Change& log_synced, const LogStates& logs) {
  const auto found = logs.find(LogPart::before(log_synced.space, log_synced.offset));
  if (found == logs.end() || found->second.stamp == 0) return Condition::kDamaged;
  if (found->second.stamp < log_synced.number()) return Condition::kMixed;
  return found->second.size < log_synced.offset ? Condition::kDamaged : Condition::kSound;
}

// A crash leaves a log's stamp ahead of the journal, but never what its label says was journalled.
bool has_seen_later_journal(const LogStates& logs, std::map<LogPart, uint64_t> stamps_in_journal) {
  return std::ranges::any_of(
      logs, [&](const auto& log) { return log.second.journalled > stamps_in_journal[log.first]; });
}

// Before 0.4.0, `tenure init` and `restore` put such a journal straight into the memory's folder. A
// host's first start gave it another origin, so this one has never run, though a copy of it may
// have.
bool is_copy_of_formatted(const Site& site, const Journal::Head& head) {
  return site.must_have_begun && head.identity.origin == memory::Origin::kKept &&
         head.mark == memory::Mark(0) && !has_begun(site);
}

Result<> check_only_sectors_fail(const Site& site) {
  TENURE_DISK_TRY(check_storage(site.dir));
  const Result<std::vector<LogPart>> parts = list_logs(site.dir);
  if (!parts) return tl::unexpected(parts.error());
  std::vector paths{Journal::path(site), reserve_path(site)};
  for (const LogPart part : *parts) paths.push_back(log_path(site.dir, part));
  for (const std::filesystem::path& path : paths) {
    std::error_code absent;
    if (std::filesystem::file_size(path, absent) > kPageBytes && !absent &&
        !is_mostly_readable(path)) {
      return fail("most of {} cannot be read", path.string());
    }
  }
  return {};
}

Result<> keep_journal(const Site& site) {
  const std::filesystem::path journal = Journal::path(site);
  const std::filesystem::path kept =
      fmt::format("{}.unreadable-{}", journal.string(), std::time(nullptr));
  std::error_code error;
  std::filesystem::create_hard_link(journal, kept, error);
  if (!error || error == std::errc::file_exists || error == std::errc::no_such_file_or_directory) {
    return {};
  }
  return fail("cannot keep {} as {}; move it away yourself", journal.string(), kept.string());
}

}  // namespace

Result<Findings> inspect(const Site& site, const OnChange& on_change) {
  Findings findings;
  TENURE_DISK_TRY(scan_logs(site).map([&](LogStates all) { findings.logs = std::move(all); }));
  const LogStates& logs = findings.logs;
  Condition of_logs = Condition::kSound;
  std::map<LogPart, uint64_t> stamps;
  const Result<Journal::Reading> journal = Journal::read(site, [&](const Change& change) {
    if (change.kind == Change::Kind::kLogSynced) {
      of_logs = std::max(of_logs, compare(change, logs));
      stamps[LogPart::before(change.space, change.offset)] = change.number();
    }
    findings.image.apply(change);
    if (change.kind == Change::Kind::kLog && findings.image.find(change.space) != nullptr) {
      findings.log_writes.push_back({change.address(), Bytes(change.data)});
    }
    on_change(change);
  });
  if (!journal) return tl::unexpected(journal.error());
  if (has_seen_later_journal(logs, stamps)) of_logs = std::max(of_logs, Condition::kMixed);
  for (const auto& [part, log] : logs) findings.image.extend_log(part.space, log.size);

  const Journal::Head& head = journal->head;
  findings.journal_mark = head.mark;
  memory::Evidence::Files& files = findings.evidence.files;
  files = {std::max(journal->condition, of_logs), head.identity, head.mark, head.complete};
  if (journal->condition == Condition::kMissing) {
    files.condition = logs.empty() ? Condition::kMissing : Condition::kDamaged;
  }

  const auto heard = Witness::hear(site, head, on_change);
  if (!heard) return tl::unexpected(heard.error());
  if (const std::optional<Witness::State>& witness_state = *heard) {
    findings.evidence.witness = {witness_state->incarnation, witness_state->written};
    files.mark = witness_state->reached;
    if (witness_state->damaged) files.condition = Condition::kDamaged;
  } else if (files.condition == Condition::kSound && is_copy_of_formatted(site, head)) {
    files.condition = Condition::kMixed;
  }
  return findings;
}

Result<Findings> inspect_patiently(const Site& site) {
  const auto ignore = [](const Change&) {};
  Result<Findings> findings = inspect(site, ignore);
  if (findings) return findings;
  Site skipping = site;
  skipping.skips_bad_sectors = true;
  // No wait will help if it is not a read that fails.
  TENURE_DISK_TRY(inspect(skipping, ignore));

  for (const Instant end = clock_now() + site.bad_after; !findings && clock_now() < end;) {
    std::this_thread::sleep_for(kReadAgainAfter);
    findings = inspect(site, ignore);
  }
  if (findings) return findings;
  if (!check_only_sectors_fail(site)) {
    return fail(
        "{}. Its files are untouched: start this host again when the disk works. If one file is "
        "gone for good, move it out of the folder; if the disk is, use `tenure server replace`",
        findings.error());
  }
  findings = inspect(skipping, ignore);
  if (findings) TENURE_DISK_TRY(keep_journal(site));
  // The disk must have worked all through that reading.
  TENURE_DISK_TRY(check_only_sectors_fail(site));
  return findings;
}

Result<> check_apart(const Site& site) {
  std::error_code ignored;
  const auto resolved = [&](const std::filesystem::path& path) {
    return std::filesystem::weakly_canonical(std::filesystem::absolute(path, ignored), ignored);
  };
  const std::string dir = resolved(site.dir) / "";
  if (!resolved(site.witness).string().starts_with(dir)) return {};
  return fail("the witness {} lies inside {}; put it in RAM-backed storage, such as /dev/shm",
              site.witness.string(), site.dir.string());
}

}  // namespace tenure::disk
