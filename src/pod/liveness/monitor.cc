#include "pod/liveness/monitor.h"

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

void Monitor::look_for_exits() {
  if (context_.now() >= exits_likely_until_) next_look_at_ = kLongAgo;
  exits_likely_until_ = context_.now() + context_.pace.overdue;
}

std::vector<Monitor::Finding> Monitor::review(bool is_well) {
  using Sight = FailureDetector::Sight;
  Sight sight = Sight::kClear;
  may_miss_members_ = board_.may_miss_members();
  if (may_miss_members_) {
    sight = Sight::kBlind;
  } else if (board_.fitness() == Fitness::kUnfit) {
    sight = is_well && !board_.is_in_reach() ? Sight::kDark : Sight::kBlind;
  }
  detector_.see(sight, board_.read_at(), context_.now());

  read_due_ = as_of() ? kNever : detector_.next_read(kLongAgo);
  std::vector<Finding> findings;
  for (const ServerId member : context_.layout.servers_in(cell_)) {
    if (member == context_.self || membership_.is_dead(member)) continue;
    const Health health = judge(member);
    if (health > membership_.health_of(member)) findings.push_back({member, health});
  }
  const std::vector<Member> before = std::exchange(members_, {});
  for (const ServerId server : context_.layout.servers_in(cell_)) {
    const auto known = std::ranges::find(before, server, &Member::server);
    members_.push_back(assess(known == before.end() ? Member{server} : *known));
  }
  const auto gist = [](const Member& member) {
    return std::tuple(member.server, member.run, member.health, member.is_stuck, member.daemon);
  };
  version_ += !std::ranges::equal(members_, before, {}, gist, gist);
  // With no board to read, only time passes.
  review_at_ = sight == Sight::kClear ? kNever : read_due_;
  return findings;
}

Monitor::Member Monitor::assess(const Member& before) {
  const ServerId server = before.server;
  if (server == context_.self) {
    return {server, context_.incarnation,     Health::kAlive,
            false,  membership_.own().daemon, context_.now()};
  }
  Member member{.server = server,
                .heard = std::max(board_.heard(server), prober_.answered_at(server))};
  if (const auto found = board_.presences().find(server); found != board_.presences().end()) {
    member.run = found->second.beat.sign.incarnation;
    member.daemon = found->second.beat.sign.daemon;
  }
  member.health = detector_.judge({.heard = member.heard,
                                   .ignores_probes = prober_.ignores(server),
                                   .has_exited = has_exited(server, member.run)});
  // Only a sign of life undoes a verdict, though the judge has lost sight of the board since.
  if (is_death(before.health) && member.heard == before.heard) member.health = before.health;
  return member;
}

WallTime Monitor::alive_as_of() const {
  Instant heard = context_.now();
  for (const Member& member : members_) {
    if (member.health == Health::kAlive && member.run != 0) heard = std::min(heard, member.heard);
  }
  return context_.clock.time() - (context_.now() - heard);
}

Health Monitor::judge(ServerId process) {
  const Instant on_board = board_.heard(process);
  const Instant seen_until = std::max(board_.read_at(), context_.now() - context_.pace.overdue);
  if (seen_until - on_board >= context_.pace.overdue) {
    prober_.probe(process);
    if (prober_.ignores(process)) memories_.refresh_info(process, context_.pace.beat);
  }

  const Instant heard = std::max(on_board, membership_.heard(process));
  const Health health =
      detector_.judge({.heard = heard,
                       .ignores_probes = prober_.ignores(process),
                       .has_exited = has_exited(process, membership_.incarnation_of(process))});
  read_due_ = std::min({read_due_, detector_.next_read(heard), detector_.next_read(on_board)});
  return health;
}

bool Monitor::has_exited(ServerId process, uint32_t incarnation) const {
  const Report& known = membership_.report_of(process);
  return incarnation != 0 &&
         (memories_.last_info(process).exited_process == incarnation ||
          (known.health == Health::kExited && known.sign.incarnation == incarnation));
}

bool Monitor::is_present(const Board::Presence& presence) const {
  return as_of() < presence.heard + context_.pace.suspicion &&
         !has_exited(presence.beat.process, presence.beat.sign.incarnation);
}

// Processes that exit together do not do so at the same moment.
Instant Monitor::advance() {
  const Instant now = context_.now();
  const bool exits_likely = now < exits_likely_until_;
  if (exits_likely && now >= next_look_at_) {
    for (const ServerId member : context_.layout.servers_in(cell_)) {
      if (member == context_.self || membership_.is_dead(member)) continue;
      memories_.refresh_info(member, 0ns);
    }
    next_look_at_ = now + context_.pace.retry;
  }
  return std::min(
      {board_.read_at_or_after(read_due_), review_at_, exits_likely ? next_look_at_ : kNever});
}

}  // namespace tenure::pod
