#include "pod/serving/daemon_stream.h"

#include <algorithm>
#include <utility>

#include "base/planted.h"

namespace tenure::pod {

Accepted DaemonStream::open(CallId id, const ServeCall& call, ServeSink sink) {
  const bool is_new = call.resume.empty();
  const uint64_t new_life = mix(call.nonce != 0 ? call.nonce : mix(context_.seed) + id.value);
  std::optional<Place> place = is_new ? Place{new_life} : decode<Place>(call.resume);
  // A daemon outlasts an upgrade, and release 0.4.0 gave it no `settled`.
  if (!place) place = decode<Place>(call.resume + encode(Epoch()));
  // No run comes near so many events, and their numbers must never wrap round.
  if (!place || place->events > uint64_t{INT64_MAX}) {
    return invalid("`resume` must be empty, or the last that a response has brought");
  }
  KeepAliveCall well{call.ttl, call.server, place->life, false, place->first_stamp};
  well.keeps_sets = call.keeps_sets;
  if (Accepted taken = daemons_.take(well); !taken) return taken;
  if (!is_new) place_among_watches(*place);

  const bool has_missed_nothing =
      planted(Bug::kServeResumesPastGap) ? place->life == place_.life : *place == place_;
  if (stream_) {
    // This Hello may have been held up, and the daemon may still be using the other stream.
    stream_->sink.ended(place->life == place_.life
                            ? Rejection{Rejection::Kind::kCrowdedOut, "the run has called again"}
                            : Rejection{Rejection::Kind::kInvalid, kOldRunMessage});
  }
  stream_.reset();
  if (!run_ || !has_missed_nothing || call.last_id != last_id_) {
    const uint64_t stamp = context_.clock.time().time_since_epoch() / 1us;
    // Numbers go on rising, so that no earlier place can pass for a later one.
    const uint64_t events = std::max(place->events, place_.events) + 1;
    place_ = {place->life, is_new ? stamp : place->first_stamp, mix(~context_.seed), events,
              place->settled};
    last_id_ = call.last_id;
    has_old_tenures_ = !is_new;
    told_dead_.assign(is_new ? 0 : context_.layout.servers(), std::nullopt);
    told_under_.reset();
    if (Accepted begun = begin_run(); !begun) return begun;
  }
  stream_ = Stream{id, std::move(sink)};
  daemons_.set_stream(DaemonSign::Stream::kOpen);
  ttl_ = call.ttl;
  keeps_sets_ = call.keeps_sets;
  abandon_at_ = kNever;
  return {};
}

// A run's watch never resumes, and would pass for the newest if the order of runs has been lost.
// The run is no older than any that has called here, or its hello would have been refused.
void DaemonStream::place_among_watches(const Place& place) {
  const uint64_t now_us = context_.clock.time().time_since_epoch() / 1us;
  const WallTime began(std::chrono::microseconds(std::min(place.first_stamp, now_us)));
  const Epoch own = place.settled != Epoch() ? place.settled : context_.layout.epoch_at(began);
  last_mark_ = std::max(last_mark_, own);
  services_.watches.meet_again(place.life, last_mark_);
}

Accepted DaemonStream::begin_run() {
  Accepted begun = run_.emplace(services_).begin(place_.life);
  if (!begun) run_.reset();
  return begun;
}

void DaemonStream::take(CallId id, ServeRequest request) {
  if (!is_open(id)) return;
  KeepAliveCall well{ttl_, context_.self, place_.life, request.leaving};
  well.age = request.age;
  well.is_followed_up = request.is_followed_up;
  well.keeps_sets = keeps_sets_;
  if (const Accepted taken = daemons_.take(well); !taken) return end(taken.error());
  if (request.leaving) return end(std::nullopt);
  if (request.id <= last_id_ && !request.is_bare()) {
    return end(
        invalid("a request that asks for something needs an `id` above the last, {}", last_id_)
            .error());
  }
  if (!request.has_more) last_id_ = std::max(last_id_, request.id);
  const Instant died_at = death_to_excuse(request.out_of_sync);
  run_->take(std::move(request), died_at);
}

// A daemon hears of a death before the view that excuses the server. Were its word passed on at
// once, every group would write records for what that one view is about to do.
Instant DaemonStream::death_to_excuse(std::span<const ServerId> servers) const {
  const auto has_died = [&](ServerId id) {
    return id.value < context_.layout.servers() && is_dead(id);
  };
  if (!keeps_sets_ || !context_.tuning.fails_over_early || !std::ranges::all_of(servers, has_died))
    return kLongAgo;
  Instant last = kLongAgo;
  for (const ServerId id : servers) last = std::max(last, membership_.died_at(id));
  return last;
}

void DaemonStream::resume(CallId id) {
  if (is_open(id)) stream_->has_room = true;
}

// By then its shards have failed over, so it has nothing to go on with.
void DaemonStream::cancel(CallId id) {
  if (!is_open(id)) return;
  stream_.reset();
  daemons_.set_stream(DaemonSign::Stream::kBroken);
  abandon_at_ = context_.now() + ttl_ + context_.pace.patience;
}

void DaemonStream::end(std::optional<Rejection> why) {
  if (stream_) stream_->sink.ended(std::move(why));
  stream_.reset();
  run_.reset();
}

void DaemonStream::begin_step() {
  if (run_) run_->begin_step();
}

Instant DaemonStream::advance() {
  if (run_ && run_->has_met_loss() && !run_->failure()) {
    has_old_tenures_ = true;
    if (const Accepted begun = begin_run(); !begun) end(begun.error());
    return context_.now();
  }
  if (!run_) return kNever;
  const Instant due = run_->advance();
  if (run_->failure() || context_.now() >= abandon_at_) {
    if (run_->failure()) daemons_.note_other_run();
    end(run_->failure());
    return kNever;
  }
  if (stream_ && stream_->has_room) tell();
  if (stream_ && !stream_->has_room && may_have_news() &&
      !std::exchange(stream_->has_asked_for_room, true)) {
    stream_->sink.has_more();
  }
  return std::min(due, abandon_at_);
}

bool DaemonStream::may_have_news() const {
  return run_->has_news() || told_under_ != membership_.version() || has_old_tenures_ ||
         place_.settled == Epoch();
}

void DaemonStream::tell() {
  ServeEvents events(place_.events);
  // No sooner, since the daemon can serve under its old tokens until then.
  if (run_->has_begun() && std::exchange(has_old_tenures_, false))
    events.add(ServeEvent::Kind::kLostAll);
  tell_of_servers(events);
  run_->tell(events);
  place_.events = events.last_number();
  const bool begins = run_->has_begun() && place_.settled == Epoch();
  if (std::exchange(stream_->is_answered, true) && events.empty() && !begins) return;
  if (run_->has_begun()) place_.settled = std::max(place_.settled, run_->settled());
  stream_->has_room = stream_->has_asked_for_room = false;
  stream_->sink.news({std::move(events), encode(place_)});
}

void DaemonStream::tell_of_servers(ServeEvents& events) {
  using enum ServeEvent::Kind;
  if (std::exchange(told_under_, membership_.version()) == membership_.version()) return;
  told_dead_.resize(context_.layout.servers(), false);
  const bool withholds_deaths = may_be_in_restart();
  for (ServerId server; server.value < told_dead_.size(); ++server) {
    const bool dead = is_dead(server);
    if (dead && withholds_deaths) {
      told_under_.reset();
      continue;
    }
    if (std::exchange(told_dead_[server.value], dead) == dead) continue;
    events.add(dead ? kDead : kAlive, {.server = server});
  }
}

// A server that is away for an announced restart has good copies. A process that has just started
// may have yet to get the map that announces it.
bool DaemonStream::may_be_in_restart() const {
  return context_.now() < has_map_by_ ||
         context_.layout.map().restart_left_at(context_.clock.time()) > 0ns;
}

// A daemon that is only slow to start with its pod has missed no write.
bool DaemonStream::is_dead(ServerId server) const {
  if (server == context_.self) return false;
  return membership_.is_dead(server) ||
         (!daemons_.is_cold() && daemons_.life_of(server) == Life::kDead);
}

}  // namespace tenure::pod
