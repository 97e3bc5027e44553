#include "host.h"

#include <fmt/core.h>
#include <sys/epoll.h>

#include <array>
#include <random>

#include "base/huge_pages.h"

namespace tenure::replica {
namespace {

using serve::Clock;

// A user who works through many actions is well, and the pod must hear that.
constexpr auto kMostBetweenHearings = 1ms;
// The first shards of a large failover are fenced while the rest are still being read.
constexpr size_t kMostEventsInStep = 4096;
// Enough for a user who finishes jobs at once to get a call's answer in the same turn.
constexpr int kMostStepsInTurn = 4;
constexpr int kMostActionsInTurn = 4096;

uint64_t random_number() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

Options core_options(const tenure_replica_options& given) {
  Options options{
      .self = ServerId(given.pod.server), .seed = random_number(), .advise = prefer_huge_pages};
  if (given.min_copies != 0) options.min_copies = given.min_copies;
  if (given.patience_ms != 0) options.patience = std::chrono::milliseconds(given.patience_ms);
  if (given.most_fills != 0) options.most_fills = given.most_fills;
  options.sets_copies_aside = given.sets_copies_aside;
  if (given.serves != nullptr) {
    options.serves = [serves = given.serves, context = given.context](uint32_t shard, Epoch born) {
      return serves(context, shard, born.value);
    };
  }
  return options;
}

tenure_options keeping_sets(tenure_options options) {
  options.keeps_sets = true;
  return options;
}

// The core keeps a row for every id up to the highest.
bool names_only_possible_servers(const tenure_event& event) {
  const auto is_possible = [](uint32_t server) { return server < kMaxServers; };
  const bool is_about_peer = event.kind == TENURE_DEAD || event.kind == TENURE_ALIVE;
  return (!is_about_peer || is_possible(event.server)) &&
         std::ranges::all_of(std::span(event.set.servers, event.set.count), is_possible) &&
         std::ranges::all_of(std::span(event.homes, event.home_count), is_possible);
}

Event event_from_c(const tenure_event& event) {
  const tenure_set& set = event.set;
  return {static_cast<Event::Kind>(event.kind),
          event.shard,
          Epoch(event.token),
          {.version = set.version,
           .members = Servers(set.servers, set.servers + set.count),
           .homes = Servers(event.homes, event.homes + event.home_count),
           .lost_through = Epoch(set.lost_through),
           .born = Epoch(set.born),
           .is_new = set.is_new || set.version == 0,
           .is_in_doubt = set.in_doubt},
          ServerId(event.server)};
}

}  // namespace

Host::Host(const tenure_replica_options& options)
    : server_(options.pod.server),
      tells_events_(options.tells_events),
      core_(core_options(options)),
      link_(keeping_sets(options.pod)),
      caller_(server_, random_number()) {
  if (const serve::Tried<> opened = open(options); !opened) error_ = opened.error().why;
  has_ended_ = !error_.empty();
  poller_.set_timer({});
  core_.begin_step({});
}

serve::Tried<> Host::open(const tenure_replica_options& options) {
  if (serve::Tried<> opened = poller_.open(); !opened) return opened;
  if (link_.endpoint().resolver == nullptr) return serve::trouble(link_.error());
  const char* const others = options.other_addresses != nullptr ? options.other_addresses : "";
  if (serve::Tried<> opened = caller_.open(link_.endpoint(), others); !opened) return opened;
  for (const int inner : {link_.descriptor(), caller_.descriptor()}) {
    epoll_event interest{.events = EPOLLIN, .data = {.fd = inner}};
    if (::epoll_ctl(descriptor(), EPOLL_CTL_ADD, inner, &interest) < 0)
      return serve::trouble(last_error());
  }
  return {};
}

void Host::end_unless(const Result<>& may_go_on) {
  if (may_go_on || std::exchange(has_ended_, true)) return;
  error_ = may_go_on.error();
  poller_.set_timer({});
}

void Host::finish(uint64_t job, Data result, bool is_last) {
  if (const std::optional<JobId> id = actions_.close_job(job))
    return core().finish(*id, std::move(result), is_last);
  actions_.add_log(fmt::format(
      "tenure_replica_finish was given {}, which is no open job. Finish each job once, by its `id`",
      job));
}

// A user who comes with an input has most likely not been woken by the pod. If the pod has news
// too, the descriptor stays readable, and the user comes again without one.
//
// A turn lasts until this returns 0. Only then does the user read its sockets, so a turn is
// short, and ends with a tick. Otherwise reports that lie unread would count as silence.
int Host::next(tenure_action& action) {
  while (!has_ended_) {
    const Clock::time_point now = Clock::now();
    if (now >= heard_at_ + kMostBetweenHearings ||
        (std::exchange(is_at_rest_, false) && !has_input_))
      hear_pod(now);
    if (has_ended_) break;
    const bool has_work = has_input_ || !actions_.empty() || now >= tick_due_;
    const bool is_turn_over = turn_.actions == kMostActionsInTurn ||
                              (actions_left_ == 0 && turn_.steps >= kMostStepsInTurn);
    if (!has_work || is_turn_over) {
      // A new time wakes also a user who waits for edges.
      poller_.set_timer(has_work ? now : tick_due_);
      is_at_rest_ = true;
      turn_ = {};
      return 0;
    }
    if (actions_left_ == 0) take_step(now);
    if (actions_left_ == 0) continue;
    --actions_left_;
    ++turn_.actions;
    action = actions_.pop();
    return 1;
  }
  return -1;
}

void Host::hear_pod(Clock::time_point now) {
  heard_at_ = now;
  std::array<epoll_event, 3> ready{};
  const int count = ::epoll_wait(descriptor(), ready.data(), ready.size(), 0);
  for (const epoll_event& one : std::span(ready).first(std::max(count, 0))) {
    if (one.data.fd == link_.descriptor()) take_events();
    if (one.data.fd != caller_.descriptor()) continue;
    PodCaller::News news = caller_.advance();
    if (news.facts.first_pod) end_unless(core().take(news.facts));
    for (const LookupAnswer& answer : news.found) core().take(answer);
    for (const auto& [call, verdict] : news.judged) core().take(call, verdict);
    if (!news.trouble.empty()) actions_.add_log(std::move(news.trouble));
  }
}

void Host::take_events() {
  events_.clear();
  int got = 0;
  for (tenure_event event; events_.size() < kMostEventsInStep && (got = link_.next(event)) > 0;) {
    if (!names_only_possible_servers(event))
      return end_unless(fail("its process has named a server that no pod can have"));
    events_.push_back(event_from_c(event));
    if (tells_events_) actions_.add_note(event);
  }
  if (got > 0) link_.wake();
  has_ended_ |= got < 0;
  if (const auto place = link_.take_place()) {
    end_unless(core().take(PodFacts{place->first_pod, place->machine}));
    caller_.note_machine(place->machine);
  }
  caller_.note_link(link_.error() == nullptr);
  if (!events_.empty()) core().take(events_);
}

// A tick belongs to the first step that begins once it is due.
void Host::take_step(Clock::time_point now) {
  Output& output = core_.end_step();
  const Clock::time_point due(output.next_step.time_since_epoch());
  ask(output.stream);
  if (!output.stream.empty()) heard_at_ = {};  // A hearing is also what sends it.
  caller_.add(output);
  actions_.add(server_, output);
  actions_left_ = actions_.size();
  const bool had_tick = std::exchange(step_has_tick_, now >= due);
  turn_.steps = had_tick ? kMostStepsInTurn : turn_.steps + 1;
  has_input_ = step_has_tick_;
  tick_due_ = due;
  core_.begin_step(Instant(now.time_since_epoch()));
}

void Host::ask(const StreamRequest& request) {
  for (const SetChange& change : request.changes) {
    tenure_set set{.version = change.version,
                   .lost_through = change.lost_through.value,
                   .count = static_cast<uint32_t>(change.members.size())};
    static_assert(kMostMembers == TENURE_MAX_SERVERS);
    std::ranges::transform(change.members, set.servers, &ServerId::value);
    link_.change_set(change.shard, change.token.value, set);
  }
  for (const auto& [shard, token] : request.taken_over) link_.taken_over(shard, token.value);
  for (const auto& [shard, token] : request.releases) link_.release(shard, token.value);
  for (const auto& [shard, token] : request.resignations) link_.resign(shard, token.value);
}

}  // namespace tenure::replica
