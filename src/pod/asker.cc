#include "pod/asker.h"

namespace tenure::pod {

// Ids start at random, so that an answer to an earlier life of this process matches nothing.
Asker::Asker(Context& context, Courier& courier, Gossip& gossip)
    : context_(context),
      courier_(courier),
      gossip_(gossip),
      last_id_(context.random.next() >> 1),
      absences_(context.layout.groups()) {}

QueryId Asker::ask(GroupId group, Question question, Instant not_before, OnReply on_reply) {
  Open open{.cell = context_.layout.cell_of(group),
            .group = group,
            .on_reply = std::move(on_reply),
            .not_before = not_before};
  if (const auto* census = std::get_if<CensusQuestion>(&question)) {
    const auto groups = context_.layout.groups_in(census->cell);
    open.cell = census->cell;
    open.group = groups.empty() ? std::nullopt : std::optional(groups.front());
  }
  open.needs_leader = std::holds_alternative<ProposeQuestion>(question) ||
                      std::holds_alternative<ReadQuestion>(question) ||
                      std::holds_alternative<WatchQuestion>(question);
  open.item = encode(Item(Query{++last_id_, group, std::move(question)}));
  send_if_due(open_.emplace_hint(open_.end(), last_id_, std::move(open))->second);
  return last_id_;
}

void Asker::on_response(Response response) {
  // The callback may withdraw questions, this one too.
  auto node = open_.extract(response.id);
  if (node && !node.mapped().on_reply(response.reply)) open_.insert(std::move(node));
}

void Asker::advance() {
  const uint64_t leader_changes = context_.roster.leader_changes();
  if (!std::exchange(review_, false) && leader_changes == leader_changes_) return;
  leader_changes_ = leader_changes;
  for (auto& [id, open] : open_) send_if_due(open);
}

void Asker::send_if_due(Open& open) {
  const std::optional<Route> route = route_for(open);
  if (!route || (route == open.route && context_.now() < open.again_at)) return;
  const Tuning& tuning = context_.tuning;
  open.wait =
      route == open.route ? std::min(open.wait * 2, tuning.patience / 2) : tuning.timeout * 2;
  open.again_at = std::max(context_.now(), open.not_before) + open.wait;
  open.route = route;
  courier_.send(route->path, open.item);
}

std::optional<Asker::Route> Asker::route_for(const Open& open) {
  gossip_.want(open.cell);
  if (const auto claim = open.group ? context_.roster.claim_on(*open.group) : std::nullopt) {
    const ServerId leader = consensus::proposer_of(*claim);
    gossip_.want(context_.layout.cell_of(leader));
    return Route{gossip_.path_to(leader), *claim};
  }
  // Its rescuer could be anywhere.
  if (wanted_all_at_ != context_.now() && gossip_.needs_rescue(open.cell)) {
    wanted_all_at_ = context_.now();
    gossip_.want_all();
  }
  if (open.needs_leader || gossip_.awaits(open.cell)) return std::nullopt;
  return Route{gossip_.path_to(gossip_.stand_in(open.cell))};
}

bool Asker::is_abandoned(GroupId group) {
  Absence& absence = absences_[group.value];
  const Instant now = context_.now();
  if (context_.roster.claim_on(group)) {
    absence.since = kNever;
    return false;
  }
  // Absence counts only while someone has kept asking, for only then would a leader be heard of.
  const Duration patience = context_.tuning.patience;
  if (now - std::exchange(absence.checked, now) > patience / 4) absence.since = kNever;
  absence.since = std::min(absence.since, now);
  route_for({.cell = context_.layout.cell_of(group), .group = group});
  return now - absence.since > patience;
}

}  // namespace tenure::pod
