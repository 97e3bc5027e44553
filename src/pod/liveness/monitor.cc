#include "pod/liveness/monitor.h"

#include "base/planted.h"

namespace tenure::pod {

Monitor::Monitor(const Context& context, const Membership& membership, Memories& memories,
                 Prober& prober, CellId cell, Board& board)
    : context_(context),
      membership_(membership),
      memories_(memories),
      prober_(prober),
      cell_(cell),
      board_(board),
      detector_(context.pace, context.now(), cell == context.home ? kLongAgo : context.now()) {}

FailureDetector::Sight Monitor::look(Reach best) {
  using Sight = FailureDetector::Sight;
  const bool is_clear = board_.fitness() != Fitness::kUnfit;
  const bool is_late = !is_clear && !is_crowded_out_ && board_.is_in_reach();
  if (!is_late) prompt_or_unreached_at_ = context_.now();
  const bool is_unwell =
      !best.is_late &&
      best.fitness >= (planted(Bug::kSlowJudgeIsBlind) ? Fitness::kSlow : Fitness::kUnfit);
  if (is_clear || is_crowded_out_ || is_late || is_unwell || !has_asked_silent_memories()) {
    unreached_since_ = kNever;
    if (context_.now() >= prompt_or_unreached_at_ + context_.pace.hung) return Sight::kLate;
    return is_clear ? Sight::kClear : Sight::kBlind;
  }
  unreached_since_ = std::min(unreached_since_, context_.now());
  const Duration wait = best.is_late ? context_.pace.late_answers : context_.pace.slow_answers;
  const bool may_be_slow =
      best.fitness != Fitness::kPrompt && context_.now() < unreached_since_ + wait;
  return may_be_slow ? Sight::kBlind : Sight::kDark;
}

bool Monitor::has_asked_silent_memories() const {
  return std::ranges::all_of(context_.layout.servers_in(cell_), [&](ServerId memory) {
    return memories_.is_in_reach(memory) || memories_.has_had_its_attaches(memory);
  });
}

// A few memories may be all that is left of a cell, so a process that reaches only those must
// judge. If more answer again, it may have been cut off instead. It then takes no group, where it
// would act on its verdicts, until the victims have had time to pulse. A memory that comes and goes
// costs that time only once for each death.
void Monitor::follow_minority() {
  const Instant now = context_.now();
  if (is_rejoining() && !is_attaching() && membership_.death_heard_at() > rejoined_at_) {
    rejoined_at_ = now;
    detector_.note_wider_sight(now);
  }
  const size_t answering = board_.answering();
  const bool is_minority = answering * 2 <= context_.layout.servers_in(cell_).size() &&
                           board_.fitness() != Fitness::kUnfit;
  minority_ = is_minority ? std::optional(answering) : std::nullopt;
}

std::vector<Monitor::Finding> Monitor::review(Reach best) {
  using Sight = FailureDetector::Sight;
  is_crowded_out_ = board_.is_crowded_out();
  const Sight sight = look(best);
  is_dark_among_late_ = sight == Sight::kDark && best.is_late;
  detector_.see(sight, board_.read_at(), context_.now());
  if (!planted(Bug::kVerdictOutlastsCut)) follow_minority();

  read_due_ = as_of() ? kNever : detector_.next_read(kLongAgo);
  for (const auto& [process, presence] : board_.presences()) {
    if (!is_present(presence) || board_.is_watched(process) || board_.is_left_to_judge(process))
      continue;
    const Instant as_if_heard = board_.absent_at(presence) - context_.pace.suspicion;
    read_due_ = std::min(read_due_, detector_.next_read(as_if_heard));
  }
  std::vector<Finding> findings;
  for (const ServerId member : context_.layout.servers_in(cell_)) {
    if (member == context_.self || membership_.is_dead(member)) continue;
    const Health health = judge(member);
    if (health > membership_.health_of(member)) findings.push_back({member, health});
    if (health == Health::kAlive) continue;
    Instant& first = first_suspicions_.try_emplace(member, kLongAgo).first->second;
    if (first <= heard_here(member)) first = context_.now();
  }
  // With no board to read, only time passes.
  review_at_ = sight >= Sight::kLate ? kNever : read_due_;
  return findings;
}

Health Monitor::judge(ServerId process) {
  if (has_exited(process, membership_.incarnation_of(process))) return Health::kExited;
  if (board_.is_watched(process) || board_.is_left_to_judge(process)) return Health::kAlive;
  const Instant on_board = board_.heard(process);
  // The first signs that come when a cut heals are second-hand, and may be older than the timeout.
  const Instant heard =
      std::max({on_board, membership_.heard(process), membership_.returned_at(process)});
  const Instant seen_until = std::max(board_.read_at(), context_.now() - context_.pace.overdue);
  if (seen_until - on_board >= context_.pace.overdue) {
    detector_.can_judge() ? prober_.probe_for_verdict(process, heard) : prober_.probe(process);
    if (prober_.ignores(process)) memories_.refresh_info(process, context_.pace.timeout);
  }

  read_due_ = std::min(read_due_, detector_.next_read(heard));
  // No refutation would come in time, so the silence must outlast the slowest hearsay.
  if (is_dark_among_late_ && context_.now() < heard + context_.pace.late_silence())
    return Health::kAlive;
  const bool ignores_probes =
      planted(Bug::kSilenceInTime) ? prober_.ignores(process) : prober_.has_had_its_probes(process);
  const Health health = detector_.judge({.heard = heard, .ignores_probes = ignores_probes});
  // A rescuer has no warm-up, and the process may pulse only on a memory that it has yet to read.
  // The cell was overdue when the rescuer set out, so this wait makes no true verdict late.
  const bool is_hasty = context_.now() < began_ + context_.pace.timeout - context_.pace.overdue &&
                        !board_.has_read_all();
  return health == Health::kSilent &&
                 (is_hasty || board_.may_have_missed_pulses(heard) || lives_behind_cut(process))
             ? Health::kSuspect
             : health;
}

// Its silence here proves nothing, since others have heard it well after that began. The suspicion
// draws its next sign, which for a follower may be as slow as any row.
bool Monitor::lives_behind_cut(ServerId process) const {
  const auto found = first_suspicions_.find(process);
  const Instant heard = membership_.heard(process);
  const bool writes_row = cell_ != context_.home || membership_.own().leads;
  const Duration wait = writes_row ? context_.pace.sign_round_cut : context_.pace.oldest_row();
  return found != first_suspicions_.end() && found->second > heard_here(process) &&
         heard > std::max(found->second + context_.pace.suspicion, context_.now() - wait);
}

Instant Monitor::heard_here(ServerId process) const {
  return std::max(board_.heard(process), prober_.answered_at(process));
}

bool Monitor::has_exited(ServerId process, uint32_t incarnation) const {
  const Report& known = membership_.report_of(process);
  return incarnation != 0 &&
         (memories_.last_info(process).exited_process == incarnation ||
          (known.health == Health::kExited && known.sign.incarnation == incarnation));
}

bool Monitor::is_present(const Board::Presence& presence) const {
  const ServerId process = presence.beat.process;
  if (board_.is_left_to_judge(process)) return membership_.health_of(process) == Health::kAlive;
  const Instant absent_at = board_.absent_at(presence);
  // Memories that answer late still show who is there, and contenders must see each other's claims.
  const auto was_in_last_read = [&] {
    return board_.read_at() < absent_at && !prober_.ignores(process) && board_.is_in_reach();
  };
  return (board_.is_watched(process) || as_of() < absent_at || was_in_last_read()) &&
         !presence.is_stuck && !has_exited(process, presence.beat.sign.incarnation);
}

bool Monitor::is_left_alone() const {
  const auto is_as_expected = [&](ServerId member) {
    if (member == context_.self) return board_.is_watched(member);
    return !board_.is_watched(member) &&
           context_.now() - board_.heard(member) >= context_.pace.overdue;
  };
  return as_of() && std::ranges::all_of(context_.layout.servers_in(cell_), is_as_expected) &&
         board_.fitness() == Fitness::kPrompt;
}

Instant Monitor::advance() { return std::min(board_.advance(read_due_), review_at_); }

}  // namespace tenure::pod
