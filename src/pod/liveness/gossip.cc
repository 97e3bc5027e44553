#include "pod/liveness/gossip.h"

#include <algorithm>

namespace tenure::pod {
namespace {

// However much changes, waves are so far apart that about this many are sent one in each beat.
constexpr int kListenersInBeat = 48;
// With its route, a server takes 48 bytes at most, unless something is far out of the ordinary.
constexpr uint32_t kServersInSignal = kMaxSignalBytes / 48;

}  // namespace

void Gossip::take(ServerId from, const Signal& signal) {
  // While much is changing, everyone is a little out of date, and the news is on its way.
  const bool is_calm = !has_recent_changes();
  // Even in a reply: a cell that has started afresh hears of an old route only from those who go by
  // it, and their probes carry only their own cell's routes.
  for (const Route& route : signal.routes) {
    if (is_calm && routes_.contradicts(route)) answers_[from].groups.insert(route.group);
  }
  // A reply's reports get no answer, or two who cannot agree would never stop. But a sender that
  // is still taken for dead must hear that, since only it can issue a later stamp.
  if (signal.kind == Signal::Kind::kReply) {
    if (is_death(membership_.health_of(from))) answers_[from].servers.insert(from);
    return prober_.on_reply(from);
  }

  Answer& answer = answers_[from];
  for (const Report& report : signal.reports) {
    if (!membership_.contradicts(report)) continue;
    // Only the victim can issue a later stamp, and it must do so before that obituary spreads.
    if (membership_.may_bury_newer_run(report))
      answers_[report.server].servers.insert(report.server);
    const bool is_slander =
        report.health != Health::kAlive && membership_.health_of(report.server) == Health::kAlive;
    if (is_calm || is_slander) answer.servers.insert(report.server);
  }
  answer.is_reply |= signal.kind == Signal::Kind::kProbe || membership_.owes_sign();
}

// However many signals have piled up, each sender gets one.
void Gossip::send_answers() {
  for (const auto& [process, answer] : std::exchange(answers_, {})) {
    Signal signal = answer.is_reply ? own_cell(Signal::Kind::kReply) : Signal{};
    // A route may name a server that only a newer map has.
    signal.map_version = context_.layout.map().version;
    for (const ServerId server : answer.servers) {
      signal.reports.push_back(membership_.report_of(server));
    }
    for (const GroupId group : answer.groups) signal.routes.push_back(routes_.of(group));
    if (!signal.reports.empty() || !signal.routes.empty()) send(process, encode(Item(signal)));
  }
}

Instant Gossip::advance(bool leads) {
  send_answers();
  if (const std::vector<ServerId> probed = prober_.take_due(); !probed.empty()) {
    const Bytes probe = encode(Item(own_cell(Signal::Kind::kProbe)));
    for (const ServerId process : probed) send(process, probe);
  }
  if (std::exchange(seen_version_, version()) != version()) {
    changes_recent_until_ = context_.now() + context_.pace.timeout;
  }
  const bool has_beaten = std::exchange(has_beaten_, false);
  if (has_beaten) {
    editions_at_beats_.pop_front();
    editions_at_beats_.push_back(news_.publish());
  }
  if (!leads) {
    listeners_.clear();
    return kNever;
  }
  if (has_beaten) tell_next();
  is_wave_due_ |= has_beaten || sent_version_ != version();
  if (!is_wave_due_) return kNever;
  if (context_.now() < next_wave_at_) return next_wave_at_;
  send_wave();
  return is_wave_due_ ? std::max(next_wave_at_, context_.now()) : kNever;
}

std::vector<ServerId> Gossip::audience() const {
  std::vector<ServerId> audience = ring_.neighbours();
  std::ranges::remove_copy(context_.layout.servers_in(context_.home), std::back_inserter(audience),
                           context_.self);
  return audience;
}

void Gossip::send_wave() {
  is_wave_due_ = false;
  sent_version_ = version();
  const uint64_t edition = news_.publish();
  const std::vector<ServerId> audience = this->audience();
  const std::vector<ServerId> passed_over = passed_over_in(audience);
  std::map<uint64_t, std::vector<Bytes>> datagrams;  // By the edition that they follow.
  const auto before = std::exchange(listeners_, {});
  int behind = 0;
  for (const ServerId process : audience) {
    if (membership_.is_dead(process)) continue;
    // One that has just begun to lead has missed what went to a dead leader.
    uint64_t has = before.contains(process) ? before.at(process) : editions_at_beats_.front();
    if (news_.has_joined_since(process, has)) has = 0;
    const bool waits = std::ranges::count(passed_over, process) > 0;
    listeners_[process] = waits ? has : edition;
    if (has == edition) continue;
    ++behind;
    is_wave_due_ |= waits;
    if (waits) continue;
    const auto [entry, is_new] = datagrams.try_emplace(has);
    if (is_new) entry->second = in_datagrams(news_.since(has));
    for (const Bytes& datagram : entry->second) {
      send(process, datagram);
      // Of the first signals to a new run of a process, the fabric may deliver only the last.
      if (has == 0 && entry->second.size() > 1) network_.leave(process, datagram);
    }
  }
  // After a calm, a beat's worth may follow each other at once.
  next_wave_at_ = std::max(next_wave_at_, context_.now() - context_.pace.beat) +
                  context_.pace.beat * behind / kListenersInBeat;
}

// News needs one hop at each scale of the ring, in any order. So while waves follow each other,
// each goes to one scale, and the news is hardly slower for a third of the datagrams.
std::vector<ServerId> Gossip::passed_over_in(std::span<const ServerId> audience) {
  if (context_.now() >= next_wave_at_ + context_.pace.beat) return {};
  std::vector<ServerId> neighbours;
  std::ranges::copy_if(audience, std::back_inserter(neighbours),
                       [&](ServerId id) { return context_.layout.cell_of(id) != context_.home; });
  scale_in_turn_ =
      (scale_in_turn_ + 1) * Ring::kFanOut < neighbours.size() ? scale_in_turn_ + 1 : 0;
  const auto first = neighbours.begin() + scale_in_turn_ * Ring::kFanOut;
  neighbours.erase(first, first + std::min<size_t>(Ring::kFanOut, neighbours.end() - first));
  return neighbours;
}

void Gossip::tell_own_cell() {
  const Bytes news = encode(Item(own_cell(Signal::Kind::kNews)));
  for (const ServerId member : context_.layout.servers_in(context_.home)) {
    if (member != context_.self && !membership_.is_dead(member)) send(member, news);
  }
}

void Gossip::tell_route(ServerId to, GroupId group) {
  const std::optional<ServerId> leader = routes_.leader_of(group);
  if (to != context_.self && leader && leader != context_.self) answers_[to].groups.insert(group);
}

void Gossip::tell_next_cells() {
  const Layout& layout = context_.layout;
  const Bytes news = encode(Item(own_cell(Signal::Kind::kNews)));
  for (uint32_t distance = 1; distance <= std::min(Ring::kFanOut, layout.cells() - 1); ++distance) {
    const CellId cell((context_.home.value + distance) % layout.cells());
    for (const ServerId member : layout.servers_in(cell)) send(member, news);
  }
}

// Over a connection, whose closing will be the first hint of an exit at either end. But after a
// mass fault most neighbours are new, and dialling them all can wait.
void Gossip::tell_next() {
  const std::vector<ServerId> listeners = audience();
  if (listeners.empty()) return;
  const uint32_t parts = (view_size() + kServersInSignal - 1) / kServersInSignal;
  const uint32_t part = ++turn_ / listeners.size() % parts;
  const ServerId listener = listeners[turn_ % listeners.size()];
  Bytes message = encode(Item(part_of_view(part * kServersInSignal, kServersInSignal)));
  const bool is_far = context_.layout.cell_of(listener) != context_.home;
  is_far&& has_recent_changes() ? send(listener, std::move(message))
                                : network_.leave(listener, std::move(message));
}

Signal Gossip::own_cell(Signal::Kind kind) const {
  Signal signal{.kind = kind, .map_version = context_.layout.map().version};
  for (const ServerId member : context_.layout.servers_in(context_.home)) {
    signal.reports.push_back(membership_.report_of(member));
  }
  for (const GroupId group : context_.layout.groups_in(context_.home)) {
    signal.routes.push_back(routes_.of(group));
  }
  return signal;
}

void Gossip::send(ServerId to, Bytes message) {
  if (message.size() > kMaxSignalBytes) return network_.send(to, std::move(message));
  network_.signal(to, std::move(message));
}

// The servers and the groups that have those numbers.
Signal Gossip::part_of_view(uint32_t first, uint32_t count) const {
  const Layout& layout = context_.layout;
  Signal signal{.map_version = layout.map().version};
  for (uint32_t i = first; i < first + count; ++i) {
    if (i < layout.servers()) signal.reports.push_back(membership_.report_of(ServerId(i)));
    if (i < layout.groups()) signal.routes.push_back(routes_.of(GroupId(i)));
  }
  return signal;
}

std::vector<Bytes> Gossip::in_datagrams(const Signal& signal) const {
  const auto slice = [](const auto& all, size_t first) {
    return std::vector(all.begin() + std::min(first, all.size()),
                       all.begin() + std::min(first + kServersInSignal, all.size()));
  };
  std::vector<Bytes> datagrams;
  const size_t size = std::max(signal.reports.size(), signal.routes.size());
  for (size_t first = 0; first < size; first += kServersInSignal) {
    datagrams.push_back(encode(Item(Signal{.reports = slice(signal.reports, first),
                                           .routes = slice(signal.routes, first),
                                           .map_version = context_.layout.map().version})));
  }
  return datagrams;
}

}  // namespace tenure::pod
