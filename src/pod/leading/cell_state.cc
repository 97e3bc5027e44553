#include "pod/leading/cell_state.h"

#include <algorithm>

#include "base/check.h"
#include "consensus/quorum.h"

namespace tenure::pod {
namespace {

// A millisecond or two. Beats leave only between steps, and a leader whose beats are late is
// deposed.
constexpr uint64_t kMostEffortInStep = 1 << 16;
// A handover within these shares of an epoch comes after one seal's answers, and has time to finish
// before the next seal.
constexpr double kHandoverFrom = 0.125;
constexpr double kHandoverUntil = 0.625;
// Enough for a takeover and a few records.
constexpr int kSyncsOfProbation = 16;
// On a clock that a mass restart slows, these last about until the others' clocks have recovered.
constexpr int kTimeoutsOfProbation = 8;

}  // namespace

CellState::CellState(const Context& context, const LeaderServices& services, Prober& prober,
                     CellId cell)
    : context_(context),
      services_(services),
      prober_(prober),
      cell_(cell),
      board_(context, services.membership, services.memories, cell, services.batcher.mail(cell)),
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
    turns_.push_back(is_new ? Turn{context_.now()} : turns_before[old - before.begin()]);
    rounds_.push_back(consensus::round_of(group_states_.back()->claim().value_or(Ballot())));
  }
  for (const auto& group_state : before) {
    if (group_state && group_state->claim())
      group_state->resign("the group has gone to another cell");
  }
}

void CellState::beat() {
  board_.beat();
  std::vector<ServerId> needed;
  for (const auto& group_state : group_states_) {
    std::ranges::copy(group_state->needed_memories(), std::back_inserter(needed));
    group_state->reach_out();
    group_state->wake();
  }
  help_caller_.beat(std::move(needed));
}

CellState::Review CellState::review(bool news, bool is_well) {
  // A newcomer has its places one by one, and starts to warm up as soon as it has enough.
  news |= fitness_ == Fitness::kUnfit && board_.fitness() != Fitness::kUnfit && is_of_use();
  if (!board_.take_news() && !news && !monitor_.is_due()) return {};
  fitness_ = is_of_use() ? board_.fitness() : Fitness::kUnfit;
  // A process is judged by each group's majority as well as by its beats.
  holdups_ = {};
  for (size_t slot = 0; slot < group_states_.size(); ++slot) {
    const GroupState& group_state = *group_states_[slot];
    if (group_state.is_cut_off()) holdups_.cut_off |= Holdups::bit_of(slot);
    holdups_.in_any |= group_state.is_held_up();
    fitness_ = std::max(fitness_, group_state.fitness());
  }
  return {.findings = monitor_.review(is_well), .claims = consider()};
}

Instant CellState::advance() {
  const uint64_t membership = services_.membership.version();
  if (std::exchange(membership_seen_, membership) != membership) {
    for (const auto& group_state : group_states_) group_state->wake();
  }
  const Instant due = advance_group_states();
  services_.memories.flush();
  return due;
}

bool CellState::note_claims() {
  TENURE_CHECK(rounds_.size() == group_states_.size() && turns_.size() == group_states_.size());
  for (size_t slot = 0; slot < group_states_.size(); ++slot) {
    rounds_[slot] = consensus::round_of(group_states_[slot]->claim().value_or(Ballot()));
  }
  return board_.note_claims(rounds_, fitness_, holdups_);
}

Instant CellState::advance_group_states() {
  Instant due = kNever;
  for (size_t turn = 0; turn < group_states_.size(); ++turn) {
    if (effort_left_ == 0) return context_.now();
    due = std::min(due, group_states_[next_slot_]->advance());
    effort_left_ -= std::min(effort_left_, group_states_[next_slot_]->take_effort());
    next_slot_ = (next_slot_ + 1) % group_states_.size();
  }
  return due;
}

std::vector<CellState::Claim> CellState::consider() {
  if (context_.layout.is_removed(context_.self)) {
    leads_cell_ = false;
    return {};
  }
  auto ranking = contenders();
  const size_t place_in_cell = succession_rank(ranking, ranking.front());
  const bool is_any_held_up = std::ranges::any_of(
      ranking, [&](const Contender& any) { return holdups_of(any.process).in_any; });
  if (monitor_.as_of()) grace_.review(ranking, sync_time(), context_.now());
  std::vector<Claim> claims;
  std::vector<Contender> for_group;
  for (size_t slot = 0; slot < group_states_.size(); ++slot) {
    for_group = ranking;
    for (Contender& contender : for_group) {
      contender.claim = claim_of(contender.process, slot);
      if (holdups_of(contender.process).cut_off & Holdups::bit_of(slot))
        contender.fitness = Fitness::kUnfit;
    }
    const size_t place =
        is_any_held_up ? succession_rank(for_group, for_group.front()) : place_in_cell;
    if (const auto claim = consider(slot, for_group, place))
      claims.push_back({group_states_[slot]->group(), *claim});
  }
  if (cell_ != context_.home || !monitor_.as_of()) return claims;
  std::erase_if(ranking, [](const Contender& contender) { return contender.outsider; });
  leads_cell_ = succession_rank(ranking, ranking.front()) == 0;
  return claims;
}

