#include "pod/core/eligibility.h"

namespace tenure::pod {

const Eligibility::View& Eligibility::view() {
  const bool fills = !daemons_.is_in_outage();
  view_.changes += !std::exchange(view_.fills_vacancies, fills) && fills;
  if (std::exchange(membership_seen_, membership_.version()) == membership_.version()) return view_;
  view_.lives.resize(layout_.servers(), Life::kDoubtful);
  view_.lives_to_gain.resize(layout_.servers());
  view_.began_stream_at.resize(layout_.servers());
  runs_.resize(layout_.servers());
  if (tuning_.fails_over_early) view_.incarnations.resize(layout_.servers());
  for (ServerId id; id.value < layout_.servers(); ++id) review(id);
  return view_;
}

std::vector<Life> Eligibility::wary_lives() {
  std::vector<Life> lives = view().lives;
  for (ServerId id; id.value < lives.size(); ++id) {
    Life& life = lives[id.value];
    if (is_sure(life) && membership_.may_be_long_gone(id)) life = Life::kDoubtful;
  }
  return lives;
}

void Eligibility::beat(Instant now) {
  if (tuning_.failback_after == 0ns) return;
  const std::vector<Life>& lives = view().lives;
  if (!std::exchange(has_new_runs_, false)) return;
  for (size_t server = 0; server < lives.size(); ++server) {
    if (lives[server] == Life::kAlive && layout_.is_serving(ServerId(server)))
      runs_[server].since = std::min(runs_[server].since, now);
  }
}

// A machine that is newer than this process's map may be blank. The sets still have the server for
// the old machine's copies, until a leader with that map takes it out.
Life Eligibility::life_of(ServerId server) const {
  const uint64_t machine = membership_.report_of(server).sign.machine;
  if (!layout_.map().knows_machine(server, machine)) return Life::kDead;
  return std::max(membership_.lives()[server.value], daemons_.life_of(server));
}

void Eligibility::review(ServerId server) {
  const Life life = life_of(server);
  const Life before = std::exchange(view_.lives[server.value], life);
  const uint32_t incarnation = daemons_.incarnation_of(server);
  const bool is_unknown = !is_sure(life) && membership_.incarnation_of(server) == 0;
  const bool is_stuck = membership_.report_of(server).sign.fitness == Fitness::kStuck;
  view_.lives_to_gain[server.value] = is_unknown || is_stuck ? Life::kDead : life;
  Run& run = runs_[server.value];
  if (incarnation != 0 && incarnation != run.incarnation) run = {kNever, incarnation};
  if (life == Life::kDead || !layout_.is_serving(server)) run.since = kNever;
  const bool has_lived = run.has_lived;
  run.has_lived |= life != Life::kDead;
  has_new_runs_ |= life == Life::kAlive && run.since == kNever;

  if (!tuning_.fails_over_early) return;
  const bool is_new = std::exchange(view_.incarnations[server.value], incarnation) != incarnation;
  if (before == Life::kDead) {
    view_.returns += life != Life::kDead;
    const bool has_stream =
        membership_.report_of(server).sign.daemon.stream == DaemonSign::Stream::kOpen;
    if (life != Life::kDead && !has_lived && has_stream)
      view_.began_stream_at[server.value] = view_.returns;
  } else {
    view_.changes += is_new || (life != before && life != Life::kDoubtful);
  }
}

}  // namespace tenure::pod
