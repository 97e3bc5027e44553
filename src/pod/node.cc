#include "pod/node.h"

#include "base/overloaded.h"
#include "pod/exchange.h"
#include "pod/front.h"
#include "pod/herald.h"
#include "pod/rescue.h"
#include "pod/steward.h"
#include "pod/watches.h"

namespace tenure::pod {

struct Node::Parts {
  Parts(const Layout& layout, const Tuning& tuning, ServerId self, uint64_t seed, Now now,
        Network& network, Observer& observer)
      : context(layout, tuning, self, seed, now, network, observer) {}

  template <typename Visit>
  void for_each_station(Visit visit) {
    visit(home);
    for (const auto& [cell, mission] : rescue.missions()) visit(*mission.station);
  }

  template <typename Condition>
  std::vector<GroupStatus> statuses_where(Condition condition) {
    std::vector<GroupStatus> groups;
    for_each_station([&](const Station& station) {
      for (const auto& office : station.offices()) {
        if (std::invoke(condition, *office)) groups.push_back(office->status());
      }
    });
    return groups;
  }

  Station* station_in(CellId cell) {
    if (cell == context.home) return &home;
    const auto mission = rescue.missions().find(cell);
    return mission == rescue.missions().end() ? nullptr : mission->second.station.get();
  }

  void deliver(const Path& from, Item item) {
    std::visit(Overloaded{[&](Signal& signal) {
                            if (!from.via) take(from.to, signal);
                          },
                          [&](Query& query) {
                            take({from, std::move(query)});
                          },
                          [&](Response& response) { asker.on_response(std::move(response)); },
                          [&](Referral& referral) { asker.on_referral(from, referral); },
                          [&](Order& order) { exchange.take(from, std::move(order)); },
                          [&](Delivery& delivery) { orders.on_delivery(std::move(delivery)); },
                          [&](Errand& errand) { relays.take(from, std::move(errand)); },
                          [&](ErrandDone& done) { relays.take(std::move(done)); },
                          [&](MapNews& news) { atlas.take(from, news); }, [](Forwarded&) {}},
               item);
  }

  void take(ServerId from, const Signal& signal) {
    atlas.hear_of(signal.map_version, from);
    if (signal.summary) gossip.on_summary(from, *signal.summary);
    if (!signal.summary && !signal.subscribe) home.alert();
    herald.on_signal(from, signal);
    news |= signal.summary.has_value();
  }

  void take(Inquiry inquiry) {
    const GroupId group = inquiry.query.group;
    if (const auto* census = std::get_if<CensusQuestion>(&inquiry.query.question)) {
      if (const Station* station = station_in(census->cell)) {
        courier.respond(inquiry, station->census());
      }
    } else if (group.value < context.layout.groups()) {
      Station* station = station_in(context.layout.cell_of(group));
      if (Office* office = station ? station->office(group) : nullptr)
        office->take(std::move(inquiry));
    }
  }

  // A clock that has been set back beats at once too.
  void keep_time() {
    Clock& clock = context.clock;
    if (std::chrono::abs(clock.last_beat() - last_beat) > clock.period() / 2) {
      beat();
    } else if (std::chrono::abs(clock.last_pulse() - last_pulse) < clock.pulse() / 2 ||
               may_rest()) {
      return;
    }
    pulse();
  }

  void beat() {
    const Duration late = context.clock.time() - (last_beat + context.clock.period());
    context.clock.beat(late);
    context.admission.note_beat(late);
    last_beat = context.clock.last_beat();
    for_each_station([](Station& station) { station.beat(); });
    herald.beat();
  }

  void pulse() {
    context.clock.correct();
    last_pulse = context.clock.last_pulse();
    for_each_station([&](Station& station) { station.pulse(is_attentive()); });
    for (const ServerId process : home.board().attendance().unaware_of_loss()) gossip.ask(process);
    gossip.pulse();
    herald.pulse();
    asker.pulse();
    front.pulse();
    pulse_for_map();
    news = true;
  }

