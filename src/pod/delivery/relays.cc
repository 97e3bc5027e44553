#include "pod/delivery/relays.h"

#include "base/overloaded.h"

namespace tenure::pod {
namespace {

using enum PacketScheduler::Urgency;

constexpr long kMostRelayedOpsInHand = 4096;
// Two for the writes that were being saved when it came, and two for its own.
constexpr int kMostSyncsInRelayedOp = 4;

// A relay's own place, connections, beats and mail are not for others to use.
bool may_relay(const memory::Verb& verb) {
  using memory::Region;
  return std::visit(
      Overloaded{[](const memory::Read& read) {
                   return read.from.region <= Region::kLog || read.from.region == Region::kInfo ||
                          read.from.region == Region::kLosses;
                 },
                 [](const memory::Write& write) { return write.to.region <= Region::kLog; },
                 [](const memory::Grant&) { return true; }, [](const auto&) { return false; }},
      verb);
}

}  // namespace

// Ids differ from life to life, so that an answer to an earlier one matches nothing.
Relays::Relays(const Context& context, const Routes& routes, Memories& memories, Batcher& batcher,
               PacketScheduler& scheduler, Ring& ring)
    : context_(context),
      routes_(routes),
      memories_(memories),
      batcher_(batcher),
      scheduler_(scheduler),
      ring_(ring),
      last_id_(mix(context.incarnation) >> 1) {}

void Relays::want(ServerId memory) {
  const auto [way, is_new] = ways_.try_emplace(memory);
  way->second.wanted_until = context_.now() + context_.pace.relay_wanted;
  if (is_new) way->second.wanted_since = context_.now();
  if (is_new && !is_at_hand(memory)) search(memory, memory, kFirst);
}

void Relays::beat() {
  const Instant now = context_.now();
  asked_in_beat_.clear();
  std::erase_if(ways_, [&](const auto& entry) { return entry.second.wanted_until < now; });
  for (auto& [memory, way] : ways_) tend(memory, way);
  give_up([&](const Pending& pending) {
    const bool answers = contact(pending.memory) != Contact::kSilent;
    const Duration for_disk =
        answers ? last_info(pending.memory).disk.sync_time * kMostSyncsInRelayedOp : 0ns;
    return now - pending.sent > context_.tuning.patience + std::min(for_disk, kLongestDelay);
  });
}

void Relays::borrow_clocks() {
  const Layout& layout = context_.layout;
  if (layout.servers_in(context_.home).size() >= layout.shape().replicas ||
      layout.is_removed(context_.self) ||
      context_.now() < clocks_borrowed_ + context_.tuning.timeout) {
    return;
  }
  clocks_borrowed_ = context_.now();
  for (const ServerId memory : layout.map().map_replicas) {
    if (is_at_hand(memory)) continue;
    // A leader is alive and has a place there, whatever has become of the owner.
    std::optional<ServerId> leader;
    for (const GroupId group : layout.groups_in(layout.cell_of(memory))) {
      if (!leader) leader = routes_.leader_of(group);
    }
    probe(memory, leader.value_or(memory));
  }
}

void Relays::tend(ServerId memory, Way& way) {
  const Layout& layout = context_.layout;
  const Instant now = context_.now();
  const CellId cell = layout.cell_of(memory);
  if (is_at_hand(memory)) return drop_relay(memory, way);
  if (way.relay && now - way.answered < context_.pace.suspicion) return probe(memory, *way.relay);

  const Instant sought_since = std::max(way.wanted_since, way.answered);
  const auto urgency = now - sought_since < context_.pace.time_to_reach ? kFirst : kRepeat;
  // Neighbours that are merely late must not be given more to do at each beat.
  for (const ServerId neighbour : layout.servers_in(cell)) {
    const auto is_awaited = [&](const auto& entry) {
      const Pending& pending = entry.second;
      return pending.relay == neighbour && pending.memory == memory &&
             now - pending.sent < context_.pace.timeout;
    };
    if (neighbour == way.relay.value_or(memory) || std::ranges::none_of(pending_, is_awaited))
      search(memory, neighbour, urgency);
  }
  ring_.watch(cell);
  // If the cell is only cut off, that one takes no group there, but has a place all the same.
  if (const auto proxy = ring_.proxy_for(cell); proxy && ring_.is_silent(cell)) {
    search(memory, *proxy, urgency);
  }
  for (const GroupId group : layout.groups_in(cell)) {
    const auto leader = routes_.leader_of(group);
    if (leader && layout.cell_of(*leader) != cell) return search(memory, *leader, urgency);
  }
}

// What it was carrying may be lost, and a seal could be waiting for that.
void Relays::drop_relay(ServerId memory, Way& way) {
  if (!std::exchange(way.relay, std::nullopt)) return;
  give_up([&](const Pending& pending) { return pending.memory == memory; });
}

// What goes to one neighbour in a beat shares a packet.
void Relays::search(ServerId memory, ServerId neighbour, PacketScheduler::Urgency urgency) {
  if (neighbour == context_.self) return;
  if (asked_in_beat_.contains(neighbour) ||
      scheduler_.may_send({PacketScheduler::Errand::kRelay, neighbour.value}, urgency)) {
    asked_in_beat_.insert(neighbour);
    probe(memory, neighbour);
  }
}

void Relays::probe(ServerId memory, ServerId neighbour) {
  if (neighbour == context_.self) return;
  const memory::Read read{{{}, memory::Region::kInfo}, memory::kInfoBytes};
  send(neighbour, memory, read, lifetime_.watch(),
       [=, this, asked = context_.clock.monotonic()](Answer& answer) {
         auto info = answer.ok() ? memory::parse_info(answer.data) : std::nullopt;
         if (!info) return;
         memories_.note_time(memory, info->time, asked);
         const auto found = ways_.find(memory);
         if (found == ways_.end()) return;
         Way& way = found->second;
         const Duration lapse = context_.now() - way.answered;
         if (way.relay != neighbour && lapse < context_.pace.suspicion) return;
         if (way.relay != neighbour || lapse > context_.tuning.timeout) drop_relay(memory, way);
         way.relay = neighbour;
         way.answered = context_.now();
         way.info = std::move(*info);
       });
}

void Relays::post(ServerId memory, memory::Verb verb, Lifetime::Watch caller, OnAnswer done) {
  if (is_at_hand(memory)) {
    return memories_.post(memory, Memories::kGroupLane, std::move(verb), std::move(caller),
                          std::move(done));
  }
  const auto way = ways_.find(memory);
  send(way == ways_.end() ? memory : way->second.relay.value_or(memory), memory, std::move(verb),
       std::move(caller), std::move(done));
}

void Relays::send(ServerId relay, ServerId memory, memory::Verb verb, Lifetime::Watch caller,
                  OnAnswer done) {
  pending_.emplace(++last_id_,
                   Pending{relay, memory, context_.now(), std::move(caller), std::move(done)});
  batcher_.send({relay}, encode(Item(RelayedOp{last_id_, memory, std::move(verb)})));
}

void Relays::give_up(const std::function<bool(const Pending&)>& is_hopeless) {
  // Callbacks may post again.
  std::vector<RelayedOpId> ids;
  for (const auto& [id, pending] : pending_) {
    if (is_hopeless(pending)) ids.push_back(id);
  }
  for (const RelayedOpId id : ids) take(RelayedOpDone{id});
}

Contact Relays::contact(ServerId memory) const {
  const auto way = ways_.find(memory);
  if (is_at_hand(memory) || way == ways_.end()) return memories_.contact_for_groups(memory);
  const Duration silence = context_.now() - way->second.answered;
  if (silence > context_.pace.relay_silence) return Contact::kSilent;
  if (way->second.is_stuck) return Contact::kStuck;
  return silence > context_.pace.suspicion ? Contact::kLate : Contact::kPrompt;
}

const memory::HostInfo& Relays::last_info(ServerId memory) const {
  const auto way = ways_.find(memory);
  return is_at_hand(memory) || way == ways_.end() ? memories_.last_info(memory) : way->second.info;
}

void Relays::take(const Path& from, RelayedOp relayed_op) {
  if (!may_relay(relayed_op.verb) || relayed_ops_in_hand_.use_count() > kMostRelayedOpsInHand)
    return;
  auto report = [this, from, id = relayed_op.id, memory = relayed_op.memory,
                 counted = relayed_ops_in_hand_](Answer& answer) {
    const bool is_stuck = memories_.contact_for_groups(memory) == Contact::kStuck;
    batcher_.send(
        from, encode(Item(RelayedOpDone{id, answer.status, answer.incarnation, answer.highest_key,
                                        std::move(answer.data), is_stuck})));
  };
  if (!is_at_hand(relayed_op.memory)) {
    Answer no_place{memory::Status::kNotAttached};
    return report(no_place);
  }
  memories_.post(relayed_op.memory, Memories::kGroupLane, std::move(relayed_op.verb),
                 lifetime_.watch(), std::move(report));
}

void Relays::take(RelayedOpDone done) {
  const auto node = pending_.extract(done.id);
  if (!node || node.mapped().caller.expired()) return;
  if (const auto way = ways_.find(node.mapped().memory);
      way != ways_.end() && done.status == memory::Status::kOk) {
    way->second.is_stuck = done.is_stuck;
  }
  Answer answer{done.status, done.incarnation, done.highest_key, std::move(done.data)};
  node.mapped().done(answer);
}

}  // namespace tenure::pod
