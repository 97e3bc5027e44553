#pragma once

#include <algorithm>

#include "pod/settings.h"

namespace tenure::pod {

// The waits of failure detection. All follow from the heartbeat and the timeout, and the comments
// give them for 10 and 56 ms. docs/failover.md shows them on a timeline.
struct Pace {
  explicit Pace(const Tuning& tuning)
      : beat(tuning.heartbeat),
        timeout(tuning.timeout),
        patience(tuning.patience),
        suspicion(std::min(timeout, std::max(beat * 5 / 2, timeout / 3))),
        overdue(std::min(beat * 3 / 2, suspicion)),
        reply_wait((timeout - beat) / 8),
        retry(std::min(reply_wait, beat / 2) / 2),
        gathering(retry * 2),
        round(suspicion / 5),
        quick_round(round / 5),
        round_in_cell(round * 3),
        refresh(std::max<Duration>(timeout * 3, 100ms)),
        refresh_in_cell(refresh * 4),
        tolerance(suspicion / 4),
        between_deliveries(timeout / 10),
        between_infos(std::min(beat * 64, timeout * 16)),
        inquiry(std::max(timeout, tuning.patience / 4)),
        stall(std::max(timeout, tuning.patience / 10)),
        longest_margin(tuning.patience * 16) {}

  // Beats fall at the same moments in every process, so that those of the living are seen together.
  WallTime last_beat(WallTime time) const {
    return time - (time.time_since_epoch() % beat + beat) % beat;
  }
  // A beat that is over half a period late counts as the next one too. So processes that are short
  // of CPU beat less often, and do not hurry to catch up.
  WallTime beat_after(WallTime time) const { return last_beat(time + beat / 2) + beat; }
  // The nearest such moment. A seal that begins there does not wait behind everyone's beats.
  WallTime between_beats(WallTime time) const { return last_beat(time) + beat / 2; }

  // How long after its tick a seal may begin, and still be known everywhere before the next.
  static Duration seal_slack(Duration epoch) { return epoch * 3 / 4; }
  // 50 ms. An answer is late, and the way to the leader is checked. There is time left to go round.
  Duration late_answer(Duration epoch) const { return std::clamp(epoch / 4, suspicion, timeout); }
  // 56 ms. Between two checks of a connection. A loop that is merely busy must not fail three, or
  // everyone who waits for it would dial its cell-mates too.
  Duration between_checks() const { return std::max(timeout, patience / 20); }
  // 1.2 s. In a calm pod, no process has an older row of any cell.
  Duration oldest_row() const { return refresh * 3 + refresh_in_cell; }
  // 1.2 s. While all answers are late, a process of a dark cell that is silent so long is dead.
  Duration late_silence() const { return std::max(hung, oldest_row()); }
  // 168 ms. A proxy has had time to attach to a cell's memories, and to find its members' beats.
  Duration boarding() const { return between_checks() * 3; }
  // 3.6 s. For so long after its last use, a way round a failed connection is kept.
  Duration detour() const { return between_checks() * 64; }
  // 112 ms. A request goes again by the same way. The wait then doubles, up to 500 ms.
  Duration first_repeat() const { return std::max(timeout * 2, patience / 10); }
  Duration longest_repeat() const { return patience / 2; }
  // 3 s. The same for a daemon's change in a large pod, while the answers to those are slow.
  Duration longest_own_repeat() const { return patience * 3; }
  // 250 ms. A status is complete, and whoever has not answered counts as down.
  Duration roll_call() const { return std::max(timeout * 4, inquiry); }
  // 5 s. For so long a change is judged anew while a server that seems to be up does not answer.
  Duration longest_roll_call() const { return patience * 5; }
  // 4 s. A status, a recovery, a read of a log or a subscription ends, whatever has been heard.
  Duration long_patience() const { return patience * 4; }
  // 125 ms. An open call is looked at this often at least, since a clock may have been set.
  Duration between_reviews() const { return patience / 8; }

