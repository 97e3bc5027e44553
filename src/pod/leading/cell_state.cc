#include "pod/leading/cell_state.h"

#include <algorithm>

#include "base/check.h"
#include "consensus/quorum.h"

namespace tenure::pod {
namespace {

// A millisecond or two. A leader whose step lasts too long counts as stuck, and is deposed.
constexpr uint64_t kMostEffortInStep = 1 << 16;
// A handover within these shares of an epoch comes after one seal's answers, and has time to finish
// before the next seal.
constexpr double kHandoverFrom = 0.125;
constexpr double kHandoverUntil = 0.625;

}  // namespace

CellState::CellState(const Context& context, const LeaderServices& services, Prober& prober,
                     Pulser& pulser, PacketScheduler& scheduler, CellId cell)
    : context_(context),
      services_(services),
      prober_(prober),
      cell_(cell),
      board_(context, services.membership, services.memories, pulser, scheduler, cell,
             services.batcher.mail(cell)),
      monitor_(context, services.membership, services.memories, prober, cell, board_) {
  open_group_states();
}

void CellState::begin_step(size_t cells) {
  effort_left_ = kMostEffortInStep / cells;
  monitor_.begin_step();
}

void CellState::rearrange() {
  std::vector<GroupId> groups_before;
  for (const auto& group_state : group_states_) groups_before.push_back(group_state->group());
  open_group_states();
  board_.rearrange(groups_before);
}

void CellState::open_group_states() {
  auto before = std::exchange(group_states_, {});
  const auto turns_before = std::exchange(turns_, {});
  rounds_.clear();
  next_slot_ = 0;
  for (const GroupId group : context_.layout.groups_in(cell_)) {
    if (context_.layout.is_removed(context_.self)) break;
    const auto old = std::ranges::find_if(before, [&](const auto& group_state) {
      return group_state && group_state->group() == group;
    });
    const bool is_new = old == before.end();
    group_states_.push_back(is_new ? std::make_unique<GroupState>(context_, services_, group)
                                   : std::move(*old));
    group_states_.back()->rearrange();
    turns_.push_back(is_new ? Turn(context_.pace, context_.self, context_.now())
                            : turns_before[old - before.begin()]);
    rounds_.push_back(consensus::round_of(group_states_.back()->claim().value_or(Ballot())));
  }
  for (const auto& group_state : before) {
    if (group_state && group_state->claim())
      group_state->resign("the group has gone to another cell");
  }
}

void CellState::beat() {
  board_.beat();
  for (const auto& group_state : group_states_) {
    group_state->reach_out();
    group_state->wake();
  }
  // An overdue group draws outsiders, which take the places of silent accessors. The leader of the
  // other groups would lose its grants with its place, so it does not fall silent meanwhile.
  if (!has_overdue_group_ || cell_ != context_.home || !leads_any_group() ||
      std::ranges::none_of(contenders(), &Contender::is_outsider)) {
    return;
  }
  for (const ServerId memory : context_.layout.servers_in(cell_)) {
    services_.memories.refresh_info(memory, context_.pace.suspicion);
  }
}

CellState::Review CellState::review(bool news, Monitor::Reach best) {
  // A newcomer has its places one by one, and starts to warm up as soon as it has enough.
  news |= is_blind_ && board_.fitness() != Fitness::kUnfit;
  news |= context_.now() >= next_turn_;
  if (!board_.take_news() && !news && !monitor_.is_due()) return {};
  is_blind_ = board_.fitness() == Fitness::kUnfit;
  board_.note_better_judge(has_better_judge());
  return {.findings = monitor_.review(best), .claims = consider()};
}

// If all members probed the silent and read every memory, a mass fault would fill a crowded machine
// just when the takeovers need it. So that is left to the first in rank of those who still pulse.
bool CellState::has_better_judge() const {
  if (leads_any_group() || campaigns() || !board_.is_watched(context_.self) || !monitor_.as_of())
    return false;
  const std::vector<Contender> ranked = contenders();
  const Contender& heir = *std::ranges::find_if(
      ranked, [&](const Contender& any) { return board_.is_watched(any.process); });
  return heir.process != context_.self && !heir.is_blind && !heir.is_outsider;
}

Instant CellState::advance() {
  const uint64_t membership = services_.membership.version();
  if (std::exchange(membership_seen_, membership) != membership) {
    for (const auto& group_state : group_states_) group_state->wake();
  }
  Instant due = std::min(advance_group_states(), next_turn_);
  services_.memories.flush();
  for (const auto& group_state : group_states_) {
    if (group_state->stalls_at() > context_.now()) due = std::min(due, group_state->stalls_at());
  }
  return due;
}

void CellState::note_claims() {
  TENURE_CHECK(rounds_.size() == group_states_.size() && turns_.size() == group_states_.size());
  uint64_t stalled = 0;
  uint64_t unproven = 0;
  for (size_t slot = 0; slot < group_states_.size(); ++slot) {
    rounds_[slot] = consensus::round_of(group_states_[slot]->claim().value_or(Ballot()));
    if (group_states_[slot]->stalls_at() <= context_.now()) stalled |= Beat::bit_of(slot);
    if (group_states_[slot]->is_unproven()) unproven |= Beat::bit_of(slot);
  }
  board_.note_claims(rounds_, stalled, unproven, is_blind_);
}

Instant CellState::advance_group_states() {
  Instant due = kNever;
  for (size_t turn = 0; turn < group_states_.size(); ++turn) {
    if (effort_left_ == 0) return context_.now();
    const size_t worked_for = deferred_work_due() <= context_.now() ? do_deferred_work() : 0;
    // All those groups go on in the next step, so that their answers leave together.
    if (worked_for > 1) {
      effort_left_ = 0;
      return context_.now();
    }
    due = std::min(due, group_states_[next_slot_]->advance());
    effort_left_ -= std::min(effort_left_, group_states_[next_slot_]->take_effort());
    if (worked_for > 0) effort_left_ = 0;
    next_slot_ = (next_slot_ + 1) % group_states_.size();
  }
  return std::min(due, deferred_work_due());
}

// The Node reads no answers during a round of that work. If a round began with the first group
// that is ready, each of the others would get a round of its own, and they would take turns.
Instant CellState::deferred_work_due() {
  if (std::ranges::none_of(group_states_, &GroupState::has_deferred))
    return gathers_work_until_ = kNever;
  if (context_.cores.count == 1 ||
      std::ranges::none_of(group_states_, &GroupState::expects_deferred)) {
    return context_.now();
  }
  const bool has_view = std::ranges::any_of(group_states_, [](const auto& group_state) {
    return group_state->has_deferred() && group_state->is_leading();
  });
  const Duration wait = has_view ? context_.pace.gathering_views : context_.pace.gathering_logs;
  gathers_work_until_ = std::min(gathers_work_until_, context_.now() + wait);
  return std::max(gathers_work_until_, context_.now());
}

// A dead leader's groups are taken over together, and to replay their logs is most of that. After a
// death they all get a view at once, too.
size_t CellState::do_deferred_work() {
  std::vector<std::function<void()>> works;
  std::vector<std::pair<GroupState*, std::function<void()>>> thens;
  for (size_t ahead = 0; ahead < group_states_.size() && works.size() < context_.cores.count;
       ++ahead) {
    GroupState& group_state = *group_states_[(next_slot_ + ahead) % group_states_.size()];
    std::optional<GroupState::Deferred> deferred = group_state.take_deferred();
    if (!deferred && works.empty()) return 0;
    if (!deferred) continue;
    works.push_back(std::move(deferred->work));
    thens.emplace_back(&group_state, std::move(deferred->then));
  }
  context_.cores.run(works);
  for (const auto& [group_state, then] : thens) {
    then();
    group_state->take_effort();  // This step pays for all of it.
  }
  return works.size();
}

std::vector<CellState::Claim> CellState::consider() {
  next_turn_ = kNever;
  has_overdue_group_ = false;
  if (context_.layout.is_removed(context_.self)) {
    leads_cell_ = false;
    return {};
  }
  std::vector<Contender> ranked = contenders();
  const Duration sync_time = this->sync_time();
  std::vector<Claim> claims;
  for (size_t slot = 0; slot < group_states_.size(); ++slot) {
    for (Contender& any : ranked) {
      const uint64_t round = rounds_of(any.process)[slot];
      any.claim = round ? std::optional(consensus::make_ballot(round, any.process)) : std::nullopt;
      const Beat& beat = board_.beat_of(any.process);
      any.is_stalled = round && (beat.stalled & Beat::bit_of(slot));
      any.is_unproven = round && (beat.unproven & Beat::bit_of(slot));
    }
    if (const auto claim = consider(slot, ranked, sync_time))
      claims.push_back({group_states_[slot]->group(), *claim});
  }
  if (cell_ == context_.home && monitor_.as_of())
    leads_cell_ =
        std::ranges::find(ranked, false, &Contender::is_outsider)->process == context_.self;
  return claims;
}

std::optional<Ballot> CellState::consider(size_t slot, std::span<const Contender> ranked,
                                          Duration sync_time) {
  GroupState& group_state = *group_states_[slot];
  Turn& turn = turns_[slot];
  const Instant now = context_.now();
  const Contender* holder = holder_of(ranked);
  has_overdue_group_ |= !holder || holder->is_stalled || holder->is_unproven;
  // A newcomer cannot tell yet who is absent. Nor can one that has just got sight of the board
  // again, so a campaign that it began while blind ends.
  if (!monitor_.as_of() || is_led_out_of_sight(slot) || (!holder && awaits_first_member())) {
    turn.lose_sight();
    group_state.set_campaigning(false);
    return std::nullopt;
  }
  turn.note_deaths([&](ServerId process) { return services_.membership.is_dead(process); }, now);
  turn.see(ranked, sync_time, has_waited_, now);
  const bool has_come = turn.comes_at() <= now;
  if (!has_come) next_turn_ = std::min(next_turn_, turn.comes_at());
  if (!holder) {
    group_state.set_campaigning(has_come);
    return std::nullopt;
  }
  if (holder->process == context_.self) {
    group_state.set_campaigning(holder == &ranked.front());
    return holder->claim;
  }
  if (group_state.claim() && group_state.claim() < holder->claim)
    group_state.resign(fmt::format("process {} has a higher ballot", holder->process));
  // A working leader is deposed only where that disturbs no seal.
  const bool may_depose = is_blind_ ? holder->is_stalled && board_.is_in_reach()
                                    : holder->is_stalled || holder->is_blind || is_mid_epoch();
  if (has_come && may_depose) {
    group_state.set_campaigning(true, turn.worth(now));
  } else {
    group_state.set_campaigning(false);
  }
  // A rescuer leaves a cell to whoever the routes name, and so would never see that beat age.
  const bool may_be_old =
      board_.presences().at(holder->process).is_undated && !board_.is_watched(holder->process);
  return may_be_old ? std::nullopt : holder->claim;
}

// A moving group can be led through relays, by processes that cannot read its board. But the routes
// may name one that never gets to lead, so only news of decisions keeps a blind process away.
bool CellState::is_led_out_of_sight(size_t slot) {
  const GroupId group = group_states_[slot]->group();
  turns_[slot].note_settled(Epoch(services_.watermarks.highest(group).mark), context_.now());
  const std::optional<ServerId> leader = services_.routes.leader_of(group);
  const Instant decided_at =
      std::max(turns_[slot].settled_at(), services_.routes.advanced_at(cell_));
  if (!is_blind_ || !leader || leader == context_.self ||
      context_.now() >= decided_at + context_.pace.hearsay(false)) {
    return false;
  }
  prober_.probe(*leader);
  return !prober_.ignores(*leader);
}

// In a pod that is just starting, the first in rank may not be there yet, and nothing is overdue.
bool CellState::awaits_first_member() const {
  return context_.layout.is_starting_at(context_.clock.time() + context_.pace.timeout) &&
         context_.layout.servers_in(cell_).front() != context_.self;
}

// Any of the cell's disks may be a group's, so the slowest may make up its majority.
Duration CellState::sync_time() const {
  std::vector<Duration> syncs;
  for (const ServerId memory : context_.layout.servers_in(cell_)) {
    if (services_.memories.contact(memory) == Contact::kSilent) continue;
    syncs.push_back(services_.memories.last_info(memory).disk.sync_time);
  }
  const size_t majority = consensus::majority_of(context_.layout.shape().replicas);
  if (syncs.size() < majority) return 0ns;
  std::ranges::sort(syncs, std::greater());
  return syncs[majority - 1];
}

std::vector<Contender> CellState::contenders() const {
  const auto members = context_.layout.servers_in(cell_);
  std::vector<Contender> contenders;
  contenders.reserve(memory::kPlaces);
  const auto add = [&](ServerId process, uint32_t run, bool is_blind) {
    const size_t order = std::ranges::find(members, process) - members.begin();
    const auto claims = std::ranges::count_if(rounds_of(process), std::identity());
    contenders.push_back({.process = process,
                          .run = run,
                          .is_blind = is_blind,
                          .is_outsider = order == members.size(),
                          .standing = context_.layout.map().standing_of(process),
                          .claims = static_cast<uint32_t>(claims),
                          .order = static_cast<uint32_t>(order)});
  };
  add(context_.self, context_.incarnation, is_blind_);
  for (const auto& [process, presence] : board_.presences()) {
    if (monitor_.is_present(presence))
      add(process, presence.beat.sign.incarnation, presence.beat.is_blind);
  }
  sort_by_rank(contenders);
  return contenders;
}

std::span<const uint64_t> CellState::rounds_of(ServerId process) const {
  const std::vector<uint64_t>& rounds =
      process == context_.self ? rounds_ : board_.presences().at(process).beat.rounds;
  TENURE_CHECK(rounds.size() == group_states_.size());
  return rounds;
}

bool CellState::is_in_order() const {
  if (group_states_.empty()) return !is_blind_ && (leads_cell_ || cell_ != context_.home);
  return !has_overdue_group_ && std::ranges::any_of(group_states_, &GroupState::is_leading);
}

bool CellState::is_trying() const {
  // Memories that answer late have missed the first pre-vote.
  if (is_blind_) return board_.is_in_reach() && campaigns();
  return !monitor_.as_of() || std::ranges::any_of(group_states_, &GroupState::is_trying);
}

bool CellState::hears_any_memory() const {
  return std::ranges::any_of(context_.layout.servers_in(cell_), [&](ServerId memory) {
    return services_.memories.contact(memory) != Contact::kSilent;
  });
}

bool CellState::is_mid_epoch() const {
  const Duration epoch = context_.layout.shape().epoch;
  const Duration into = context_.clock.time() - context_.layout.tick_of(context_.current_epoch());
  return epoch < context_.pace.timeout ||
         (into > epoch * kHandoverFrom && into < epoch * kHandoverUntil);
}

GroupState* CellState::group_state(GroupId group) {
  const auto found = std::ranges::find(group_states_, group, &GroupState::group);
  return found == group_states_.end() ? nullptr : found->get();
}

std::vector<ServerStatus> CellState::server_statuses() const {
  std::vector<ServerStatus> servers;
  for (const ServerId id : context_.layout.servers_in(cell_)) {
    ServerStatus& server = servers.emplace_back(ServerStatus{id});
    const Instant heard = std::max(board_.heard(id), services_.membership.heard(id));
    // The last read of the board may be a beat old.
    const bool is_heard = board_.is_watched(id) ||
                          context_.now() - heard <= context_.pace.timeout + context_.pace.beat;
    server.process_up = id == context_.self || (is_heard && !services_.membership.is_dead(id));
    const Duration now = context_.now().time_since_epoch();
    server.heard = {context_.incarnation, now, id == context_.self ? now : heard.time_since_epoch(),
                    services_.memories.answered_at(id).time_since_epoch()};
    server.lacks_real_time = server.process_up && board_.lacks_real_time(id);
    server.longest_stall = board_.longest_stall(id);
    if (server.process_up && context_.tuning.keepalive) {
      server.daemon = services_.membership.report_of(id).sign.daemon;
      server.daemon->is_past_cold_start |= !services_.daemons.is_cold();
    }
    const Clock& clock = context_.clock;
    if (id == context_.self) {
      server.process_skew = clock.own_time() - clock.time();
      server.process_version = context_.tuning.program_version;
    } else if (server.process_up && board_.presences().contains(id)) {
      server.process_skew = board_.presences().at(id).beat.skew;
      server.process_version = board_.presences().at(id).beat.program_version;
    }
    server.memory_up = services_.memories.contact(id) != Contact::kSilent;
    if (!server.memory_up) continue;
    server.memory_skew =
        clock.hosts().time_of(id, clock.monotonic()).value_or(clock.time()) - clock.time();
    const memory::HostInfo& info = services_.memories.last_info(id);
    server.incarnation = info.incarnation;
    server.disk_failing = info.disk_failing;
    server.memory_hangs = services_.memories.contact_for_groups(id) == Contact::kStuck;
    server.disk = info.disk;
    server.memory_version = info.program_version;
    server.remote_accessors = info.remote_accessors;
  }
  return servers;
}

}  // namespace tenure::pod
