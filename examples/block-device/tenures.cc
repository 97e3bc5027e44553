#include "tenures.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <utility>

namespace block {

std::string Tenures::run() {
  const auto or_null = [](const std::string& text) {
    return text.empty() ? nullptr : text.c_str();
  };
  const tenure_options options{.address = config_.pod.servers.at(server_).c_str(),
                               .server = server_,
                               .ttl_ms = static_cast<uint32_t>(config_.keepalive_ttl.count()),
                               .token = or_null(config_.pod.token),
                               .pod_id = or_null(config_.pod.pod_id),
                               .ca_file = or_null(config_.ca_file)};
  std::unique_lock lock(mutex_);
  link_ = tenure_open(&options);
  pollfd ready{.fd = tenure_fd(link_), .events = POLLIN};
  for (bool was_away = false;;) {
    tenure_event event{};
    int result = 0;
    while ((result = tenure_next(link_, &event)) > 0) take(event);
    const char* error = tenure_error(link_);
    if (result < 0) return error;
    if (!std::exchange(was_away, error != nullptr) && error != nullptr) {
      spdlog::warn("waiting for this server's process: {}", error);
    }
    lock.unlock();
    poll(&ready, 1, -1);
    lock.lock();
  }
}

void Tenures::take(const tenure_event& event) {
  if (event.kind == TENURE_DEAD) {
    deaths_[event.server] = Clock::now();
  } else if (event.kind == TENURE_ALIVE) {
    deaths_.erase(event.server);
  } else if (event.kind == TENURE_LOST_ALL) {
    for (State& volume : volumes_) {
      volume.tenure.has_lapsed = volume.tenure.token != 0;
      volume.has_news = true;
      volume.changed.notify_all();
    }
  } else if (event.shard < volumes_.size() && config_.volumes[event.shard].has_home(server_)) {
    State& volume = volumes_[event.shard];
    // A process that was paused may tell of a tenure from before an interim one.
    if (event.token < volume.interim_token) return;
    if (event.kind == TENURE_GAINED) volume.tenure = {event.token, event.set};
    if (event.kind == TENURE_LOST) volume.tenure = {};
    if (event.kind == TENURE_RELEASE) volume.tenure.is_wanted_back = true;
    if (event.kind == TENURE_DECIDED || event.kind == TENURE_REFUSED) volume.answer = event;
    if (event.kind == TENURE_REFUSED) volume.tenure.refused = event.id;
    const bool has_set = event.kind == TENURE_GAINED || event.kind == TENURE_CHANGED ||
                         event.kind == TENURE_DECIDED || event.kind == TENURE_REFUSED;
    if (has_set) volume.tenure.set = event.set;
    volume.has_news |= has_set || event.kind == TENURE_RELEASE;
    volume.changed.notify_all();
  } else if (event.kind == TENURE_RELEASE) {
    // It is none of this server's volumes, so no primary writes to a set that has this server.
    tenure_taken_over(link_, event.shard, event.token);
    tenure_release(link_, event.shard, event.token);
  }
}

Tenures::Tenure Tenures::of(uint32_t volume) {
  const std::lock_guard lock(mutex_);
  return volumes_[volume].tenure;
}

void Tenures::await_news(uint32_t volume, Clock::duration at_most) {
  std::unique_lock lock(mutex_);
  State& state = volumes_[volume];
  state.changed.wait_for(lock, at_most, [&] { return std::exchange(state.has_news, false); });
}

uint64_t Tenures::ask_for_set(uint32_t volume, uint64_t token, const tenure_set& set) {
  const std::lock_guard lock(mutex_);
  return send_change(volume, token, set);
}

uint64_t Tenures::send_change(uint32_t volume, uint64_t token, const tenure_set& set) {
  if (token != volumes_[volume].interim_token) return tenure_change_set(link_, volume, token, &set);
  interim_changes_[volume] = {.kind = TENURE_DECIDED,
                              .shard = volume,
                              .token = token,
                              .set = set,
                              .id = ++last_interim_id_};
  ++interim_changes_[volume].set.version;
  has_interim_change_.notify_one();
  return last_interim_id_;
}

void Tenures::ask_for_interim(uint32_t volume, uint64_t token) {
  const std::lock_guard lock(mutex_);
  volumes_[volume].asked_under = token;
}

bool Tenures::take_ask_for_interim(uint32_t volume) {
  const std::lock_guard lock(mutex_);
  const uint64_t token = std::exchange(volumes_[volume].asked_under, 0);
  return token != 0 && token == volumes_[volume].tenure.token;
}

void Tenures::note_pass(uint32_t volume) {
  const std::lock_guard lock(mutex_);
  volumes_[volume].passed_at = Clock::now();
}

Tenures::Clock::time_point Tenures::passed_at(uint32_t volume) {
  const std::lock_guard lock(mutex_);
  return volumes_[volume].passed_at;
}

std::vector<tenure_event> Tenures::await_interim_changes(Clock::duration at_most) {
  std::unique_lock lock(mutex_);
  has_interim_change_.wait_for(lock, at_most, [&] { return !interim_changes_.empty(); });
  std::erase_if(interim_changes_, [&](const auto& entry) {
    const State& state = volumes_[entry.first];
    return state.answer.id == entry.second.id || state.tenure.token != entry.second.token;
  });
  std::vector<tenure_event> changes;
  for (const auto& [volume, change] : interim_changes_) changes.push_back(change);
  return changes;
}

void Tenures::take_interim(const tenure_event& event) {
  const std::lock_guard lock(mutex_);
  State& state = volumes_[event.shard];
  if (event.kind != TENURE_GAINED) {
    if (event.token == state.tenure.token) take(event);
  } else if (event.token > std::max(state.interim_token, state.tenure.token)) {
    take(event);
    state.interim_token = event.token;
    state.tenure.is_interim = true;
  }
}

void Tenures::end_interim_if_overtaken(uint32_t volume, uint64_t version) {
  const std::lock_guard lock(mutex_);
  const State& state = volumes_[volume];
  if (!state.tenure.is_interim || version <= state.tenure.set.version) return;
  // It may be this primary's own change, whose answer will tell.
  const auto own = interim_changes_.find(volume);
  if (own != interim_changes_.end() && own->second.id != state.answer.id) return;
  take({.kind = TENURE_LOST, .shard = volume, .token = state.tenure.token});
}

Tenures::Verdict Tenures::change_set(uint32_t volume, uint64_t token, const tenure_set& set,
                                     Clock::duration patience) {
  std::unique_lock lock(mutex_);
  State& state = volumes_[volume];
  const uint64_t id = send_change(volume, token, set);
  state.changed.wait_for(lock, patience, [&] {
    return state.answer.id == id || state.tenure.token != token || state.tenure.has_lapsed;
  });
  if (state.answer.id != id) return Verdict::kUnknown;
  if (state.answer.kind == TENURE_DECIDED) return Verdict::kDecided;
  // Otherwise the primary has gone by an old set, and must begin again from the present one.
  return state.answer.set.version == set.version ? Verdict::kRefused : Verdict::kUnknown;
}

void Tenures::release(uint32_t volume, uint64_t token) {
  const std::lock_guard lock(mutex_);
  if (volumes_[volume].tenure.token == token) volumes_[volume].tenure = {};
  if (token != volumes_[volume].interim_token) tenure_release(link_, volume, token);
}

bool Tenures::has_died_since(uint32_t server, Clock::time_point time) {
  const std::lock_guard lock(mutex_);
  const auto death = deaths_.find(server);
  return death != deaths_.end() && death->second > time;
}

}  // namespace block