  const Duration beat;
  // 56 ms. A process that is silent for this long is dead, and its shards move.
  const Duration timeout;
  // 1 s. A call that has had no answer is UNAVAILABLE.
  const Duration patience;
  // 25 ms. It is suspected: it gains no shard, and another leads in its place.
  const Duration suspicion;
  // 15 ms. What comes at every beat has been missed.
  const Duration overdue;
  // 6 ms. A probe has been ignored, unless replies have been slow of late.
  const Duration reply_wait;
  // 2.5 ms. Between two looks at something that is expected at any moment.
  const Duration retry;
  // 5 ms. After a death, the longest that a failover waits for news of all the others.
  const Duration gathering;
  // 5 ms. Between two rounds of news to other cells.
  const Duration round;
  // 1 ms. The same just after a death, when failovers are waiting for them.
  const Duration quick_round;
  // 1 ms. The same after an exit, when no timeout hides the three rounds that a failover needs.
  const Duration round_after_exit = std::min<Duration>(quick_round, 1ms);
  // 2 ms. A prompt server has heard of a new leader, and has sent it its proposals again.
  const Duration rerouting = quick_round * 2;
  // 15 ms. Between two rounds from a leader to its followers.
  const Duration round_in_cell;
  // 168 ms. Between two exchanges of the liveness vector with another cell, when nothing changes.
  const Duration refresh;
  // 672 ms. The same between a leader and a follower.
  const Duration refresh_in_cell;
  // 6 ms. A process that is always later than this itself stretches all of these waits.
  const Duration tolerance;
  // 6 ms. Between two deliveries of a fan-out cache to one subscriber, unless the second ends an
  // epoch. Likewise between two requests of one watch for large tables.
  const Duration between_deliveries;
  // 0 ms. By how much the beat is longer than usual, as it is where many servers share a core.
  // Waking a process is dear there, so news for many waits about so long for more.
  const Duration crowding = std::max<Duration>(beat - Tuning().heartbeat, 0ns);
  // 5 and 15 ms. `round` and `round_in_cell` while nobody has lately died or been suspected, as
  // when hundreds of servers return.
  const Duration calm_round = round + crowding / 2;
  const Duration calm_round_in_cell = round_in_cell + crowding * 3;
  // 6 ms. Between two deliveries of a cell's cache.
  const Duration between_deliveries_in_cell = std::max(between_deliveries, crowding);
  // 640 ms. Between two questions to a host about itself and its accessors.
  const Duration between_infos;
  // 250 ms. The longest that an Inquiry waits for a process. It is longer than the timeout, since
  // the only process that can expose old copies may stall while the others start.
  const Duration inquiry;
  // 20 ms. A process whose threads have both stood still for longer than this has been paused.
  const Duration pause = beat * 2;
  // 2, or 4 with a timeout of 150 ms. From one pulse to the next on a memory that is not watched.
  const int64_t beats_between_pulses = std::max<int64_t>((suspicion - beat / 2) / beat, 1);
  // 3. A judge that had to leave probes out sends so many before a verdict. They are those of one
  // that probes in every beat from the first missed pulse until the timeout.
  const int64_t probes_before_verdict = std::max<int64_t>(timeout / beat - 2, 1);
  // 2. The same for a memory, which is asked in every other beat, before its cell counts as dark.
  const int64_t attaches_before_verdict = std::max<int64_t>(probes_before_verdict / 2, 2);
  // 19 ms. Between two pulses of a process on the board of another cell.
  const Duration outsiders_pulse = timeout / 3;
  // 56 ms. A loop whose step is so late is stuck: another leads in its place, but no shard moves.
  const Duration stuck = std::max<Duration>(timeout, 50ms);
  // 1 s. Such a process stops pulsing and answering probes, so its shards move a timeout later.
  const Duration hung = std::max<Duration>(timeout * 4, 1s);
  // 112 ms. If all memories that answer a judge are slow, silent ones may only be slower for so
  // long.
  const Duration slow_answers = timeout * 2;
  // 500 ms. The same if they are all later than the timeout. A blind rescuer stays twice as long.
  const Duration late_answers = std::max(slow_answers, patience / 2);
  // 112 ms. A suspicion is news for followers too, since only one of them may reach the suspect.
  const Duration lasting_suspicion = timeout * 2;
  // 224 ms. By then a suspect that lives behind a cut has heard of that, and its answer is back.
  const Duration sign_round_cut = lasting_suspicion * 2;
  // 448 ms. In this time a judge forgets most of its false alarms, and of its own lateness.
  const Duration forgiving = timeout * 8;
  // 42 ms. A process that leads nothing and waits for nothing sleeps so long between two beats. A
  // whole timeout would pass for a stall.
  const Duration rest = std::max(timeout * 3 / 4, beat);

  // 300 ms. The longest that a read gives way to seals and failovers. One of history may do so
  // twice.
  const Duration reads_give_way =
      patience * 3 / 10;  // 28 ms. After a pause of its own, a judge gives the others so long
                          // before it suspects them.
  const Duration time_to_wake = timeout / 2;
  // 112 ms. A cell of new processes has read its board, and their suspicions have spread.
  const Duration first_suspicions = timeout * 2;
  // 31 ms. A request for watermarks or its answer may be lost, so it is repeated this often.
  const Duration between_inquiries = inquiry / 8;