  bool is_attentive() const { return is_on_duty() || herald.has_subscribers(); }

  bool may_rest() {
    return !is_attentive() && asker.open() == 0 && gossip.is_idle() && relays.is_idle() &&
           home.is_calm();
  }

  WallTime next_pulse() {
    const Clock& clock = context.clock;
    const WallTime next_beat = clock.last_beat() + clock.period();
    if (may_rest()) return next_beat + clock.stagger();
    const WallTime next = clock.last_pulse() + clock.pulse();
    return next_beat - next < clock.pulse() / 2 ? next_beat : next;
  }

  void pulse_for_map() {
    relays.pulse();
    if (relays.is_searching()) gossip.want_all();
    const bool is_speaker = home.speaker() == context.self;
    for_each_station([&](Station& station) {
      atlas.tend_notices(station.cell(), &station == &home ? is_speaker : station.leads());
    });
    steward.pulse(is_speaker);
  }

  void follow_map() {
    for_each_station([&](Station& station) {
      const auto [version, process] = station.board().take_newest_map();
      atlas.hear_of(version, process);
    });
    map_log.advance();
    std::optional<Layout> newer = atlas.take_newer();
    if (!newer) return;
    context.layout = *std::move(newer);
    context.observer.on_map(context.layout);
    context.roster.rearrange();
    gossip.rearrange();
    map_log.rearrange();
    for_each_station([](Station& station) { station.rearrange(); });
    news = true;
  }

  // Whoever seals, or may be about to, must know who is alive in the whole pod.
  bool is_on_duty() const {
    return home.leads() ||
           (home.speaker() == context.self && !home.board().has_just_gone_blind()) ||
           !rescue.missions().empty();
  }

  // What the cells that this process rescues, or visits because their messages are cut, came to.
  struct Abroad {
    Instant due = kNever;
    bool complete = true;
    bool news = false;
  };

  Abroad advance_abroad(bool had_news) {
    Abroad abroad;
    std::vector<CellId> visited;
    for (const auto& [cell, mission] : rescue.missions()) {
      const bool is_cut_off = gossip.cells().is_cut_off(cell);
      abroad.due = std::min(abroad.due, mission.station->advance(is_cut_off, had_news));
      if (is_cut_off || (context.has_hub() && gossip.cells().is_dead(cell)))
        visited.push_back(cell);
      if (!is_cut_off) continue;
      abroad.complete &= mission.station->board().attendance().is_complete();
      abroad.news |= mission.station->had_news();
    }
    herald.set_visited(std::move(visited));
    return abroad;
  }

  Instant advance() {
    follow_map();
    const Instant home_due = home.advance(is_attentive(), news);
    const bool had_news = news || home.had_news();
    const Abroad abroad = advance_abroad(had_news);
    if (had_news) {
      gossip.set_home_speaker(home.speaker());
      if (is_on_duty() || herald.is_hub()) gossip.want_all();
      rescue.review(is_on_duty());
    }
    watches.deliver();
    const Instant exchange_due = exchange.advance();
    const Instant orders_due = orders.advance();
    asker.advance();
    const Instant due =
        std::min({home_due, abroad.due, exchange_due, orders_due, gossip.advance(),
                  herald.advance(home.board().attendance().is_complete() && abroad.complete,
                                 home.is_sealing())});
    news = gossip.take_news();
    if (news) herald.call_for_rescue();
    news |= abroad.news;
    return due;
  }

  template <typename Begin>
  Node::Accepted accept(Begin begin) {
    const CallId id = context.next_call();
    return begin(id).map([id] { return id; });
  }

