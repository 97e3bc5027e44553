#include "pod/deciding/assigner.h"

#include "base/planted.h"
#include "pod/deciding/answers.h"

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
  const Eligibility::View& servers = eligibility_.view();
  const std::vector<ownership::Assignment> moves_home = failback_.next_moves(lives(), eligibility_);
  ownership::SealInput input = input_for(epoch, std::move(proposals));
  input.incarnations = servers.incarnations;
  input.moves_home = moves_home;
  input.fills_vacancies = servers.fills_vacancies;
  sealed_by_map_ = context_.layout.map().version;
  effort_ += table_.values().size();
  return make_seal(table_, input);
}

// The epochs that a late seal passes over keep their primaries, and one that was dropped must not.
// A value decided at once stands though a list has dropped its server since, but for one epoch.
Epoch Assigner::next_seal(Epoch due) const {
  if (due == table_.settled() + 1 || table_.chosen().empty()) return due;
  const auto is_dropped = [&](uint32_t index, ownership::Value value) {
    return value.primary != ownership::kNoPrimary &&
           !ownership::is_among(candidates_of(context_.layout, group_, table_, index),
                                value.primary);
  };
  for (uint32_t index = 0; index < table_.values().size(); ++index) {
    if (is_dropped(index, table_.in_force(index).value)) return table_.settled() + 1;
  }
  table_.for_each_early(due, [&](Epoch epoch, uint32_t index, ownership::Value value) {
    if (epoch > table_.in_force(index).epoch && is_dropped(index, value)) {
      due = std::min(due, epoch + 1);
    }
  });
  return due;
}

ownership::Early Assigner::winners(Epoch epoch, Proposals proposals) {
  return choose_proposals(table_, input_for(epoch, std::move(proposals)));
}

ownership::Failovers Assigner::failovers(std::function<Proposals(Epoch)> proposals,
                                         Epoch furthest) {
  if (!is_time_to_look()) return {};
  const Eligibility::View& servers = eligibility_.view();
  effort_ += table_.values().size() / kShardsScannedPerEffort;
  const std::vector<Life> lives = this->lives();
  return make_failovers(table_, {.lives = lives,
                                 .incarnations = servers.incarnations,
                                 .candidates = candidates(),
                                 .proposals = std::move(proposals),
                                 .furthest = furthest,
                                 .turn = group_.value,
                                 .fills_vacancies = servers.fills_vacancies});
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
  if (!has_restarted && table_.failovers().empty()) return std::nullopt;
  effort_ += table_.values().size() / kShardsScannedPerEffort;
  const auto holds = [&](ownership::Value value) { return value.primary == primary; };
  if (has_restarted && std::ranges::any_of(table_.values_in_force(), holds))
    return table_.furthest_in_force() + 1;
  // A failover has ended one of its tenures, and the watch would be told of that tenure first.
  for (uint32_t number = 0; number < table_.failovers().size(); ++number) {
    const auto [epoch, moves] = table_.failover(number);
    for (const auto& [index, value] : moves) {
      if (holds(table_.values()[index]) || (holds(value) && table_.in_force(index).epoch > epoch))
        return table_.furthest_in_force();
    }
  }
  return std::nullopt;
}

// A failover is a condition and not an event: a seal or a new roster can bring one about, as a
// verdict can. A record of failovers leaves none undone, and one of values decided at once makes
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

ownership::SealInput Assigner::input_for(Epoch epoch, Proposals proposals) {
  lives_ = lives();
  lives_to_gain_ = table_.roster().apply_to(eligibility_.view().lives_to_gain);
  // A recovery may have kept a primary, and lost the set that made it a candidate.
  const bool may_have_changed = !table_.chosen().empty() || !table_.is_decision();
  return {.epoch = epoch,
          .proposals = std::move(proposals),
          .lives = lives_,
          .candidates = candidates(),
          .turn = group_.value,
          .check_candidates = may_have_changed,
          .lives_to_gain = lives_to_gain_};
}

ownership::CandidatesOf Assigner::candidates() const {
  return [this](uint32_t index) { return candidates_of(context_.layout, group_, table_, index); };
}

}  // namespace tenure::pod