  // The waits for memories.
  //
  // 168 ms. An operation is given up. If replies have been slow, that takes up to 10 s.
  const Duration operation = timeout * 3;
  const Duration longest_operation = 10s;
  // 40 ms. The way to a memory of another cell is kept for so long after it was last wanted.
  const Duration relay_wanted = beat * 4;
  // 112 ms. Such a memory counts as silent.
  const Duration relay_silence = timeout * 2;
  // 168 ms. One that is up has given its first answer, though its cell had to be rescued first.
  const Duration time_to_reach = timeout * 3;

  // The waits of requests and subscriptions.
  //
  // 333 ms. A proposal that must wait longer for its tick is told so, before its asker repeats it.
  const Duration far_tick = patience / 3;
  // 250 ms. A group counts as being without a leader only while it is asked for this often.
  const Duration still_asking = patience / 4;
  // 28 ms. For so long after a tick, a fan-out cache waits for the seals of all wanted groups.
  Duration linger(Duration epoch) const { return std::min(epoch / 4, timeout / 2); }
  // 112 ms after a tick, a fan-out cache delivers what it has. A seal may rightly wait for a dead
  // leader to be missed, and for a takeover.
  Duration delivery_within(Duration until_tick) const {
    return std::clamp(until_tick, 0ns, patience * 2) + timeout * 2;
  }
  // 224 ms. Between two tries of a fan-out cache that has stopped answering.
  const Duration between_tries_of_cache = timeout * 4;
  // 14 ms. Between two messages of a fan-out cache to one process that only pass on what can wait.
  // A request and its answer pass four caches, and are still in time for `first_repeat`.
  const Duration between_passes = timeout / 4;
  // 30 s. For so long after it has outlived a verdict, a process is the last choice in its cell for
  // the cache of a slice.
  const Duration after_return = patience * 30;

  // 1 s. For so long after a death, views take the server out of the sets. A server may be put back
  // while only its process is dead, and must then stay in.
  const Duration newly_dead = std::max(patience, timeout * 4);
  // 448 ms. For so long after a death, a daemon's own word to drop the server waits for that view,
  // if the daemon has a set in the group that a view would shrink.
  const Duration wait_for_excusal = timeout * 8;
  // A new leader that has one group's log waits so long for the others, to replay them together.
  const Duration gathering_logs = std::min<Duration>(timeout / 4, 15ms);
  // 2.5 ms. Likewise one group's view that excuses servers waits for the others to be decided.
  const Duration gathering_views = retry;
  // 56 ms. Between two calls to one group that only add copies to a daemon's sets.
  const Duration between_growths = std::min<Duration>(timeout, 100ms);
  // 1 s. A planned move waits no longer for its primary to release the shard.
  const Duration release = patience;
  // 15 ms. A release has not come, and is asked for again by the ways round a cut.
  const Duration late_release = std::min(overdue, release / 32);
  // 448 ms. A resignation that has found no taker is repeated. A shard also stays for so long
  // before it goes back to a server that has resigned it.
  const Duration between_resignations = std::min(patience, timeout * 8);
  // 125 ms. A process gathers what its daemon confirms for so long, before it tells a leader.
  const Duration before_confirming = patience / 8;
  // 20 ms. Between two such reports of one process, to any groups.
  const Duration between_confirmations = patience / 50;
  // 4 s. A primary has had time to find that a member has restarted, and to drop it.
  const Duration before_renewal = patience * 4;
  // 1 ms. Between a group's records of hand-overs, for each failover that it has unsettled.
  const Duration between_hand_overs = beat / 10;

  // The waits of leading. See leading/rank.h.
  //
  // 100 ms. A leader that has decided nothing for this long, though it tried, is stalled.
  const Duration stall;
  // 16 s. The most that needless takeovers add to the wait for a live leader.
  const Duration longest_margin;
  // 224 ms. The most that they and slow disks add if it is gone, since that delays a real failover.
  const Duration longest_vacancy = timeout * 4;
  // 896 ms. A group that has not been overdue for this long forgets them.
  const Duration calm = timeout * 16;
  // 56 ms. From one rank to the next, on the board.
  const Duration rank_step = timeout;
  // 448 ms. The same, against a leader that works. A newcomer leaves a rescuer alone for as long.
  const Duration handover = timeout * 8;
  // 168 ms. The same, off the board. It is enough to attach, to give verdicts and to hold a
  // pre-vote.
  const Duration visit = timeout * 3;
  // 2.2 s. A visit lasts no longer, even if a pre-vote still reads a log from slow memories.
  const Duration longest_visit = timeout * 40;
  // 504 ms, or 1.2 s for a follower. Another cell is overdue if no news of progress comes so long.
  Duration hearsay(bool leads) const { return refresh * 3 + (leads ? 0ns : refresh_in_cell); }
};

}  // namespace tenure::pod