  Context context;
  Courier courier{context, [this](const Path& from, Item item) { deliver(from, std::move(item)); }};
  Gossip gossip{context};
  Herald herald{context, gossip};
  Relays relays{context, courier, gossip.cells()};
  Station home{context, courier, relays, context.home};
  Rescue rescue{context, courier, relays, gossip.cells()};
  Asker asker{context, courier, gossip};
  Front front{context, asker};
  Orders orders{context, courier, gossip};
  Exchange exchange{context, courier, asker, orders};
  Watches watches{context, asker, orders};
  WallTime last_beat = context.clock.last_beat() - context.clock.period();
  WallTime last_pulse = last_beat;
  bool news = false;  // Of who is alive.
  Atlas atlas{context, courier};
  MapLog map_log{context, relays, atlas};
  Steward steward{context, gossip.cells(), front, map_log};
};

Node::Node(const Layout& layout, const Tuning& tuning, ServerId self, uint64_t seed, Now now,
           Network& network, Observer& observer)
    : parts_(std::make_unique<Parts>(layout, tuning, self, seed, now, network, observer)) {}

Node::~Node() = default;

void Node::begin_step(Now now) {
  parts_->context.clock.begin_step(now);
  parts_->for_each_station([](Station& station) { station.begin_step(); });
}

Instant Node::end_step() {
  Parts& parts = *parts_;
  Clock& clock = parts.context.clock;
  parts.keep_time();
  Instant due;
  do {
    due = parts.advance();
    parts.context.memories.flush();
    parts.courier.flush();
  } while (parts.courier.receive_local() || parts.news || parts.courier.has_unannounced_mail());
  return clock.sleep_until(std::min(due, clock.instant_of(parts.next_pulse())));
}

void Node::note_arrears(Duration length) { parts_->context.admission.note_arrears(length); }

void Node::on_message(ServerId from, ByteView message) {
  if (from.value < parts_->context.layout.servers()) parts_->courier.receive({from}, message);
}

void Node::on_reply(ServerId memory, memory::Reply reply) {
  parts_->context.memories.on_reply(memory, std::move(reply));
}

Node::Accepted Node::propose(ProposeCall call, Done<Answers> done) {
  return parts_->accept(
      [&](CallId id) { return parts_->front.propose(id, call, std::move(done)); });
}

Node::Accepted Node::read(ReadCall call, Done<Answers> done) {
  return parts_->accept([&](CallId id) { return parts_->front.read(id, call, std::move(done)); });
}

Node::Accepted Node::status(Done<PodStatus> done) {
  return parts_->accept([&](CallId id) { return parts_->front.status(id, std::move(done)); });
}

Node::Accepted Node::recover(RecoverCall call, Done<Recovery> done) {
  return parts_->accept(
      [&](CallId id) { return parts_->front.recover(id, call, std::move(done)); });
}

Node::Accepted Node::read_log(LogCall call, Done<std::optional<LogPiece>> done) {
  return parts_->accept(
      [&](CallId id) { return parts_->front.read_log(id, call, std::move(done)); });
}

Node::Accepted Node::change(ChangeCall call, Done<Changed> done) {
  return parts_->accept(
      [&](CallId) { return parts_->steward.change(std::move(call), std::move(done)); });
}

Node::Accepted Node::watch(WatchCall call, WatchSink sink) {
  return parts_->accept(
      [&](CallId id) { return parts_->watches.begin(id, call, std::move(sink)); });
}

void Node::resume(CallId watch) { parts_->watches.resume(watch); }

void Node::cancel(CallId call) {
  parts_->front.cancel(call);
  parts_->watches.cancel(call);
}

bool Node::ready() const { return parts_->home.board().is_fit(); }

const Layout& Node::layout() const { return parts_->context.layout; }

Readiness Node::readiness() const {
  const Context& context = parts_->context;
  Readiness readiness{ready()};
  for (const GroupId group : context.layout.groups_in(context.home)) {
    if (context.roster.claim_on(group)) readiness.near_groups.push_back(group);
  }
  return readiness;
}

std::vector<GroupStatus> Node::led_groups() const { return parts_->statuses_where(&Office::claim); }

std::vector<GroupStatus> Node::refusing_groups() const {
  return parts_->statuses_where(&Office::is_refusing);
}

}  // namespace tenure::pod
