#include "pod/deciding/assigner.h"

#include "base/planted.h"

namespace tenure::pod {
namespace {

constexpr uint64_t kShardsScannedPerEffort = 16;
constexpr int kPatiencesForFirstEpoch = 2;
constexpr int kLongestWaitsForNewsInEpoch = 2;

}  // namespace

Assigner::Assigner(const Context& context, const Membership& membership, Eligibility& eligibility,
                   GroupId group, const ownership::Table& table, uint64_t& effort)
    : context_(context),
      membership_(membership),
      eligibility_(eligibility),
      group_(group),
      table_(table),
      effort_(effort),
      awaits_news_until_(context.now() +
                         std::min(context.pace.timeout,
                                  context.layout.shape().epoch / kLongestWaitsForNewsInEpoch)) {}

// Shards stay where they are first put, so every server is given time to start.
bool Assigner::awaits_servers() const {
  const Layout& layout = context_.layout;
  const Duration wait = context_.tuning.patience * kPatiencesForFirstEpoch;
  return context_.clock.time() < layout.tick_of(Epoch(1)) + wait &&
         std::ranges::count(membership_.lives(), Life::kAlive) < layout.servers();
}

// A seal cannot note the incarnation of a server that this process has never heard of. If it gave
// that server a shard, the first news of it would look like a restart. A server that this
// process's map lacks would pass for dead, and the newer map is usually in the notices.
bool Assigner::awaits_news() const {
  if (context_.now() >= awaits_news_until_) return false;
  const ownership::Roster& roster = table_.roster();
  return (roster.map_version > 0 && roster.servers > context_.layout.servers()) ||
         (context_.tuning.fails_over_early && membership_.has_unknown_servers());
}

ownership::Seal Assigner::seal(Epoch epoch, Proposals proposals) {
  const std::vector<Life> lives = this->lives();
  returns_at_seal_ = eligibility_.view().returns;
  std::vector<ownership::Assignment> moves_home = hand_overs_.begin_seal(lives);
  if (is_in_restart()) {
    moves_home.clear();
  } else if (moves_home.empty()) {
    moves_home = failback_.next_moves(lives, eligibility_);
  }
  const auto defers = [&](ownership::Assignment move) { return hand_overs_.defers(move, lives); };
  ownership::Seal seal =
      make_seal(table_, {epoch, std::move(proposals), servers(), moves_home, defers});
  for (const auto& move : moves_home) moves_home_sealed_ += !hand_overs_.has_deferred(move.index);
  // Whoever waits for a drain takes a seal by its map for the end of it.
  if (!hand_overs_.holds_up_drain()) sealed_by_map_ = context_.layout.map().version;
  effort_ += context_.layout.servers() + seal.changes.size();
  const bool has_orphans =
      seal.view || table_.held_in_force(ownership::kNoPrimary) > table_.registry().vacancies();
  if (has_orphans || table_.may_name_outsiders()) effort_ += table_.size();
  return seal;
}

Imbalance Assigner::rebalance(const RebalanceRequest& request) {
  if (request.index)
    return {.shards_to_move = hand_overs_.send_home(*request.index, lives(), request.confirmed)};
  Imbalance imbalance = failback_.rebalance(lives(), request.confirmed);
  imbalance.moves_made = moves_home_sealed_ + hand_overs_.shards_handed_over();
  return imbalance;
}

// The epochs that a late seal passes over keep their primaries, and one that was dropped must not.
// A value decided at once stands though its server has been dropped from a list since, or removed
// from the pod, but for one epoch.
Epoch Assigner::next_seal(Epoch due) const {
  if (due == table_.settled() + 1) return due;
  const ownership::Roster& roster = table_.roster();
  bool has_removed = false;
  for (const ownership::Roster::Entry& entry : roster.exceptions) {
    if (entry.standing != ownership::Standing::kRemoved) continue;
    has_removed = true;
    if (table_.held_in_force(static_cast<int32_t>(entry.server.value)) > 0)
      return table_.settled() + 1;
  }
  if (!has_removed && !table_.may_name_outsiders()) return due;
  const auto is_dropped = [&](uint32_t index, ownership::Value value) {
    return value.primary != ownership::kNoPrimary &&
           (roster.is_removed(ServerId(value.primary)) || !table_.allows({index, value}));
  };
  for (uint32_t index = 0; table_.may_name_outsiders() && index < table_.size(); ++index) {
    if (is_dropped(index, table_.in_force(index).value)) return table_.settled() + 1;
  }
  table_.for_each_at_once(due, [&](Epoch epoch, uint32_t index, ownership::Value value) {
    if (epoch > table_.in_force(index).epoch && is_dropped(index, value)) {
      due = std::min(due, epoch + 1);
    }
  });
  return due;
}

ownership::Early Assigner::winners(Epoch epoch, Proposals proposals) {
  return choose_proposals(table_, {epoch, std::move(proposals), servers()});
}

std::optional<ownership::View> Assigner::failover(const std::function<Proposals(Epoch)>& proposals,
                                                  Epoch furthest) {
  if (!is_time_to_look()) return std::nullopt;
  effort_ += table_.size() / kShardsScannedPerEffort;
  ownership::Servers servers = this->servers();
  servers.keeps_primaries = is_in_restart();
  servers.excusal = excusal_for(servers);
  if (leaves_orphans_to_seal(servers)) return std::nullopt;
  if (planted(Bug::kDrainInFailover))
    std::ranges::replace(servers.lives, Life::kDrained, Life::kDead);
  // A seal seldom gives a set the chance of an excusal, and to look for one takes a pass.
  const std::pair known(eligibility_.view().changes, eligibility_.view().returns);
  servers.excuses_alone = std::exchange(excusal_sought_under_, known) != known;
  return make_failover(table_, servers, proposals, furthest);
}

// A new run on a Serve stream hears nothing until a seal has begun it, and that seal can give it
// its shards too. A failover to it would put that seal's epoch in force, so the runs that ask later
// would begin an epoch late, and would not hear of the shards that clients move to them meanwhile.
// So while such a run waits, no view is written just for shards that have no primary.
bool Assigner::leaves_orphans_to_seal(const ownership::Servers& servers) const {
  const auto is_since_seal = [this](uint64_t returns) { return returns > returns_at_seal_; };
  if (servers.excusal || table_.has_ended_tenures() ||
      std::ranges::none_of(eligibility_.view().began_stream_at, is_since_seal)) {
    return false;
  }
  for (ServerId id; id.value < servers.lives.size(); ++id) {
    const bool has_lost_tenures = servers.lives[id.value] == Life::kDead ||
                                  table_.is_new_incarnation(id, servers.incarnations);
    if (has_lost_tenures && table_.held_in_force(static_cast<int32_t>(id.value)) > 0) return false;
  }
  return true;
}

// In an announced restart the dead are only doubtful, so none is excused.
std::optional<ownership::Excusal> Assigner::excusal_for(const ownership::Servers& servers) const {
  if (!context_.layout.shape().keeps_sets || !servers.fills_vacancies) return std::nullopt;
  ownership::Excusal excusal{context_.tuning.min_copies};
  bool does_any_keep_sets = false;
  for (ServerId id; id.value < servers.lives.size(); ++id) {
    const bool is_dead = servers.lives[id.value] == Life::kDead;
    if (is_dead && context_.now() < membership_.died_at(id) + context_.pace.newly_dead) {
      excusal.dead.push_back(id);
    } else if (!membership_.report_of(id).sign.daemon.keeps_sets) {
      excusal.unaware.push_back(id);
    } else {
      does_any_keep_sets |= !is_dead;
    }
  }
  if (excusal.dead.empty() || !does_any_keep_sets) return std::nullopt;
  return excusal;
}

std::optional<ownership::HandOver> Assigner::hand_over(
    std::span<const HandOverRequest* const> released, Proposals proposals, Epoch furthest) {
  const Epoch epoch = table_.settled() + 1;
  if (epoch > furthest || membership_.is_gathering()) return std::nullopt;
  ownership::HandOver record =
      hand_overs_.record_for(released, servers(), winners(epoch, std::move(proposals)).values);
  if (record.moves.values.empty()) return std::nullopt;
  return record;
}

std::optional<Epoch> Assigner::first_epoch_for(const WatchRequest& watch) {
  const ServerId server = watch.own_server().value_or(ServerId(kMaxServers));
  const auto primary = static_cast<int32_t>(server.value);
  if (server.value >= context_.layout.servers() || !context_.tuning.fails_over_early ||
      !table_.is_decision()) {
    return std::nullopt;
  }
  const bool has_restarted = membership_.incarnation_of(server) != watch.incarnation ||
                             table_.is_new_incarnation(server, eligibility_.view().incarnations);
  if ((has_restarted && table_.held_in_force(primary) > 0) || table_.has_ended_tenure(primary)) {
    return table_.furthest_in_force() + 1;
  }
  // A failover has ended one of its tenures, and the watch would be told of that tenure first.
  bool has_lost_any = false;
  for (uint32_t number = 0; number < table_.failovers().size() && !has_lost_any; ++number) {
    effort_ += table_.size() / kShardsScannedPerEffort;
    const Epoch epoch = table_.failovers()[number];
    table_.for_each_in_failover(number, [&](uint32_t index, ownership::Value value) {
      has_lost_any |= table_.values()[index].primary == primary ||
                      (value.primary == primary && table_.in_force(index).epoch > epoch);
    });
  }
  return has_lost_any ? std::optional(table_.furthest_in_force()) : std::nullopt;
}

// A failover is a condition and not an event: a seal or a new roster can bring one about, as a
// verdict can. A view leaves none undone, and one of values decided at once makes
// none due.
bool Assigner::is_time_to_look() {
  if (!context_.tuning.fails_over_early || membership_.is_gathering()) return false;
  const Eligibility::View& servers = eligibility_.view();
  const Circumstances now{servers.changes, table_.roster().map_version,
                          planted(Bug::kFailoverOnlyOnVerdict) ? Epoch() : table_.settled()};
  // A return helps only shards that have lost every candidate. After a mass fault each of hundreds
  // would cost a record in every group, so those that follow the first share one. The wait for it
  // is well short of the timeout, or a return would be slower than a death.
  const bool has_returns = servers.returns != returns_checked_;
  const bool are_returns_due = has_returns && context_.now() >= next_look_at_returns_;
  if (std::exchange(checked_under_, now) == now && !are_returns_due) return false;
  returns_checked_ = servers.returns;
  if (has_returns) next_look_at_returns_ = context_.now() + context_.pace.suspicion;
  return true;
}

bool Assigner::is_in_restart() const {
  const auto& restart = table_.roster().restart;
  return restart && restart->left_at(context_.clock.time()) > 0ns;
}

// In an announced restart a server that is away is only doubtful, and so keeps its shards.
std::vector<Life> Assigner::lives() const {
  if (!is_in_restart()) return table_.roster().apply_to(eligibility_.view().lives);
  std::vector<Life> lives = eligibility_.view().lives;
  std::ranges::replace(lives, Life::kDead, Life::kDoubtful);
  return table_.roster().apply_to(lives);
}

std::vector<ServerId> Assigner::awaited_in_restart() const {
  std::vector<ServerId> awaited;
  if (!is_in_restart()) return awaited;
  const Eligibility::View& known = eligibility_.view();
  const std::vector<bool> has_ended = table_.servers_with_ended_tenures();
  for (ServerId id; id.value < known.lives.size(); ++id) {
    const bool is_back = is_sure(known.lives[id.value]) && !has_ended[id.value] &&
                         !table_.is_new_incarnation(id, known.incarnations);
    if (!is_back && table_.held_in_force(static_cast<int32_t>(id.value)) > 0) awaited.push_back(id);
  }
  return awaited;
}

ownership::Servers Assigner::servers() const {
  const Eligibility::View& known = eligibility_.view();
  return {.lives = lives(),
          .lives_to_gain = table_.roster().apply_to(known.lives_to_gain),
          .incarnations = known.incarnations,
          .fills_vacancies = known.fills_vacancies,
          .labels = context_.layout.map().labels};
}

}  // namespace tenure::pod
