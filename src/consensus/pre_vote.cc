#include "consensus/pre_vote.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/status_words.h"
#include "consensus/tail.h"

namespace tenure::consensus {
namespace {

// A takeover and a few records, counted in round trips that each wait for a sync.
constexpr int kStepsOfTakeover = 16;

}  // namespace

PreVote::PreVote(Environment& environment, PastFailures past_failures)
    : environment_(environment),
      settings_(environment.settings()),
      past_failures_(std::move(past_failures)),
      trust_{.watermark = environment.watermark()} {
  for (const Site& site : settings_.cell) {
    const ServerId memory = site.memory;
    if (environment.contact(memory) == Contact::kSilent) continue;
    ++awaited_;
    const auto read = [&environment, memory, caller = lifetime_.watch()](
                          memory::Address from, uint32_t length, OnAnswer done) {
      environment.post(memory, memory::Read{from, length}, caller, std::move(done));
    };
    const Instant asked = environment.now();
    inspect(settings_, memory, read, [this, asked](std::optional<Finding> finding) {
      if (finding) {
        findings_.push_back(std::move(*finding));
        round_trips_.push_back(environment_.now() - asked);
      }
      if (--awaited_ == 0) try_loading();
    });
  }
}

void PreVote::go_by(Trust trust) {
  trust.watermark = trust_.watermark;
  trust_ = std::move(trust);
  if (finished() && tail_ == Tail::kNotTried) try_loading();
}

std::vector<const Finding*> PreVote::findings() const {
  std::vector<const Finding*> pointers;
  for (const Finding& finding : findings_) pointers.push_back(&finding);
  return pointers;
}

const Record* PreVote::newest() const {
  const Accepted* accepted = newest_in(findings());
  return accepted ? &accepted->record : nullptr;
}

Ballot PreVote::newest_ballot() const {
  const Accepted* accepted = newest_in(findings());
  return accepted ? accepted->ballot : Ballot();
}

std::vector<const Finding*> PreVote::heeded() const {
  std::vector<const Finding*> pointers = findings();
  std::erase_if(pointers, [&](const Finding* finding) {
    return std::ranges::count(past_failures_.excluded, finding->memory) > 0;
  });
  return pointers;
}

const Record* PreVote::record_in_doubt() const {
  const Verdict verdict = judge(settings_, heeded(), trust_);
  const bool in_doubt =
      verdict.may_lead() && verdict.newest->ballot < past_failures_.failed_to_load;
  return in_doubt && tail_ != Tail::kLoaded ? &verdict.newest->record : nullptr;
}

void PreVote::try_loading() {
  const Record* record = record_in_doubt();
  if (!record) return;
  ++awaited_;
  fetch(environment_, {settings_.pod, settings_.group, record->forks},
        request_for_tail(settings_, *record, findings()), lifetime_.watch(),
        [this, record](Fetched fetched) {
          --awaited_;
          const bool complete = complete_tail(fetched.entries, *record, heeded());
          tail_ = complete ? Tail::kLoaded : diagnose(*record, fetched);
        });
}

PreVote::Tail PreVote::diagnose(const Record& record, const Fetched& fetched) const {
  if (fetched.heard_all(memories_of(record))) return Tail::kLost;
  const bool fell_silent = std::ranges::any_of(findings_, [&](const Finding& finding) {
    return std::ranges::count(fetched.silent, finding.memory) > 0;
  });
  return fell_silent ? Tail::kTimedOut : Tail::kMissing;
}

std::optional<TakeoverPlan> PreVote::plan(Ballot floor) const {
  const Verdict verdict = judge(settings_, heeded(), trust_);
  if (!verdict.may_lead() || record_in_doubt()) return std::nullopt;
  TakeoverPlan plan{next_ballot(floor), memories_of(verdict.newest->record),
                    past_failures_.excluded};
  plan.trust = trust_;
  plan.starvation = past_failures_.starvation;
  plan.newest = verdict.newest->record;
  for (const Finding& any : findings_) plan.heard.push_back({any.memory, any.info.incarnation});
  for (const Finding& any : findings_) {
    const bool lags = any.newest && plan.newest->names(any.newest->record);
    if (lags && tail_ == Tail::kLoaded) plan.lagging = any;
  }
  // It may have reached only a spare that was being filled, and the takeover must find it too.
  const auto finding = std::ranges::find_if(
      findings_, [&](const Finding& any) { return any.newest && &*any.newest == verdict.newest; });
  TENURE_CHECK(finding != findings_.end());
  if (!std::ranges::count(plan.memories, finding->memory)) {
    plan.memories.push_back(finding->memory);
  }
  return plan;
}

bool PreVote::promises_takeover_within(Duration limit) const {
  std::vector<const Finding*> prompt = heeded();
  std::erase_if(prompt, [&](const Finding* finding) {
    const memory::HostInfo& info = finding->info;
    // The sync that is stalling the leader would stall its successor too.
    const Duration sync = std::max(info.disk.sync_time, info.disk.latest_sync_time);
    const Duration step = round_trips_[finding - findings_.data()] + sync;
    return info.disk_failing || info.disk_hangs || step > limit / kStepsOfTakeover;
  });
  const Verdict verdict = judge(settings_, prompt, trust_);
  return verdict.may_lead() && verdict.newest->record.after == newest()->after;
}

TakeoverPlan PreVote::plan_to_recover(Ballot floor, Vouch vouch) const {
  // The fork must lie above the watermark, though no memory may have a trace of its branch.
  floor = std::max(floor, trust_.watermark.branch);
  TakeoverPlan plan{
      .ballot = next_ballot(floor), .recovery = true, .trust = trust_before_recovery(vouch)};
  // One that has come back since the pre-vote may make the recovery needless.
  for (const Site& site : settings_.cell) plan.memories.push_back(site.memory);
  return plan;
}

Ballot PreVote::next_ballot(Ballot floor) const {
  for (const Finding& finding : findings_) {
    floor = std::max(floor, Ballot(finding.highest_key.major));
    if (finding.newest) floor = std::max(floor, finding.newest->ballot);
  }
  return make_ballot(round_of(floor) + 1, settings_.self);
}

Verdict::Kind PreVote::verdict_under(const Trust& trust) const {
  return judge(settings_, findings(), trust).kind;
}

bool PreVote::needs_recovery() const {
  return tail_ == Tail::kLost || verdict_under(trust_in_the_end()) == Verdict::Kind::kHopeless;
}

std::vector<ServerId> PreVote::awaiting_vouch() const {
  if (verdict_under(trust_) == Verdict::Kind::kQuorum ||
      verdict_under(trust_in_all()) != Verdict::Kind::kQuorum) {
    return {};
  }
  return trust_.doubted_among(missing_from(findings()).heirs);
}

std::string PreVote::lack_of_quorum() const {
  const std::string memories = explain(settings_, findings());
  const std::string_view vouch = awaiting_vouch().empty() ? "" : kVouchResumes;
  const Verdict verdict = judge(settings_, findings(), trust_in_the_end());
  if (verdict.is_rolled_back) {
    return fmt::format(
        "its memories have gone back to old copies, and lack what is known to be decided: {}. {}",
        memories,
        verdict.kind == Verdict::Kind::kHopeless
            ? "It stays unavailable until an operator puts the newer disks back, or runs `tenure "
              "recover`"
            : "Bring back those that do not answer, with empty disks if theirs are lost");
  }
  switch (verdict.kind) {
    case Verdict::Kind::kQuorum:
      return fmt::format(
          "it waits for absent memories: {}. It resumes without them after replace_after_ms{}",
          memories, vouch);
    case Verdict::Kind::kHopeless:
      return fmt::format("too many votes are lost: {}{}{}", memories, kAwaitsRecovery, vouch);
    case Verdict::Kind::kTooFew:
      break;
  }
  return fmt::format("no memory majority: {}. Bring back those that do not answer{}", memories,
                     vouch);
}

std::string PreVote::trouble() const {
  switch (tail_) {
    case Tail::kTimedOut:
      return "reads of its log time out. Look for a congested network or a slow disk";
    case Tail::kMissing:
      return "the log since the last checkpoint is damaged on every memory that answers. Bring "
             "back those that do not";
    case Tail::kLost:
      return fmt::format("the log since the last checkpoint is damaged on every memory{}",
                         kAwaitsRecovery);
    case Tail::kNotTried:
    case Tail::kLoaded:
      break;
  }
  return lack_of_quorum();
}

std::string PreVote::bar_to_recovery(Vouch vouch) const {
  if (vouch == Vouch::kOffer && !awaiting_vouch().empty()) {
    return "its disks can establish every decision, unless they are old copies or damaged";
  }
  return consensus::bar_to_recovery(settings_, findings(), trust_before_recovery(vouch),
                                    tail_ == Tail::kLost);
}

}  // namespace tenure::consensus
