#include "fabric/disk/inspection.h"

#include <algorithm>

#include "fabric/disk/log_files.h"
#include "fabric/disk/witness.h"

namespace tenure::disk {
namespace {

using memory::Condition;
using Logs = std::map<memory::Space, LogState>;

// A log may be ahead of the journal, but never behind it.
Condition compare(const Change& log_synced, const Logs& logs) {
  const auto found = logs.find(log_synced.space);
  if (found == logs.end() || found->second.stamp == 0) return Condition::kDamaged;
  if (found->second.stamp < log_synced.number()) return Condition::kMixed;
  return found->second.size < log_synced.offset ? Condition::kDamaged : Condition::kSound;
}

}  // namespace

Result<Findings> inspect(const Site& site, const OnChange& on_change) {
  Findings findings;
  const Logs logs = scan_logs(site);
  Condition of_logs = Condition::kSound;
  const Result<Journal::Reading> journal = Journal::read(site, [&](const Change& change) {
    if (change.kind == Change::Kind::kLogSynced) of_logs = std::max(of_logs, compare(change, logs));
    findings.image.apply(change);
    on_change(change);
  });
  if (!journal) return tl::unexpected(journal.error());
  for (const auto& [space, log] : logs) findings.image.extend_log(space, log.size);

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
  }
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