std::optional<Ballot> CellState::consider(size_t slot, std::span<const Contender> ranking,
                                          size_t place) {
  GroupState& group_state = *group_states_[slot];
  auto& [held_at, outranked_at] = turns_[slot];
  if (place != 0) outranked_at = context_.now();
  // A newcomer cannot tell yet who is absent. Nor can one that has just got sight of the board
  // again, so a campaign that it began while blind ends.
  if (!monitor_.as_of() || is_led_unseen(group_state)) {
    held_at = context_.now();
    group_state.set_campaigning(false);
    return std::nullopt;
  }
  const Contender& self = ranking.front();
  const Contender* holder = holder_of(ranking);
  const Duration grace = holder ? grace_.for_outranked() : grace_.for_absent();
  // Those further back try in their turn, in case they reach memories that the first does not.
  const Duration timeout = context_.pace.timeout;
  const bool is_its_turn = context_.now() - held_at >= grace + timeout * static_cast<int>(place);
  if (holder) {
    const bool is_fitter = holder->fitness > self.fitness;
    if (!is_fitter) held_at = context_.now();
    if (holder != &self && group_state.claim() && group_state.claim() < holder->claim) {
      group_state.resign(fmt::format("process {} has a higher ballot", holder->process));
    }
    // A working leader hands over where it disturbs no seal.
    const bool is_good_time = holder == &self || is_fitter || is_mid_epoch();
    const bool is_grace_over = holder == &self || context_.now() >= outranked_at + grace;
    const bool stays = holder->outsider && holder != &self && !is_fitter && is_on_probation();
    group_state.set_campaigning(place == 0 ? is_good_time && is_grace_over && !stays
                                           : is_fitter && is_its_turn);
    // A rescuer leaves a cell to whoever the routes name, and so would never see that beat age.
    if (holder != &self && board_.presences().at(holder->process).is_undated) return std::nullopt;
    return holder->claim;
  }
  // In a pod that is just starting, there is time to wait for whoever comes first in the succession
  // order.
  if (self.order != 0 && context_.layout.is_starting_at(context_.clock.time() + timeout)) {
    held_at = context_.now();
    group_state.set_campaigning(false);
    return std::nullopt;
  }
  group_state.set_campaigning(is_its_turn || is_overdue_);
  return std::nullopt;
}

// A moving group can be led through relays, by processes that cannot read its board and so see no
// rival there. They go by the routes.
bool CellState::is_led_unseen(const GroupState& group_state) {
  if (board_.fitness() != Fitness::kUnfit) return false;
  const std::optional<Ballot> claim = services_.routes.claim_on(group_state.group());
  if (!claim || consensus::proposer_of(*claim) == context_.self) return false;
  prober_.probe(consensus::proposer_of(*claim));
  return !prober_.ignores(consensus::proposer_of(*claim));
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
  const auto add = [&](ServerId process, Fitness fitness, uint32_t incarnation) {
    const size_t rank = std::ranges::find(members, process) - members.begin();
    contenders.push_back({.process = process,
                          .fitness = fitness,
                          .outsider = rank == members.size(),
                          .claim = claim_of(process, std::nullopt),
                          .order = static_cast<uint32_t>(rank == members.size() ? 0 : rank),
                          .standing = context_.layout.map().standing_of(process),
                          .incarnation = incarnation});
  };
  add(context_.self, fitness_, context_.incarnation);
  for (const auto& [process, presence] : board_.presences()) {
    if (monitor_.is_present(presence))
      add(process, presence.beat.fitness, presence.beat.sign.incarnation);
  }
  return contenders;
}

std::optional<Ballot> CellState::claim_of(ServerId process, std::optional<size_t> slot) const {
  const std::vector<uint64_t>& rounds =
      process == context_.self ? rounds_ : board_.presences().at(process).beat.rounds;
  TENURE_CHECK(!slot || *slot < rounds.size());
  const uint64_t round = slot ? rounds[*slot] : rounds.empty() ? 0 : std::ranges::max(rounds);
  return round == 0 ? std::nullopt : std::optional(consensus::make_ballot(round, process));
}

const Holdups& CellState::holdups_of(ServerId process) const {
  return process == context_.self ? holdups_ : board_.presences().at(process).beat.holdups;
}

bool CellState::is_trying() const {
  return fitness_ != Fitness::kUnfit &&
         (!monitor_.as_of() || std::ranges::any_of(group_states_, &GroupState::is_trying));
}

bool CellState::is_of_use() const {
  return needed_.empty() || std::ranges::any_of(needed_, [&](ServerId memory) {
           return services_.memories.contact(memory) != Contact::kSilent;
         });
}

// A process that dies soon after each start would depose a rescuer before that had decided
// anything. And a newcomer is still learning who lives, and would hold a seal up for that.
bool CellState::is_on_probation() const {
  if (context_.now() - began_ < context_.pace.timeout * kTimeoutsOfProbation) return true;
  return std::ranges::any_of(context_.layout.servers_in(cell_), [&](ServerId memory) {
    const Duration sync_time = services_.memories.last_info(memory).disk.sync_time;
    return context_.now() - began_ <
           std::min(sync_time, context_.tuning.patience) * kSyncsOfProbation;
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
    const bool is_heard = context_.now() - heard <= context_.pace.timeout + context_.pace.beat;
    server.process_up = id == context_.self || (is_heard && !services_.membership.is_dead(id));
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
