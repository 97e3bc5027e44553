// How a Leader serves history when full disks let it decide nothing.
//
// It needs no permission for that: a sound entry in any log is decided, and so is all before the
// newest record that the pre-vote found. That record itself counts only if the memories or a
// watermark show that it won. A backup, which must lack nothing, asks them afresh.

#include <deque>

#include "base/check.h"
#include "base/planted.h"
#include "consensus/leader.h"
#include "consensus/tail.h"

namespace tenure::consensus {

bool Leader::is_read_only() const {
  return phase_ == Phase::kReading || (phase_ == Phase::kLeading && lacks_room());
}

bool Leader::lacks_room() const {
  const auto is_full = [&](ServerId memory) { return environment_.last_info(memory).disk_failing; };
  const auto with_room = [&](ServerId memory) -> std::optional<Incarnation> {
    if (is_full(memory) || environment_.contact(memory) == Contact::kSilent) return {};
    return environment_.last_info(memory).incarnation;
  };
  return std::ranges::any_of(members_, is_full, &Member::memory) &&
         !tracker_.quorum(members_, with_room);
}

// A reader tries again now and then in any case: a vouch, say, may have made a quorum.
bool Leader::should_try_again() const {
  if (phase_ == Phase::kRewriting) return !plan_.recovery && lacks_room();
  return reading_with_ && (reading_with_ != reachability() ||
                           environment_.now() - started_ > environment_.settings().replace_after);
}

bool Leader::may_read() const {
  const auto is_full = [&](const ReplicaProgress& progress) {
    return environment_.last_info(progress.memory).disk_failing;
  };
  // If one has died since the pre-vote, the group may lack more than room, and the next will say
  // so.
  const auto is_gone = [&](const Member& heard) {
    return environment_.contact(heard.memory) == Contact::kSilent ||
           environment_.last_info(heard.memory).incarnation != heard.incarnation;
  };
  if (std::ranges::any_of(plan_.heard, is_gone)) return false;
  return plan_.newest && plan_.excluded.empty() && !has_missed_a_memory() &&
         std::any_of(tracker_.begin(), tracker_.end(), is_full);
}

void Leader::begin_reading() {
  TENURE_CHECK(phase_ == Phase::kTaking && plan_.newest);
  const Settings& settings = environment_.settings();
  tracker_.keep_only({});
  log_.newest = *plan_.newest;
  log_.id = {settings.pod, settings.group, log_.newest.forks};
  log_.tail_start = log_.newest.checkpoint;
  phase_ = Phase::kLoading;
  reading_with_ = reachability();
  if (log_.newest.starts_branch()) return read_fork();
  fetch(environment_, log_.id, request_for_tail(settings, log_.newest, {}), lifetime_.watch(),
        [this](Fetched fetched) { load_for_reading(std::move(fetched.entries)); });
}

void Leader::load_for_reading(Bytes tail) {
  if (ending_) return;
  const Record& newest = log_.newest;
  if (newest.checkpoint + tail.size() != newest.position) {
    return end("the log since the last checkpoint could not be read");
  }
  log_.tail = std::move(tail);
  // A checkpoint holds only decided state, whether it wins or not.
  if (newest.checkpoint == newest.position || planted(Bug::kReadNewestRecord)) {
    log_.tail.append(newest.entry);
  }
  replay_then(log_.tail_start, log_.tail,
              [this] { log_.index.empty() ? end_at_unreadable_log() : read_newest(); });
}

void Leader::read_newest() {
  const Record& newest = log_.newest;
  // Every member is formatted with the first record.
  ends_in_doubt_ = newest.position != Position(0);
  if (log_.tail_end() > newest.position) return serve_reads();
  find_rest([this](const std::optional<Bytes>& rest) {
    if (ending_) return;
    if (rest && !rest->empty()) {
      const Position from = log_.tail_end();
      log_.append(*rest);
      if (!replay(from, *rest, machine_, log_.index)) return end_at_unreadable_log();
      ends_in_doubt_ = false;
    }
    serve_reads();
  });
}

// A fork's checkpoint writes epochs off, so unlike any other it counts only if it has won.
void Leader::read_fork() {
  find_rest([this](const std::optional<Bytes>& fork) {
    if (ending_) return;
    if (!fork || fork->empty()) return read_before_fork();
    log_.tail = *fork;
    replay_then(log_.tail_start, log_.tail, [this] { serve_reads(); });
  });
}

// That may end at a hole.
void Leader::read_before_fork() {
  ByteView entry = log_.newest.entry;
  const std::optional<Checkpoint> fork =
      parse_checkpoint_at(log_.newest.position, pop_entry(entry));
  if (!fork) return end_at_unreadable_log();
  if (fork->index.size() < 2) return end("its recovery has kept nothing to read");
  log_.id.forks.pop_back();
  log_.tail_start = fork->index.end()[-2].position;
  const FetchRequest request{{log_.tail_start, log_.newest.position},
                             log_.sources(environment_.settings(), log_.tail_start)};
  fetch(environment_, log_.id, request, lifetime_.watch(), [this](Fetched fetched) {
    if (ending_) return;
    if (fetched.entries.empty()) return end("the log before its recovery could not be read");
    log_.tail = std::move(fetched.entries);
    replay_then(log_.tail_start, log_.tail, [this] { serve_reads(); });
  });
}

void Leader::serve_reads() {
  phase_ = Phase::kReading;
  environment_.note(Event::kRefusing, kReadOnly);
}

Position Leader::decided_end() const {
  return ends_in_doubt_ ? log_.newest.position : log_.tail_end();
}

void Leader::find_rest(std::function<void(std::optional<Bytes>)> done) {
  struct Round {
    size_t awaited = 1;
    std::deque<Finding> kept;
    std::vector<const Finding*> findings;
  };
  const auto round = std::make_shared<Round>();
  const auto take = [this, round, done = std::move(done)](std::optional<Finding> finding) {
    if (finding) round->findings.push_back(&round->kept.emplace_back(*std::move(finding)));
    if (--round->awaited > 0) return;
    if (auto rest = rest_shown_by(round->findings)) return done(std::move(rest));
    // Whoever has reported a record knows that it won, though some of its majority may be down.
    environment_.ask_peers(lifetime_.watch(),
                           [this, round, done] { done(rest_shown_by(round->findings)); });
  };
  for (const Site& site : environment_.settings().cell) {
    if (environment_.contact(site.memory) >= Contact::kStuck) continue;
    ++round->awaited;
    const auto read = [this, memory = site.memory](auto from, uint32_t length, OnAnswer answered) {
      environment_.post(memory, memory::Read{from, length}, lifetime_.watch(), std::move(answered));
    };
    inspect(environment_.settings(), site.memory, read, take, Records::kAcknowledged);
  }
  take(std::nullopt);
}

std::optional<Bytes> Leader::rest_shown_by(Findings findings) const {
  const Verdict verdict = judge(environment_.settings(), findings, plan_.trust);
  if (!verdict.may_lead() || verdict.newest->record.forks != log_.id.forks) return std::nullopt;
  const Record& newest = verdict.newest->record;
  const Position end = decided_end();
  if (newest.position < end) return Bytes();
  const auto never_acknowledged = [&](const Member& member) {
    return std::ranges::any_of(findings, [&](const Finding* finding) {
      return finding->memory == member.memory && finding->info.incarnation == member.incarnation &&
             !finding->torn &&
             (!finding->newest || finding->newest->record.position < newest.position);
    });
  };
  // A memory that the takeover did not hear may hold one record more. If that was never decided,
  // the log ends with the one before it.
  if (newest.position > end) {
    if (newest.starts_branch() || !majority(newest.before, never_acknowledged)) return std::nullopt;
    for (const Finding* finding : findings) {
      if (!finding->newest) continue;
      const Record& last = finding->newest->record;
      if (last.forks == newest.forks && !last.starts_branch() && last.position == end &&
          last.end() == newest.position && is_shown_decided(last, findings)) {
        return last.entry;
      }
    }
    return std::nullopt;
  }
  if (environment_.watermark().names(newest)) return newest.entry;
  if (newest.starts_branch() && !is_held_by_all(*verdict.newest, findings)) return std::nullopt;
  if (is_shown_decided(newest, findings)) return newest.entry;

  ByteView entry = newest.entry;
  const bool tells_nothing = pop_entry(entry).kind != EntryKind::kChange;
  if (tells_nothing || majority(newest.before, never_acknowledged)) return Bytes();
  return std::nullopt;
}

Leader::Reachability Leader::reachability() const {
  std::vector<ServerId> full;
  for (const Site& site : environment_.settings().cell) {
    if (environment_.last_info(site.memory).disk_failing) full.push_back(site.memory);
  }
  return {reach_of(environment_), std::move(full)};
}

}  // namespace tenure::consensus
