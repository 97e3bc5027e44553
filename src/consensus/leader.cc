#include "consensus/leader.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/planted.h"
#include "base/random.h"
#include "consensus/waits.h"

namespace tenure::consensus {
namespace {

// At a bad moment a checkpoint waits for this many times what would earn it. One mass failover is
// several times the work, and its moment is the worst of all.
constexpr uint64_t kOverdueChanges = 2;
constexpr uint64_t kOverdueWork = 32;
constexpr int kNotesOfWait = 4;

// How many bytes of changes earn the next checkpoint. More save space, and cost time in a takeover
// and in a read of an old epoch (journal/packed-columns.md). So a small state gets about eight
// times its size, and a large one about once. That varies by a quarter, or all groups would write
// their checkpoints in the same epoch, and have their longest tails just before.
uint64_t changes_per_checkpoint(const Settings& settings, const Log& log) {
  constexpr uint64_t kTinyBytes = 1 << 10;  // Such a state has no space worth saving.
  const uint64_t size = claimed_entry_size(log.tail);
  const uint64_t least = settings.checkpoint_bytes;
  if (size < kTinyBytes) return std::max(least, 2 * size);
  const uint64_t usual = std::max(size, 8 * std::min(size, settings.small_state_bytes));
  const uint64_t chance = mix(log.tail_start.value + settings.group.value);
  return std::max(least, usual - usual / 4 + chance % (usual / 2));
}

}  // namespace

Leader::Leader(Environment& environment, Machine& machine, TakeoverPlan plan)
    : environment_(environment),
      machine_(machine),
      plan_(std::move(plan)),
      started_(environment.now()),
      tracker_(environment, plan_.ballot, plan_.trust),
      archive_(environment, log_) {
  for (const ServerId memory : plan_.memories) {
    if (!std::ranges::count(plan_.excluded, memory)) tracker_.add(memory);
  }
  environment_.note(Event::kBallot, fmt::format("{}", ballot()));
}

void Leader::advance() {
  if (phase_ == Phase::kRewriting || phase_ == Phase::kLeading) count_votes();
  if (ending_) return;
  if (leading() && environment_.watermark().is_above(log_.newest, machine_.mark()) &&
      !planted(Bug::kIgnoreWatermark)) {
    return end("more is known to be decided than its log holds");
  }
  if (should_try_again()) return end("it waits for room on its disks");
  if (const auto higher = tracker_.tend(phase_ != Phase::kTaking)) {
    return end(fmt::format("process {} took a higher ballot", proposer_of(*higher)), *higher);
  }
  if (phase_ == Phase::kTaking) take();

  if (phase_ == Phase::kRewriting || phase_ == Phase::kLeading) {
    if (!has_majority_in_reach()) end("it lost its memory majority");
  } else if (!ending_ && environment_.now() - started_ > environment_.settings().takeover_limit &&
             has_missed_a_memory()) {
    // Otherwise it only waits for disks, and another ballot would have to wait for them afresh.
    end("the takeover took too long");
  }
}

void Leader::flush() {
  if (phase_ != Phase::kRewriting && phase_ != Phase::kLeading) return;
  TENURE_CHECK(confirmed_round_ <= round_ && round_ <= wanted_round_);
  // One round at a time serves every read index requested before it began.
  if (confirmed_round_ == round_ && round_ < wanted_round_) {
    round_ = wanted_round_;
    // A process that reads over full disks takes no permission away, and reports a change that it
    // finds on a majority. So the one in flight may have been reported before it is counted here.
    ByteView entry = log_.newest.entry;
    round_awaits_record_ = in_flight_ && pop_entry(entry).kind == EntryKind::kChange &&
                           !planted(Bug::kConfirmPastRecord);
    ask_all_at_ = environment_.now() + environment_.settings().retry_after / 4;
  }
  for (const ReplicaProgress& progress : tracker_) {
    if (!progress.replica) continue;
    progress.replica->feed(log_, leading() || plan_.last_resort);

    if (leading()) progress.scrub->advance(log_, archive_);
  }
  if (confirmed_round_ < round_) ask_to_confirm();
  // It cannot be finished if the only log that leads up to it is damaged.
  const std::optional<Starvation> wait = starvation();
  if (wait && environment_.now() - wait->since > environment_.settings().takeover_limit) {
    end("no memory that answers has the log before the newest record");
    ending_->exclude = adopted_from_;
  }
}

std::optional<Starvation> Leader::starvation() const {
  const auto is_starved = [](const ReplicaProgress& progress) {
    return progress.replica && progress.replica->starved();
  };
  if (phase_ != Phase::kRewriting || std::none_of(tracker_.begin(), tracker_.end(), is_starved)) {
    return std::nullopt;
  }
  if (plan_.starvation && plan_.starvation->record == log_.newest.position) return plan_.starvation;
  return Starvation{log_.newest.position, started_};
}

// Waking a memory is most of what a read costs, so at first just enough are asked. They are the
// first in the cell, so that the cell's groups mostly ask the same ones.
void Leader::ask_to_confirm() {
  std::vector<const Replica*> asked;
  const auto is_asked = [&](const Replica& replica) {
    return std::ranges::count(asked, &replica) > 0;
  };
  const bool thrifty = environment_.now() < ask_all_at_;
  for (const Contact contact :
       {Contact::kPrompt, Contact::kLate, Contact::kStuck, Contact::kSilent}) {
    for (const Site& site : environment_.settings().cell) {
      const ReplicaProgress* progress = tracker_.find(site.memory);
      if (!progress || !progress->replica || environment_.contact(site.memory) != contact) continue;
      if (progress->replica->confirm(round_)) asked.push_back(progress->replica.get());
      if (thrifty && is_quorum(members_, is_asked, Bug::kConfirmOnMajority)) return;
    }
  }
}

void Leader::append(ByteView change) {
  TENURE_CHECK(idle());
  if (change.size() > kMostPayloadBytes)
    return end(fmt::format("it planned a record of {} bytes, which no write holds", change.size()));
  propose(EntryKind::kChange, change, members_);
}

void Leader::append_heavy(ByteView change, std::function<void()> afterwards) {
  append(change);
  if (in_flight_) after_heavy_change_ = std::move(afterwards);
}

bool Leader::keep_house(Checkpoints checkpoints) {
  TENURE_CHECK(idle());
  const Settings& settings = environment_.settings();
  if (environment_.now() >= plan_after_) {
    plan_after_ = environment_.now() + settings.retry_after;
    log_.gone = tracker_.gone();
    log_.departing = departing();
    move_ = mover_.plan(environment_, tracker_, members_);
    track_members();
    if (Members next = admit(tracker_, members_, move_); next != members_ || has_waits_to_note()) {
      const Bytes payload = make_members(next, log_.id.forks);
      propose(EntryKind::kMembers, payload, std::move(next));
      return true;
    }
  }
  // While a change of members is the newest record, a takeover needs both sets, and while a fork
  // is, it needs every member. End that soon. And each segment of a recovered log names its forks.
  const bool starts_segment = log_.newest.position == log_.newest.checkpoint;
  if (log_.newest.before != log_.newest.after || (starts_segment && !log_.id.forks.empty())) {
    propose(EntryKind::kMembers, make_members(members_, log_.id.forks), members_);
    return true;
  }
  if (checkpoints == Checkpoints::kNone) return false;
  const uint64_t changes = log_.tail.size() - claimed_entry_size(log_.tail);
  const uint64_t work = machine_.work_in_bytes();
  const uint64_t earned = checkpoints == Checkpoints::kIfOverdue
                              ? std::max(changes / kOverdueChanges, work / kOverdueWork)
                              : std::max(changes, work);
  if (earned < changes_per_checkpoint(settings, log_)) return false;
  // A state is at its largest with much that has yet to settle, so it waits for the next mark.
  if (too_large_at_ == machine_.mark()) return false;
  const Bytes payload = next_checkpoint();
  if (payload.size() > kMostPayloadBytes) {
    too_large_at_ = machine_.mark();
    return false;
  }
  too_large_at_.reset();
  propose(EntryKind::kCheckpoint, payload, members_);
  return true;
}

// Most groups write often enough as it is.
bool Leader::has_waits_to_note() const {
  const Duration whole = environment_.settings().replace_after;
  return std::ranges::any_of(tracker_.waited(), [&](const Wait& wait) {
    return wait.length < whole &&
           wait.length - length_of(log_.waited, wait.memory) > whole / kNotesOfWait;
  });
}

void Leader::propose(EntryKind kind, ByteView payload, Members after) {
  // A record shows that the one before it was decided, so there is one at a time.
  TENURE_CHECK(!in_flight_);
  // Only a fork, which goes to every memory that answers, changes the number of members.
  TENURE_CHECK(!members_.empty() && (after.size() == members_.size() || !leading()));
  const Position position = log_.tail_end();
  log_.newest = {.position = position,
                 .checkpoint = kind == EntryKind::kCheckpoint ? position : log_.tail_start,
                 .mark = machine_.mark(),
                 .before = members_,
                 .after = std::move(after),
                 .forks = log_.id.forks,
                 .entry = make_entry(log_.id, position, kind, payload),
                 .follows = log_.newest.end() == position ? checksum_in(log_.newest.entry) : 0,
                 .mark_is_written_off = machine_.mark_is_written_off()};
  log_.ballots.note(ballot(), position);
  log_.waited = tracker_.waited();
  in_flight_ = true;
  environment_.note(Event::kRecordPosted, {});
}

Bytes Leader::next_checkpoint() const {
  const Bytes state = machine_.snapshot();
  const Index index = extend_index(log_.index, machine_.mark(), log_.tail_end());
  return make_checkpoint({index, state});
}

template <typename Holds>
bool Leader::is_quorum(const Members& members, Holds holds, Bug trusting) const {
  const auto holder = [&](ServerId memory) {
    const Replica* replica = tracker_.replica_of(memory);
    return replica && holds(*replica) ? std::optional(replica->incarnation()) : std::nullopt;
  };
  return tracker_.quorum(members, holder, needs_all(), trusting);
}

void Leader::count_votes() {
  // An acknowledged write proves that nobody had taken the permission there, so one round trip
  // decides, with no reading back.
  const auto is_accepted_by = [&](const Members& members) {
    bool forgive = planted(Bug::kReportEarly);
    const auto has_accepted = [&](const Replica& replica) {
      return replica.accepted() == log_.newest.position || std::exchange(forgive, false);
    };
    return is_quorum(members, has_accepted, Bug::kDecideOnMajority);
  };
  if (in_flight_ && !has_deferred_decision_ &&
      (is_accepted_by(log_.newest.before) || planted(Bug::kOneSetOfMembers)) &&
      is_accepted_by(log_.newest.after)) {
    awaits_heavy_change() ? defer_decision() : decide();
  }
  const auto has_confirmed = [&](const Replica& replica) { return replica.confirmed() >= round_; };
  if (confirmed_round_ < round_ && !round_awaits_record_ &&
      is_quorum(members_, has_confirmed, Bug::kConfirmOnMajority)) {
    confirmed_round_ = round_;
  }
}

void Leader::decide() {
  environment_.note(Event::kRecordDecided, {});
  finish_deciding(give_newest_to_machine());
}

// Until the work is done, all others see what they would if the memories had answered later.
void Leader::defer_decision() {
  environment_.note(Event::kRecordDecided, {});
  has_deferred_decision_ = true;
  const auto made_sense = std::make_shared<bool>(false);
  environment_.defer(
      lifetime_.watch(),
      [this, made_sense, afterwards = std::exchange(after_heavy_change_, nullptr)] {
        *made_sense = !ending_ && give_newest_to_machine();
        if (*made_sense) afterwards();
      },
      [this, made_sense] {
        if (!ending_) finish_deciding(*made_sense);
      });
}

void Leader::finish_deciding(bool made_sense) {
  TENURE_CHECK(in_flight_);
  in_flight_ = has_deferred_decision_ = round_awaits_record_ = false;
  const Record& record = log_.newest;
  TENURE_CHECK(record.position == log_.tail_end() && record.before == members_);
  log_.append(record.entry);
  TENURE_CHECK(record.end() == log_.tail_end());
  if (!made_sense || log_.index.empty()) return end_at_unreadable_log();

  Watermark reached = Watermark::at(record.forks, record.position, record.entry);
  if (!machine_.mark_is_written_off()) reached.mark = machine_.mark();
  environment_.raise_watermark(reached);
  note_progress_of_ballots();
  has_just_changed_members_ = record.before != record.after;
  if (has_just_changed_members_ || phase_ == Phase::kRewriting) {
    members_alone_from_ = has_just_changed_members_ ? record.end() : record.position;
  }
  if (members_ != record.after) {
    members_ = record.after;
    move_.reset();
    environment_.note(Event::kMembersChanged,
                      fmt::format("memories {}", fmt::join(health().memories, ", ")));
  }
  if (phase_ == Phase::kRewriting) {
    phase_ = Phase::kLeading;
    environment_.note(Event::kLeading, fmt::format("{}", ballot()));
    if (!taken_on_trust_.empty()) environment_.note(Event::kResumedOnTrust, taken_on_trust_);
  }
}

// Once it leads, every checkpoint is its own, and the machine has not changed since it was made.
bool Leader::give_newest_to_machine() {
  const Record& record = log_.newest;
  ByteView entry = record.entry;
  auto own = leading() ? parse_checkpoint_at(record.position, pop_entry(entry)) : std::nullopt;
  if (!own) return replay(record.position, record.entry, machine_, log_.index);
  log_.index = std::move(own->index);
  return machine_.go_on_from(own->state);
}

// A member that is away may come back with the last copy of an entry in its buffer. Only the ballot
// under which it holds that can show that it won.
void Leader::note_progress_of_ballots() {
  const Record& decided = log_.newest;
  if (phase_ == Phase::kRewriting) {
    for (const Finding* finding : tracker_.findings()) {
      if (finding->newest && finding->newest->record.entry == decided.entry) {
        log_.ballots.note(finding->newest->ballot, decided.end());
      }
    }
  }
  const auto has_taken_one = [&](const Member& member) {
    const Replica* replica = tracker_.replica_of(member.memory);
    return replica && replica->accepted();
  };
  if (std::ranges::all_of(members_, has_taken_one)) log_.ballots.pass_on_none_before(ballot());
}

void Leader::track_members() {
  std::vector<ServerId> memories = memories_of(log_.newest);
  if (move_) memories.push_back(move_->to);
  tracker_.keep_only(memories);
  for (const ServerId memory : memories) tracker_.add(memory);
}

bool Leader::has_majority_in_reach() const {
  const auto in_reach = [&](ServerId memory) -> std::optional<Incarnation> {
    if (!tracker_.find(memory) || environment_.contact(memory) == Contact::kSilent) return {};
    return environment_.last_info(memory).incarnation;
  };
  return tracker_.quorum(members_, in_reach, needs_all()) &&
         tracker_.quorum(log_.newest.after, in_reach, needs_all());
}

bool Leader::needs_old_members() const {
  const auto lags = [&](const Member& member) {
    const Replica* replica = tracker_.replica_of(member.memory);
    return environment_.contact(member.memory) != Contact::kSilent &&
           !environment_.last_info(member.memory).disk_failing &&
           (!replica || replica->accepted() < members_alone_from_);
  };
  return has_just_changed_members_ || std::ranges::any_of(members_, lags) || !is_filled();
}

bool Leader::is_filled() const {
  return majority(members_, [&](const Member& member) {
    const Replica* replica = tracker_.voter(member);
    return replica && replica->lacks_nothing_known();
  });
}

bool Leader::has_lost_history() const {
  return std::ranges::any_of(members_, [&](const Member& member) {
    const Replica* replica = tracker_.voter(member);
    return replica && replica->has_given_up_any();
  });
}

std::set<ServerId> Leader::unread_former() const {
  std::set<ServerId> memories;
  for (const ReplicaProgress& progress : tracker_) {
    if (progress.scrub) memories.merge(progress.scrub->unread_former());
  }
  return memories;
}

std::vector<ServerId> Leader::departing() const {
  const Settings& settings = environment_.settings();
  std::vector<ServerId> memories;
  for (const Site& site : settings.cell) {
    if (!site.leaving || tracker_.find(site.memory) || !is_absent(environment_, site.memory))
      continue;
    const Instant since = std::min(started_, environment_.ailing_since(site.memory));
    if (environment_.now() - since <= settings.replace_after) memories.push_back(site.memory);
  }
  return memories;
}

void Leader::end(std::string reason, Ballot outbid_by) {
  TENURE_CHECK(!ending_);
  ending_ = Ending{std::move(reason), ballot(), outbid_by};
  phase_ = Phase::kEnded;
}

void Leader::end_at_unreadable_log() {
  end(std::string(kMakesNoSense));
  ending_->log = Ending::Log::kUnreadable;
}

}  // namespace tenure::consensus
