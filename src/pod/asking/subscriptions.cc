#include "pod/asking/subscriptions.h"

#include <cmath>
#include <ranges>

namespace tenure::pod {
namespace {

// Of one slice. Then it is more likely this process that is cut off.
constexpr uint32_t kMostAvoided = 2;

// Every slice costs every cell a connection, and two messages in each epoch. But the pages of a
// mass failover must not all pass through one process.
constexpr uint32_t kGroupsInSlice = 12;
// On a machine of its own, a cache's limit is the packets that it can send. Where servers share
// their cores, each further cache only adds steps. See journal/thousand-on-machines.md.
constexpr uint32_t kMostCellsInSlice = 12;

uint32_t cells_in_slice(const Context& context) {
  const Layout& layout = context.layout;
  const auto least = static_cast<uint32_t>(std::ceil(std::sqrt(layout.cells())));
  const uint32_t slices = (layout.groups() + kGroupsInSlice - 1) / kGroupsInSlice;
  const uint32_t cells = (layout.cells() + slices - 1) / slices;
  return std::max(least, context.pace.crowding > 0ns ? cells : std::min(cells, kMostCellsInSlice));
}

}  // namespace

void Subscriptions::add(const Channel& channel, bool by_slice, Topic topic, const GroupSet& groups,
                        const std::vector<NewRun>& runs) {
  const auto add_to = [&](std::optional<uint32_t> slice, const GroupSet& share) {
    Open& open = lines_[{channel, slice}];
    open.needs[topic] |= share;
    if (!runs.empty()) open.runs[topic] = runs;
    open.again_at = kLongAgo;
  };
  if (!by_slice) return add_to(std::nullopt, groups);
  const Layout& layout = context_.layout;
  const uint32_t cells = cells_in_slice(context_);
  std::vector<GroupSet> shares(cells);
  for (const GroupId group : groups.list()) shares[layout.cell_of(group).value / cells].add(group);
  for (uint32_t slice = 0; slice < shares.size(); ++slice) {
    if (!shares[slice].empty()) add_to(slice, shares[slice]);
  }
}

void Subscriptions::remove(const Channel& channel, bool by_slice, Topic topic,
                           const GroupSet& groups) {
  for (auto next = lines_.lower_bound({channel});
       next != lines_.end() && next->first.channel == channel;) {
    Needs& needs = next->second.needs;
    const auto need = needs.find(topic);
    if (next->first.slice.has_value() == by_slice && need != needs.end()) {
      need->second = std::move(need->second) - groups;
      if (need->second.empty()) {
        needs.erase(need);
        next->second.runs.erase(topic);
      }
    }
    next = needs.empty() ? lines_.erase(next) : std::next(next);
  }
}

std::optional<Hops> Subscriptions::hops_to(ServerId leader, GroupId group) const {
  const Layout& layout = context_.layout;
  const ServerId self = context_.self;
  ServerId first = fanout_cache_of_cell();
  ServerId last = fanout_cache_of_slice(layout.cell_of(group).value / cells_in_slice(context_));
  if (leader == self || leader == first || last == self) return std::nullopt;
  if (last == leader) last = first;
  if (first == self) first = last;
  return first == self ? std::nullopt : std::optional(Hops{first, last});
}

void Subscriptions::note_delivery(ServerId from, const Line& line) {
  note_receipt(from, line);
  avoided_.erase(from);
  delivered_at_[from] = context_.now();
  const auto found = lines_.find(line);
  if (found == lines_.end() || found->second.sent_to != from) return;
  found->second.again_at = kLongAgo;
  found->second.overdue_since = kNever;
}

void Subscriptions::note_receipt(ServerId from, const Line& line) {
  contacts_[from] = {membership_.incarnation_of(from), context_.now()};
  const auto found = lines_.find(line);
  if (found == lines_.end() || found->second.sent_to != from) return;
  found->second.receipt_due = kNever;
  found->second.wait_for_receipt = {};
}

bool Subscriptions::is_in_touch(ServerId fanout_cache) const {
  const auto found = contacts_.find(fanout_cache);
  return fanout_cache == context_.self ||
         (found != contacts_.end() &&
          found->second.incarnation == membership_.incarnation_of(fanout_cache) &&
          context_.now() < found->second.heard_at + context_.pace.long_patience());
}

Instant Subscriptions::advance() {
  if (lines_.empty()) return kNever;
  probe_avoided();
  Instant due = kNever;
  for (auto& [line, open] : lines_) {
    send_if_due(line, open);
    due = std::min({due, open.again_at, open.receipt_due});
    if (const Instant cut_off_at = cuts_.cut_off_at(*open.sent_to); cut_off_at > context_.now())
      due = std::min(due, cut_off_at);
  }
  return due;
}

void Subscriptions::send_if_due(const Line& line, Open& open) {
  const Instant now = context_.now();
  if (open.again_at != kLongAgo && now >= open.again_at) avoid_if_silent(open);
  if (open.sent_to && cuts_.expects_failovers()) avoid_if_cut_off(*open.sent_to);
  const ServerId fanout_cache =
      line.slice ? fanout_cache_of_slice(*line.slice) : fanout_cache_of_cell();
  const uint32_t incarnation = membership_.incarnation_of(fanout_cache);
  if (open.sent_to != fanout_cache || open.incarnation != incarnation) {
    open.sent_to = fanout_cache;
    open.incarnation = incarnation;
    open.overdue_since = open.receipt_due = kNever;
    open.wait_for_receipt = {};
    open.again_at = kLongAgo;
  }
  if (now >= std::min(open.again_at, open.receipt_due)) send(line, open);
}

void Subscriptions::send(const Line& line, Open& open) {
  const Instant now = context_.now();
  Subscription subscription{line};
  subscription.wants_receipt = open.receipt_due != kNever || !is_in_touch(*open.sent_to);
  if (subscription.wants_receipt && (open.receipt_due == kNever || now >= open.receipt_due)) {
    open.wait_for_receipt =
        std::min(std::max(open.wait_for_receipt * 2, context_.pace.beat), context_.pace.patience);
    open.receipt_due = now + open.wait_for_receipt;
  }
  Epoch furthest;
  // In a calm the cache has nothing before the next tick, and finds this when news wakes it.
  bool may_wait = !subscription.wants_receipt && !cuts_.expects_failovers();
  for (const auto& [topic, groups] : open.needs) {
    const auto runs = open.runs.find(topic);
    subscription.needs.push_back(
        {topic, groups, runs == open.runs.end() ? std::vector<NewRun>() : runs->second});
    furthest = std::max(furthest, topic.epoch);
    may_wait &= topic == Topic::changes(context_.current_epoch() + 1);
  }
  const Instant tick = context_.clock.instant_of(context_.layout.tick_of(furthest));
  subscription.within = context_.pace.delivery_within(tick - now);
  subscription.sent = context_.clock.monotonic().time_since_epoch();
  subscription.offset = context_.clock.offset();
  // A repeat for want of a receipt does not put off the time at which the cache counts as silent.
  if (now >= open.again_at) open.again_at = now + subscription.within + context_.pace.timeout;
  const Bytes item = encode(Item(std::move(subscription)));
  may_wait ? batcher_.leave({*open.sent_to}, item) : batcher_.send({*open.sent_to}, item);
}

// Going round a fan-out cache that is merely busy would only make more work, so the first is given
// a long time. While that one stays silent there is a cut, and waiting for others is no use.
void Subscriptions::avoid_if_silent(Open& open) {
  open.overdue_since = std::min(open.overdue_since, context_.now());
  const bool may_be_busy =
      avoided_.empty() && context_.now() - open.overdue_since < context_.tuning.patience;
  if (may_be_busy || open.sent_to == context_.self) return;
  avoided_.try_emplace(*open.sent_to, context_.now());
}

// One whose deliveries still come has lost only its datagrams.
void Subscriptions::avoid_if_cut_off(ServerId fanout_cache) {
  const auto last = delivered_at_.find(fanout_cache);
  const Instant since =
      std::min(membership_.death_heard_at(), context_.now() - context_.pace.timeout);
  if (last != delivered_at_.end() && last->second >= since) return;
  cuts_.check(fanout_cache);
  if (context_.now() >= cuts_.cut_off_at(fanout_cache))
    avoided_.try_emplace(fanout_cache, context_.now());
}

// A subscription for nothing is answered at once.
void Subscriptions::probe_avoided() {
  std::erase_if(avoided_, [&](const auto& entry) { return membership_.is_dead(entry.first); });
  for (auto& [fanout_cache, probe_at] : avoided_) {
    if (context_.now() < probe_at) continue;
    probe_at = context_.now() + context_.pace.between_tries_of_cache;
    batcher_.send({fanout_cache}, encode(Item(Subscription())));
  }
}

ServerId Subscriptions::fanout_cache_of_cell() const {
  const ServerId leader = ring_.leader_of(context_.home).value_or(context_.self);
  return avoided_.contains(leader) ? context_.self : leader;
}

// Leaders have enough to do. A suspect is left at once, so that its successor has its connections
// by the time that the failovers come.
ServerId Subscriptions::fanout_cache_of_slice(uint32_t slice) const {
  const Layout& layout = context_.layout;
  const uint32_t end = std::min((slice + 1) * cells_in_slice(context_), layout.cells());
  const Instant lately = context_.now() - context_.pace.after_return;
  uint32_t avoided = 0;
  for (uint32_t back = 1; back <= layout.cells(); ++back) {
    const CellId cell((end + layout.cells() - back) % layout.cells());
    const auto members = layout.servers_in(cell);
    const std::optional<ServerId> leader = ring_.leader_of(cell);
    for (const bool has_returned : {false, true}) {
      for (const ServerId member : members | std::views::reverse) {
        if (member == leader || membership_.is_dead(member) ||
            membership_.health_of(member) == Health::kSuspect ||
            (membership_.returned_at(member) > lately) != has_returned) {
          continue;
        }
        if (!avoided_.contains(member)) return member;
        if (++avoided == kMostAvoided) return context_.self;
      }
    }
  }
  return context_.self;
}

}  // namespace tenure::pod
