#include "pod/map/map_log.h"

#include "base/check.h"
#include "consensus/tail.h"
#include "pod/deciding/log_settings.h"
#include "pod/deciding/recovery.h"
#include "pod/map/operators_word.h"
#include "pod/map/stamps.h"
#include "pod/map/switching.h"

namespace tenure::pod {
namespace {

using Verdict = Changed::Verdict;

// No succession keeps proposers apart, so chance must.
constexpr double kRivalsSpread = 7;
// A grant, the past, a change of members and the change itself. Each may wait for two syncs that
// were under way, and two of its own.
constexpr int kMostSyncsInChange = 16;

// Nothing, if no majority works: then no wait would help.
Duration sync_time_of_majority(const consensus::Environment& environment,
                               const consensus::Members& members) {
  std::vector<Duration> times;
  for (const consensus::Member& member : members) {
    const Duration time = environment.last_info(member.memory).disk.sync_time;
    if (time < kLongestDelay && !is_absent(environment, member.memory)) times.push_back(time);
  }
  std::ranges::sort(times);
  const size_t needed = consensus::majority_of(members.size());
  return times.size() < needed ? 0ns : times[needed - 1];
}

}  // namespace

uint64_t version_after(const consensus::Record& record) {
  ByteView entry = record.entry;
  return record.mark + (consensus::pop_entry(entry).kind == consensus::EntryKind::kChange);
}

MapLog::MapLog(const Context& context, Relays& relays, MapCache& map_cache, Watermarks& watermarks)
    : context_(context),
      relays_(relays),
      map_cache_(map_cache),
      watermarks_(watermarks),
      campaign_(*this, random_, kRivalsSpread) {
  rearrange();
}

void MapLog::rearrange() {
  settings_ = settings_for(context_, kMapGroup);
  settings_.needs_history = false;
  settings_.mark_after = version_after;
  raise_watermark({.mark = context_.layout.map().version});
}

// The map that a restored pod begins with has a version too, which its log has never decided. Only
// a log stamps a map.
void MapLog::raise_watermark(const consensus::Watermark& to) {
  const MapStamps& stamps = newest().map().stamps;
  consensus::Watermark decided = to;
  if (stamps.empty() || stamps.pod != settings_.pod) decided.mark = 0;
  if (decided != consensus::Watermark()) watermarks_.raise(kMapGroup, decided);
}

consensus::Watermark MapLog::watermark() const { return watermarks_.of(kMapGroup).watermark; }

void MapLog::allow_for_disks() {
  for (const consensus::Members& members : leader_->members_at_stake()) {
    const Duration time = sync_time_of_majority(*this, members) * kMostSyncsInChange;
    if (time > context_.tuning.patience) for_disks_ = std::max(for_disks_, time);
  }
}

void MapLog::propose(MapProposal proposal) {
  proposals_.emplace_back(std::move(proposal), now() + context_.tuning.patience * 4);
}

void MapLog::vouch_for(const consensus::Members& heirs) {
  campaign_.vouch_for(heirs);
  // Only this process knows of the vouch, so it must lead for long enough to admit the heirs.
  if (proposals_.empty()) {
    propose({[](const Layout& layout, auto) { return layout.map(); }, [](const Changed&) {}});
  }
}

bool MapLog::note_wait(const consensus::Missing& missing) {
  // A ballot may have found a member of no use that a pre-vote finds nothing wrong with.
  if (missing.heirs.empty() || missing.absent.empty()) return false;
  waits_.absences.note(missing, unslowed());
  return waits_.absences.any_as_long_as(settings_.heirs_wait, missing);
}

void MapLog::advance() {
  while (!proposals_.empty()) {
    const auto& [proposal, deadline] = proposals_.front();
    if (now() < deadline + for_disks_ && !(proposal.is_abandoned && proposal.is_abandoned())) break;
    conclude(Verdict::kUnavailable, trouble_.empty() ? "it was not decided in time" : trouble_);
  }
  if (proposals_.empty() && !(leader_ && now() < mend_until_ && needs_mending())) {
    campaign_.withdraw();
    leader_.reset();
    logged_.reset();
    for_disks_ = 0ns;
    return;
  }
  want_map_replicas();
  if (!leader_) campaign();
  if (leader_) serve();
}

void MapLog::want_map_replicas() {
  for (const consensus::Site& site : settings_.cell) relays_.want(site.memory);
}

size_t MapLog::map_replicas_in_reach() const {
  return std::ranges::count_if(settings_.cell, [&](const consensus::Site& site) {
    return contact(site.memory) != Contact::kSilent;
  });
}

bool MapLog::is_time_for_pre_vote(Instant wanted_since) const {
  return map_replicas_in_reach() == context_.layout.map().map_replicas.size() ||
         now() - wanted_since >= context_.pace.time_to_reach;
}

std::unique_ptr<consensus::PreVote> MapLog::pre_vote() {
  return std::make_unique<consensus::PreVote>(static_cast<Environment&>(*this));
}

void MapLog::campaign() {
  if (map_replicas_in_reach() < consensus::majority_of(settings_.replicas)) {
    trouble_ = "too few of the pod map's memories can be reached";
    return;
  }
  std::optional<consensus::TakeoverPlan> plan = campaign_.advance();
  if (const consensus::PreVote* refusal = campaign_.refusal()) {
    read_decided_maps(*refusal);
    if (may_restart(*refusal)) {
      // The last restart made a version of its ballot, whatever the clocks have done since.
      const auto last = consensus::make_ballot(
          std::max(context_.layout.map().version, watermark().mark), context_.self);
      plan = campaign_.begin_recovery(std::max(ballot_above_all(context_), last),
                                      consensus::Vouch::kDeclined);
    }
    campaign_.withdraw();
  }
  if (!plan) return;
  plan->last_resort = true;
  plan->waited = proposals_.front().first.waited;
  leader_ = std::make_unique<consensus::Leader>(static_cast<Environment&>(*this),
                                                static_cast<Machine&>(*this), *std::move(plan));
}

bool MapLog::may_restart(const consensus::PreVote& refusal) {
  const auto& [proposal, deadline] = proposals_.front();
  if (!refusal.bar_to_recovery(consensus::Vouch::kDeclined).empty()) {
    trouble_ = refusal.awaiting_vouch().empty()
                   ? "too few of the pod map's memories answer. Bring them back"
                   : "the pod map's log refuses: " + refusal.trouble();
    return false;
  }
  if (!proposal.word_for_restart) {
    const std::vector<ServerId> heirs = refusal.awaiting_vouch();
    const std::string first = heirs.empty()
                                  ? ""
                                  : fmt::format(
                                        ". If their disks are no old copies, `tenure vouch {}` "
                                        "gives nothing up, and comes first",
                                        fmt::join(heirs, ","));
    conclude(Verdict::kUnavailable,
             "the pod map's log has lost too much to go on. Try again with --restart-map" + first);
    return false;
  }
  // By then it has heard of any newer map that a process or a notice still has.
  if (deadline - now() >= context_.tuning.patience * 3) return false;
  std::string asked = ask_for_word(context_.layout, *proposal.word_for_restart);
  if (asked.empty()) return true;
  conclude(Verdict::kUnavailable, std::move(asked));
  return false;
}

// The log may have moved to memories that only a newer map names, and be the last to have that map.
void MapLog::read_decided_maps(const consensus::PreVote& pre_vote) {
  const consensus::Record* record = pre_vote.newest();
  if (!record || record->mark <= context_.layout.map().version) return;
  // A checkpoint holds only what was decided before it, unless it restarts the log.
  if (record->checkpoint == record->position) {
    if (!record->starts_branch()) offer_maps_in(record->entry);
    return;
  }
  fetch(*this, {settings_.pod, settings_.group, record->forks},
        request_for_tail(settings_, *record, pre_vote.findings()), lifetime_.watch(),
        [this](const consensus::Fetched& fetched) { offer_maps_in(fetched.entries); });
}

void MapLog::offer_maps_in(ByteView entries) {
  while (!entries.empty()) {
    const consensus::Entry entry = consensus::pop_entry(entries);
    if (entry.kind == consensus::EntryKind::kMembers) continue;
    const auto checkpoint = consensus::parse_checkpoint(entry);
    if (auto map = decode<PodMap>(checkpoint ? checkpoint->state : entry.payload)) {
      map_cache_.offer(*std::move(map));
    }
  }
}

void MapLog::serve() {
  allow_for_disks();
  leader_->advance();
  campaign_.follow(*leader_);
  if (leader_->leading()) {
    // Only now is a restart of the log decided.
    if (logged_ && logged_->map().version > context_.layout.map().version) {
      map_cache_.offer(logged_->map());
    }
    if (leader_->idle() && !leader_->keep_house() && !proposals_.empty()) consider();
  }
  leader_->flush();

  if (const auto ending = leader_->ending()) {
    campaign_.note_ending(*ending);
    trouble_ = "the pod map could not be led: " + ending->reason;
    leader_.reset();
    logged_.reset();
    read_index_.reset();
  }
}

void MapLog::consider() {
  allow_time_to_mend();
  // "Refused" and "there is nothing to do" are true only of the newest map.
  if (!read_index_) read_index_ = leader_->request_read_index();
  if (!leader_->is_confirmed(*read_index_)) return;

  if (appended_ == newest().map()) return conclude(Verdict::kDecided);
  const MapProposal& proposal = proposals_.front().first;
  const consensus::Health health = leader_->health();
  if (proposal.awaits_members && proposal.awaits_members(newest(), health)) return;
  Result<PodMap> map = proposal.amend(newest(), health);
  // An operator may have taken the pod back, or a restart of this log have lost the switch.
  if (map)
    map->last_switch.generation = std::max(map->last_switch.generation, context_.tuning.generation);
  if (map && *map == newest().map()) return conclude(Verdict::kDecided);
  if (is_superseded_by(newest().map(), context_))
    return conclude(Verdict::kUnavailable, kSwitchIsUnderWay);
  const auto next = map.and_then([&](PodMap& amended) {
    stamp_pod(amended, settings_.pod);
    amended.version = newest().map().version + 1;
    amended.note_moves_since(newest().map());
    return newest().with(std::move(amended));
  });
  if (!next) {
    // A refusal says that nothing has changed, so what was appended must be known to have lost.
    const bool has_lost = !appended_ || appended_->version == newest().map().version;
    return conclude(has_lost ? Verdict::kRefused : Verdict::kUnavailable, next.error());
  }
  appended_ = next->map();
  leader_->append(encode(*appended_));
}

void MapLog::conclude(Verdict verdict, std::string detail) {
  TENURE_CHECK(!proposals_.empty());
  const MapProposal proposal = std::move(proposals_.front().first);
  proposals_.pop_front();
  appended_.reset();
  read_index_.reset();
  const PodMap& map = newest().map();
  proposal.done(verdict == Verdict::kDecided ? Changed{verdict, {}, map.version, encode(map)}
                                             : Changed{verdict, std::move(detail)});
  // The next is looked at when its confirmation arrives.
  if (!proposals_.empty() && leader_ && leader_->leading())
    read_index_ = leader_->request_read_index();
}

bool MapLog::needs_mending() const {
  if (!leader_->idle() || leader_->is_replacing_a_member()) return true;
  const consensus::Health health = leader_->health();
  const auto is_admitted = [&](const consensus::Member& member) {
    return last_info(member.memory).incarnation == member.incarnation;
  };
  // An heir votes, and so counts as filled, before it is admitted.
  return health.filled != health.memories ||
         !std::ranges::all_of(leader_->members(), is_admitted) ||
         !std::ranges::all_of(health.memories, [&](ServerId id) {
           return id.value < newest().servers() && newest().map().stays(id);
         });
}

// It mends for as long as that gets on.
void MapLog::post(ServerId memory, memory::Verb verb, Lifetime::Watch caller, OnAnswer done) {
  const bool writes = std::holds_alternative<memory::Write>(verb);
  relays_.post(memory, std::move(verb), std::move(caller),
               [this, writes, done = std::move(done)](Answer& answer) {
                 if (writes && answer.ok()) allow_time_to_mend();
                 done(answer);
               });
}

const Layout& MapLog::newest() const {
  const bool is_ahead = logged_ && logged_->map().version > context_.layout.map().version;
  return is_ahead ? *logged_ : context_.layout;
}

bool MapLog::apply(ByteView change) {
  auto map = decode<PodMap>(change);
  if (!map) return false;
  auto layout = context_.layout.with(*std::move(map));
  if (!layout) return false;
  logged_ = *std::move(layout);
  return true;
}

void MapLog::write_off() {
  PodMap map = newest().map();
  stamp_pod(map, settings_.pod);
  // Above any that was lost, for the same reason as the ballot is.
  map.version = std::max(map.version + 1, consensus::round_of(leader_->ballot()));
  // The maps that were lost may have moved any group.
  map.moved_in.clear();
  Result<Layout> restarted = context_.layout.with(std::move(map));
  TENURE_CHECK(restarted.has_value());
  logged_ = *std::move(restarted);
}

}  // namespace tenure::pod
