#include "pod/exchange.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostCounters = 512;
constexpr size_t kMostHeldAtCounter = 2 * kMaxServers;
// In pages that no order is waiting for.
constexpr size_t kMostEntriesKept = 1 << 21;
// So that beats stay on time.
constexpr size_t kEntriesInStep = 1 << 16;

}  // namespace

// An order that is dropped comes again, and in the end goes elsewhere.
void Exchange::take(const Path& from, Order order) {
  Counter* counter = is_sound(order) ? counter_for(order) : nullptr;
  if (!counter || std::max(counter->held.size(), counter->early.size()) >= kMostHeldAtCounter) {
    return;
  }
  const OrderId id = order.id;
  const Instant due = context_.now() + std::clamp(order.within, 0ns, context_.tuning.patience * 4);
  if (counter->page) {
    counter->page->want(order.groups);
  } else {
    counter->early.insert(id);
  }
  counter->held.insert_or_assign(id, Held{from, std::move(order), due});
  counter->used_at = context_.now();
  counter->due = kLongAgo;
}

bool Exchange::is_sound(const Order& order) const {
  const size_t most_primaries = order.from_leaders ? kCellSize : 1;
  return order.groups.fits(context_.layout.groups()) && !order.primaries.empty() &&
         order.primaries.size() <= most_primaries;
}

// The cell-mates of an order's primary are about to ask for the same.
std::vector<int32_t> Exchange::widen(const Order& order) const {
  if (order.from_leaders) return {};
  const Layout& layout = context_.layout;
  const ServerId primary(order.primaries.front());
  if (primary.value >= layout.servers() || layout.is_removed(primary)) return order.primaries;
  std::vector<int32_t> primaries;
  for (const ServerId mate : layout.servers_in(layout.cell_of(primary))) {
    primaries.push_back(mate.value);
  }
  return primaries;
}

Exchange::Counter* Exchange::counter_for(const Order& order) {
  std::vector<int32_t> primaries = widen(order);
  Instant opens_at = context_.now();
  auto found = counters_.end();
  for (auto counter = counters_.begin(); counter != counters_.end(); ++counter) {
    if (counter->topic != order.topic || counter->primaries != primaries) continue;
    // "Newest" is true only of what leaders are asked after the watch began. Counters for it open
    // one after another, so that a thousand watches that begin together need only a few.
    opens_at = std::max(opens_at, counter->opens_at + linger());
    if (!order.topic.is_newest() || !counter->page || counter->early.contains(order.id)) {
      found = counter;
      if (counter->page) break;
    }
  }
  if (found != counters_.end()) {
    counters_.splice(counters_.end(), counters_, found);
  } else if (counters_.size() < kMostCounters) {
    counters_.push_back({order.topic, std::move(primaries), opens_at});
  } else {
    return nullptr;
  }
  return &counters_.back();
}

Instant Exchange::advance() {
  Instant due = kNever;
  size_t entries_sent = 0;
  for (Counter& counter : counters_) {
    if (!counter.page && context_.now() >= counter.opens_at) {
      counter.page =
          std::make_unique<Page>(context_, asker_, orders_, counter.topic, counter.primaries);
      for (const auto& [id, held] : counter.held) counter.page->want(held.order.groups);
    }
    if (counter.page && (counter.page->take_news() || context_.now() >= counter.due)) {
      serve(counter, entries_sent);
    }
    due = std::min(due, counter.page ? counter.due : counter.opens_at);
  }
  close_idle();
  return due;
}

// An order waits for all of its groups, so that it takes one message. But a group that is late, or
// stuck, must not hold up the others for long.
void Exchange::serve(Counter& counter, size_t& entries_sent) {
  const Instant now = context_.now();
  const GroupSet& known = counter.page->known();
  counter.due = kNever;
  for (auto next = counter.held.begin(); next != counter.held.end();) {
    auto& [from, order, due] = next->second;
    if (!(order.groups & known).empty()) due = std::min(due, now + linger());
    if ((order.groups - known).empty()) due = now;
    if (now < due || entries_sent >= kEntriesInStep) {
      counter.due = std::min(counter.due, due);
      ++next;
      continue;
    }
    Delivery delivery = counter.page->fill(order);
    for (const auto& shards : delivery.shards) entries_sent += shards.size();
    courier_.send(from, encode(Item(std::move(delivery))));
    counter.used_at = now;
    next = counter.held.erase(next);
  }
}

void Exchange::close_idle() {
  size_t entries = 0;
  size_t idle = 0;
  for (auto counter = counters_.end(); counter != counters_.begin();) {
    if (!(--counter)->held.empty()) continue;
    entries += counter->page->entries();
    // The newest stays whatever its size, since the next order is likely to be for it.
    const bool has_room = ++idle == 1 || (entries <= kMostEntriesKept && idle <= kMostCounters / 2);
    if (has_room && context_.now() - counter->used_at < context_.tuning.patience) continue;
    counter = counters_.erase(counter);
  }
}

Duration Exchange::linger() const {
  return std::min(context_.layout.shape().epoch / 4, context_.tuning.timeout / 2);
}

}  // namespace tenure::pod
