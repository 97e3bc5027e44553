#include "ownership/copy_count.h"

#include <algorithm>

#include "base/check.h"
#include "base/planted.h"
#include "ownership/table.h"

namespace tenure::ownership {

CopyCount::CopyCount(const Table& table, CopyEvidence evidence)
    : table_(table),
      evidence_(std::move(evidence)),
      in_present_runs_(evidence_.confirmations.size()) {
  const bool has_daemons =
      std::ranges::any_of(evidence_.runs, [](RunName run) { return run >= kAbsentRun; });
  needs_proof_ = evidence_.keeps_sets && has_daemons && !planted(Bug::kLiveMemberIsACopy);
}

bool CopyCount::may_have_dropped(uint32_t index) const {
  return evidence_.keeps_sets &&
         (needs_proof_ || table_.has_had_daemon() || table_.is_primarys(index));
}

void CopyCount::leave_out(std::span<const ServerId> servers) {
  for (const ServerId id : servers) {
    if (id.value < evidence_.lives.size()) evidence_.lives[id.value] = Life::kDead;
  }
}

CopyCount::Count CopyCount::of(uint32_t index, std::span<const ServerId> members,
                               ServerList* lacking) const {
  const Word word = needs_proof_ ? word_of_primary(index, members) : Word();
  Count count;
  for (const ServerId member : members) {
    const Life life = life_of(evidence_.lives, static_cast<int32_t>(member.value));
    if (life == Life::kDead) continue;
    const Life proof = needs_proof_ ? proof_of(member, word) : Life::kAlive;
    count.sure += size_t{is_sure(life) && proof == Life::kAlive};
    count.likely += size_t{proof != Life::kDead};
    if (lacking && proof != Life::kAlive) lacking->push_back(member);
  }
  TENURE_CHECK(count.sure <= count.likely);
  return count;
}

RunName CopyCount::run_of(ServerId server) const {
  return server.value < evidence_.runs.size() ? evidence_.runs[server.value] : kNoRun;
}

// A process that has lost its folder knows of no run. A checkpoint of an early release has no runs.
bool CopyCount::has_had_daemon(ServerId server) const {
  return run_of(server) != kNoRun ||
         (table_.knows_daemon_runs() &&
          table_.daemon_runs_of(static_cast<int32_t>(server.value)) > 0);
}

CopyCount::Word CopyCount::word_of_primary(uint32_t index,
                                           std::span<const ServerId> members) const {
  if (table_.is_in_doubt(index)) return {Life::kDead};
  const int32_t in_force = table_.primary_in_force(index);
  if (in_force == kNoPrimary) {
    const auto had_daemon = std::bind_front(&CopyCount::has_had_daemon, this);
    return {std::ranges::any_of(members, had_daemon) ? Life::kDead : Life::kAlive};
  }
  const ServerId primary(in_force);
  if (run_of(primary) == kRunOnWatch) return {};
  // After a reset the data may still be anywhere, until a daemon has looked.
  if (!has_had_daemon(primary))
    return {table_.chosen().author_of(index) == Author::a_reset() ? Life::kDead : Life::kAlive};

  const Word unreported{is_on_serve(run_of(primary)) ? Life::kDoubtful : Life::kDead};
  if (primary.value >= evidence_.confirmations.size()) return unreported;
  const Confirmations& said = evidence_.confirmations[primary.value];
  const Epoch token = table_.tenure_began(index);
  const auto listed =
      std::ranges::lower_bound(said.tenures, index, {}, &Confirmations::Tenure::index);
  if (listed == said.tenures.end() || listed->index != index || listed->token != token)
    return token < said.before ? Word{Life::kAlive, &seen_in_present_runs(primary)} : unreported;
  if (!listed->is_served) return token < evidence_.late_before ? Word{Life::kDead} : unreported;
  return {Life::kAlive, &seen_in_present_runs(primary), listed->unconfirmed};
}

const std::bitset<kMaxServers>& CopyCount::seen_in_present_runs(ServerId primary) const {
  auto& seen = in_present_runs_[primary.value];
  if (seen) return *seen;
  seen = std::make_unique<std::bitset<kMaxServers>>();
  for (const auto [server, name] : evidence_.confirmations[primary.value].runs) {
    if (server.value < kMaxServers) seen->set(server.value, name == run_of(server));
  }
  return *seen;
}

Life CopyCount::proof_of(ServerId member, const Word& word) const {
  if (!has_had_daemon(member)) return word.of_all;
  if (run_of(member) == kRunOnWatch) return word.of_all;
  if (!is_on_serve(run_of(member)) || word.of_all == Life::kDead) return Life::kDead;
  if (!word.in_present_run || planted(Bug::kRestartedCopyCounts)) return word.of_all;
  if (std::ranges::count(word.unconfirmed, member) > 0) return Life::kDead;
  // The primary's process is about to hear of the new run, or of the new member.
  return member.value < kMaxServers && word.in_present_run->test(member.value) ? Life::kAlive
                                                                               : Life::kDoubtful;
}

}  // namespace tenure::ownership
