#include "pod/map/map_replica_watch.h"

#include <fmt/format.h>

#include "base/planted.h"

namespace tenure::pod {
namespace {

using consensus::Finding;
using consensus::PreVote;
using consensus::Record;

constexpr int kMostDoublings = 3;
// However short `replace_after` is, a log that is well is mostly left alone.
constexpr int kLeastLooksBetweenTrials = 16;

const Finding* finding_in(const PreVote& pre_vote, ServerId memory) {
  const std::vector<const Finding*> findings = pre_vote.findings();
  const auto found = std::ranges::find(findings, memory, &Finding::memory);
  return found == findings.end() ? nullptr : *found;
}

consensus::Waited waits_in(const PreVote& pre_vote) {
  return consensus::waited_by(pre_vote.environment().settings(), pre_vote.findings());
}

}  // namespace

void MapReplicaWatch::beat(bool is_on_duty, const memory::HostInfo& own_memory) {
  is_on_duty_ = is_on_duty;
  const bool is_new =
      std::exchange(own_incarnation_, own_memory.incarnation) != own_memory.incarnation;
  if (is_new && !own_memory.forebears.empty() &&
      std::ranges::count(context_.layout.map().map_replicas, context_.self)) {
    heirs_ = Heirs::kWait;
  }
  // Hundreds may have begun a look while each took itself for the last.
  if (is_blind_ && !is_on_duty) return;
  // A look and a wait may both be longer than a reconciler lasts, so each is seen through.
  if (is_on_duty || calling_since_ || !useless_since_.empty() || heirs_ != Heirs::kNone) {
    look();
  } else {
    // Reconcilers change in a failover, which has no time to spare, and several may think so at
    // first.
    pre_vote_at_ = std::max(pre_vote_at_, context_.now() + context_.tuning.timeout);
    status_.reset();
    has_work_ = false;
  }
  if ((is_on_duty || heirs_ == Heirs::kHaveWaited) && std::exchange(has_work_, false)) lead();
}

void MapReplicaWatch::look() {
  if (context_.now() < pre_vote_at_) return;
  if (!calling_since_) calling_since_ = context_.now();
  log_.want_map_replicas();
  if (!pre_vote_ && log_.is_time_for_pre_vote(*calling_since_)) pre_vote_ = log_.pre_vote();
  if (!pre_vote_ || !pre_vote_->finished()) return;
  note_absences(*pre_vote_, *calling_since_);
  note_heirs(*pre_vote_);
  note_ballot(*pre_vote_);
  calling_since_.reset();
  judge(*std::exchange(pre_vote_, nullptr));
}

void MapReplicaWatch::judge(const PreVote& pre_vote) {
  MapStatus status = assess(pre_vote);
  const bool needs_mending = needs_leader(pre_vote, status);
  // Most of what seems wrong at first sight is a change in progress, or a server that is starting.
  const bool is_troubled = needs_mending || !status.trouble.empty();
  const consensus::Waited noted = waits_in(pre_vote);
  const bool is_in_doubt =
      !std::exchange(was_troubled_, is_troubled) && is_troubled && noted.empty();
  // A process that saw the wait begin will most likely see it end too, and leaves the log alone.
  has_seen_all_well_ |= useless_since_.empty();
  const auto still_grows = [&](const consensus::Wait& wait) {
    return wait.length < context_.tuning.replace_after;
  };
  const bool has_news = waited() != noted || std::ranges::any_of(noted, still_grows);
  has_work_ = status.has_quorum && has_news && !(noted.empty() && has_seen_all_well_);
  pre_vote_at_ =
      context_.now() + (is_in_doubt ? context_.tuning.timeout : context_.tuning.patience);
  if (is_in_doubt) return;

  lost_spares_.clear();
  for (const ServerId id : context_.layout.map().map_replicas) {
    if (status.has_quorum && is_lost(id) && !std::ranges::count(status.memories, id)) {
      lost_spares_.push_back(id);
    }
  }
  has_work_ |= needs_mending;
  if (std::exchange(needed_mending_, needs_mending) != needs_mending || status != status_ ||
      !has_work_) {
    doublings_ = 0;
    lead_after_ = kLongAgo;
  }
  status_ = std::move(status);
  has_work_ |= is_due_for_trial(*status_);
}

void MapReplicaWatch::note_ballot(const PreVote& pre_vote) {
  const bool is_new = std::exchange(ballot_, pre_vote.newest_ballot()) != pre_vote.newest_ballot();
  if (is_new || ballot_since_ == kNever) ballot_since_ = context_.now();
}

// A leader would not wait for a member that is away.
bool MapReplicaWatch::is_due_for_trial(const MapStatus& status) const {
  const Tuning& tuning = context_.tuning;
  const Duration rest = std::max(tuning.replace_after, tuning.patience * kLeastLooksBetweenTrials);
  return status.trouble.empty() && context_.now() - ballot_since_ >= rest;
}

std::string_view MapReplicaWatch::why_useless(const PreVote& pre_vote, ServerId map_replica) const {
  return finding_in(pre_vote, map_replica) ? log_.why_absent(map_replica) : "does not answer";
}

void MapReplicaWatch::note_absences(const PreVote& pre_vote, Instant called_since) {
  std::map<ServerId, Instant> useless;
  for (const ServerId id : context_.layout.map().map_replicas) {
    if (why_useless(pre_vote, id).empty()) continue;
    useless[id] = useless_since_.contains(id) ? useless_since_[id] : called_since;
  }
  for (const auto& [id, length] : waits_in(pre_vote)) {
    if (useless.contains(id)) useless[id] = std::min(useless[id], context_.now() - length);
  }
  useless_since_ = std::move(useless);
}

// A wait that is over grows no more, so that there is nothing new to note.
consensus::Waited MapReplicaWatch::waited() const {
  consensus::Waited waited;
  if (planted(Bug::kMapKeepsItsDead)) return waited;
  for (const auto& [id, since] : useless_since_) {
    waited.push_back({id, std::min(context_.now() - since, context_.tuning.replace_after)});
  }
  return waited;
}

void MapReplicaWatch::note_heirs(const PreVote& pre_vote) {
  consensus::Missing missing = consensus::missing_from(pre_vote.findings());
  if (const Record* record = pre_vote.newest()) {
    for (const consensus::Member& member : consensus::members_of(*record)) {
      if (useless_since_.contains(member.memory)) missing.note(member, std::nullopt);
    }
  }
  const bool have_waited = log_.note_wait(missing);
  if (have_waited && heirs_ != Heirs::kHaveWaited) lead_after_ = kLongAgo;
  heirs_ = have_waited ? Heirs::kHaveWaited : missing.heirs.empty() ? Heirs::kNone : Heirs::kWait;
}

bool MapReplicaWatch::is_lost(ServerId map_replica) const {
  if (planted(Bug::kMapKeepsItsDead)) return false;
  const auto since = useless_since_.find(map_replica);
  return since != useless_since_.end() &&
         context_.now() - since->second >= context_.tuning.replace_after &&
         !context_.layout.map().keeps_memory_of(map_replica, context_.clock.time());
}

MapStatus MapReplicaWatch::assess(const PreVote& pre_vote) const {
  MapStatus status{.has_quorum = pre_vote.plan({}).has_value(),
                   .needs_restart = pre_vote.needs_recovery()};
  if (!status.has_quorum) status.awaiting_vouch = pre_vote.awaiting_vouch();
  // Only a ballot shows that heirs wait for a member which answers, and takes no write.
  if (status.has_quorum) {
    // Since that ballot, another process may have had a vouch and admitted them.
    const consensus::Members heirs = consensus::missing_from(pre_vote.findings()).heirs;
    status.awaiting_vouch = log_.awaiting_vouch();
    std::erase_if(status.awaiting_vouch, [&](ServerId id) {
      return !std::ranges::count(heirs, id, &consensus::Member::memory);
    });
    status.has_quorum = status.awaiting_vouch.empty();
  }
  const Record* record = pre_vote.newest();
  if (!record) {
    status.trouble = "no memory that answers holds it";
    return status;
  }
  const std::vector<ServerId> voters = consensus::voters_of(*record, pre_vote.findings());
  std::vector<std::string> troubles;
  for (const consensus::Member& member : record->after) {
    const Finding* finding = finding_in(pre_vote, member.memory);
    status.memories.push_back(member.memory);
    if (const std::string_view why = why_useless(pre_vote, member.memory); !why.empty()) {
      troubles.push_back(fmt::format("memory {} {}", member.memory, why));
    } else if (!std::ranges::count(voters, member.memory)) {
      const bool is_heir = finding->newest && finding->descends_from(member.incarnation);
      troubles.push_back(
          fmt::format("memory {} lost its {}", member.memory, is_heir ? "witness" : "vote"));
    } else {
      status.voting.push_back(member.memory);
      status.voters.push_back({member.memory, finding->info.incarnation});
    }
  }
  // A pre-vote only reads, so it counts members that would give no grant.
  status.has_quorum &= consensus::majority(record->after, [&](const consensus::Member& member) {
    return !useless_since_.contains(member.memory);
  });
  if (troubles.empty() && !status.has_quorum)
    troubles.emplace_back("too few of its earlier members answer");
  status.trouble = fmt::format("{}", fmt::join(troubles, ", "));
  for (const ServerId id : context_.layout.map().map_replicas) {
    if (context_.layout.map().stays(id) && !useless_since_.contains(id) &&
        !std::ranges::count(status.memories, id)) {
      status.spares.push_back(id);
    }
  }
  return status;
}

bool MapReplicaWatch::needs_leader(const PreVote& pre_vote, const MapStatus& status) const {
  const Record* record = pre_vote.newest();
  if (!record) return false;
  if (version_after(*record) > context_.layout.map().version) return true;
  if (status.has_quorum && (record->before != record->after || record->starts_branch()))
    return true;
  const PodMap& map = context_.layout.map();
  const std::vector<consensus::Site> pool = map.sites_for_map(map.map_replicas);
  const bool may_choose =
      status.trouble.empty() && std::ranges::none_of(pool, &consensus::Site::drained);
  return std::ranges::any_of(status.memories, [&](ServerId id) {
    const Finding* finding = finding_in(pre_vote, id);
    if (!finding || useless_since_.contains(id)) {
      const auto may_replace = [&](ServerId spare) {
        return !breaks_zones(pool, map.sites_for_map(status.memories), status.memories.size(), id,
                             map.site_for_map(spare));
      };
      return status.has_quorum && is_lost(id) && std::ranges::any_of(status.spares, may_replace);
    }
    if (!std::ranges::count(status.voting, id)) return true;
    const auto is_better = [&](ServerId spare) {
      return map.spreads_better(status.memories, id, spare);
    };
    if (may_choose && std::ranges::any_of(status.spares, is_better)) return true;
    const bool lags = !finding->newest || finding->newest->record.position != record->position;
    return status.has_quorum && lags;
  });
}

// With nothing to decide, a leader finishes the past, and refills and replaces memories.
void MapReplicaWatch::lead() {
  if (context_.now() < lead_after_ || log_.is_busy()) return;
  log_.propose({.amend = [](const Layout& layout, auto) { return layout.map(); },
                .done = [](const Changed&) {},
                .waited = waited()});
  lead_after_ = context_.now() + context_.tuning.patience * (1 << doublings_);
  doublings_ = std::min(doublings_ + 1, kMostDoublings);
}

}  // namespace tenure::pod
