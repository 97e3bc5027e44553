#include "memory/host.h"

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/overloaded.h"

namespace tenure::memory {
namespace {

bool wants_place(const Verb& verb, bool wanted) {
  const auto* attach = std::get_if<Attach>(&verb);
  return attach != nullptr && attach->wanted == wanted;
}

// What an operation gets if its sender has no place, and is given none.
Status status_without_place(const Verb& verb) {
  if (wants_place(verb, false)) return Status::kOk;
  return wants_place(verb, true) ? Status::kNoPlace : Status::kNotAttached;
}

bool is_only_for_cpu(const Request& request) {
  return request.ops.size() == 1 && std::holds_alternative<Reconnect>(request.ops.front().verb);
}

uint32_t index_of(Place place, Lane lane) { return place * kLanes + static_cast<uint32_t>(lane); }

}  // namespace

Host::Host(const HostSettings& settings, Identity identity, Store& store, OnReply on_reply)
    : permission_cost_(settings.permission_cost),
      attach_cost_(settings.attach_cost),
      wall_clock_(settings.wall_clock),
      exited_process_(settings.exited_process),
      program_version_(settings.program_version),
      identity_(std::move(identity)),
      store_(store),
      on_reply_(std::move(on_reply)),
      places_(settings.owner, settings.residents, settings.timeout),
      regions_(identity_.incarnation, settings.piece_bytes, settings.keys_per_window, settings.seed,
               store, counters_) {}

HostInfo Host::info() const {
  return {.incarnation = identity_.incarnation,
          .forebears = identity_.forebears,
          .origin = identity_.origin,
          .disk_failing = store_.failing(),
          .remote_accessors = places_.remote_accessors(),
          .time = wall_clock_(),
          .disk = store_.disk(),
          .program_version = program_version_,
          .inventory = store_.inventory(),
          .short_of_room = store_.short_of_room(),
          .disk_hangs = sync_watch_.hangs(),
          .turned_away = places_.turned_away()};
}

void Host::receive(Sender from, Request request, Instant now) {
  if (dead()) return;
  if (request.ops.size() > kMaxOps || request.lane > Lane::kBoard) {
    ++counters_.requests_dropped;
    return;
  }
  route(Job(from, std::move(request), identity_.incarnation), now);
}

// Only an accessor with a place gets a queue, so any number of others cost the host no RAM.
void Host::route(Job job, Instant now) {
  std::optional<Place> place = places_.find(job.from.server);
  if (!place && hung_) return;
  while (!place && !job.done()) {
    if (wants_place(job.verb(), true)) place = admit(job, now);
    if (!place) job.complete(status_without_place(job.verb()));
  }
  if (place) places_.hear(*place, now);
  if (job.done()) return finish(std::move(job));

  const uint32_t index = index_of(*place, job.request.lane);
  Connection& connection = connections_[index];
  // A connection that is sound does not wait for the CPU, though the one who asked does.
  if (hung_ && !connection.broken && is_only_for_cpu(job.request)) return;
  if (connection.bytes >= kMaxQueuedBytes || connection.jobs.size() >= kMaxQueuedRequests) {
    ++counters_.requests_dropped;
    return;
  }
  connection.bytes += job.request_bytes;
  connection.jobs.push_back(std::move(job));
  waiting_ |= 1u << index;
}

// The place is taken at once and can be used when the cost is paid. So a refusal costs nothing, and
// a crowd of rescuers cannot make the line longer than the places.
std::optional<Place> Host::admit(const Job& job, Instant now) {
  const std::optional<Place> place = places_.choose(job.from.server, now);
  if (!place) {
    places_.turn_away(job.from.server, now);
    return std::nullopt;
  }
  if (places_.taken(*place)) evict(*place);
  const Instant opens_at = wait_in_line(attach_cost_, now);
  places_.take(*place, job.from.server, opens_at);
  for (const Lane lane : {Lane::kGroups, Lane::kBoard}) {
    connections_[index_of(*place, lane)].opens_at = opens_at;
  }
  ++counters_.attaches;
  counters_.max_remote_accessors =
      std::max<uint64_t>(counters_.max_remote_accessors, places_.remote_accessors().size());
  return place;
}

std::deque<Job> Host::vacate(Place place) {
  places_.vacate(place);
  regions_.clear_slots(place);
  std::deque<Job> jobs;
  for (const Lane lane : {Lane::kGroups, Lane::kBoard}) {
    waiting_ &= ~(1u << index_of(place, lane));
    Connection closed = std::exchange(connections_[index_of(place, lane)], {});
    std::ranges::move(closed.jobs, std::back_inserter(jobs));
  }
  for (Job& job : jobs) {
    if (!job.begun) continue;
    regions_.abandon(job);
    job.complete(Status::kNotAttached);
  }
  return jobs;
}

void Host::evict(Place place) {
  ++counters_.evictions;
  for (Job& job : vacate(place)) {
    while (!job.done()) job.complete(status_without_place(job.verb()));
    finish(std::move(job));
  }
}

// What was queued behind may attach again.
void Host::detach(Place place, Instant now) {
  for (Job& job : vacate(place)) route(std::move(job), now);
}

void Host::set_hung(bool hung) {
  if (std::exchange(hung_, hung) == hung) return;
  for (Connection& connection : connections_) {
    if (!connection.jobs.empty() && connection.due() == kNever) {
      connection.jobs.front().not_before = kLongAgo;
    }
  }
}

Instant Host::wait_in_line(Duration cost, Instant now) {
  line_free_ = std::max(line_free_, now) + cost;
  return line_free_;
}

Instant Host::advance(Instant now, uint64_t turns) {
  if (dead()) return kNever;
  store_.tend();
  release_held(now);
  uint32_t resting = 0;
  while (turns > 0 && (waiting_ & ~resting) != 0) {
    const uint32_t ready = waiting_ & ~resting;
    const uint32_t ahead = ready >> next_connection_ << next_connection_;
    const uint32_t index = std::countr_zero(ahead != 0 ? ahead : ready);
    next_connection_ = index + 1;
    if (serve(index, now)) {
      --turns;
    } else {
      resting |= 1u << index;
    }
    if (dead()) return kNever;
  }
  if (!held_.empty() && held_.back().until > sync_asked_) {
    sync_asked_ = store_.written();
    store_.sync();
  }
  // A store that had begun to fail before these replies were held will not say so again.
  release_held(now);
  return next_due(now);
}

bool Host::serve(uint32_t index, Instant now) {
  Connection& connection = connections_[index];
  TENURE_CHECK(!connection.jobs.empty() && places_.taken(index / kLanes));
  if (connection.due() > now) return false;
  const Place place = index / kLanes;
  Job& job = connection.jobs.front();
  if (place != kOwnerPlace && wants_place(job.verb(), false)) {
    detach(place, now);
    return true;
  }

  const bool must_wait = held_bytes_ >= kMaxHeldBytes && job.request.lane == Lane::kGroups;
  if (must_wait || take_turn(job, place, connection, now) == Turn::kStalled) {
    job.not_before = now + kStallPause;
  }
  if (job.done()) {
    if (connection.broken) job.reply.broken = job.request.lane;
    connection.bytes -= job.request_bytes;
    finish(std::move(job));
    connection.jobs.pop_front();
    TENURE_CHECK(connection.jobs.empty() == (connection.bytes == 0));
    if (connection.jobs.empty()) waiting_ &= ~(1u << index);
  }
  return true;
}

// A change of permission is a message to the host's CPU, and so needs no working connection.
Turn Host::take_turn(Job& job, Place place, Connection& connection, Instant now) {
  return std::visit(Overloaded{
                        [&](const Grant& grant) {
                          if (regions_.check(grant) == Status::kOk) places_.note_grant(place, now);
                          return change_permission(job, grant, now);
                        },
                        [&](const Reconnect&) { return reconnect(job, connection, now); },
                        [&](const Attach& attach) {
                          read_info(job, {.length = attach.wanted ? kInfoBytes : 0});
                          return Turn::kMoved;
                        },
                        [&](const auto&) { return access(job, place, connection); },
                    },
                    job.verb());
}

Turn Host::access(Job& job, Place place, Connection& connection) {
  const std::vector<Completion>& completions = job.reply.completions;
  const size_t completed = completions.size();
  const auto* read = std::get_if<Read>(&job.verb());
  Turn turn = Turn::kMoved;
  if (connection.broken) {
    job.complete(Status::kFlushed);
  } else if (read == nullptr) {
    const Address to = std::get<Write>(job.verb()).to;
    const Mark before = store_.written();
    turn = regions_.write(job, std::get<Write>(job.verb()), place);
    if (store_.durability() == Durability::kDisk && to.region < Region::kLog &&
        store_.written() != before) {
      buffers_written_[{to.space, to.region}] = store_.written();
    }
  } else if (read->from.region == Region::kInfo) {
    read_info(job, *read);
  } else if (read->from.region == Region::kLosses && !read->guard) {
    read_loss(job, *read);
  } else {
    turn = regions_.read(job, *read);
  }
  if (completions.size() > completed && (completions.back().status == Status::kRefused ||
                                         completions.back().status == Status::kInvalid)) {
    connection.broken = true;
    ++counters_.connections_broken;
  }
  return turn;
}

void Host::read_info(Job& job, const Read& read) const {
  if (read.length == 0) return job.complete(Status::kOk);
  if (!fits(read.from.offset, read.length, kInfoBytes) ||
      job.reply_bytes + read.length > kMaxReplyBytes) {
    return job.complete(Status::kInvalid);
  }
  HostInfo for_sender = info();
  for_sender.oldest_unanswered = oldest_unanswered(job.from.server);
  for_sender.exited_process = exited_process_();
  for_sender.unsynced = unsynced_buffers();
  for_sender.log_bytes = store_.size(read.from.space, Region::kLog);
  Bytes whole = encode(for_sender);
  if (whole.size() > kInfoBytes) {
    for_sender.unsynced.reset();
    whole = encode(for_sender);
  }
  TENURE_CHECK(whole.size() <= kInfoBytes);
  whole.resize(kInfoBytes);
  job.data = whole.substr(read.from.offset, read.length);
  job.complete(Status::kOk);
}

std::optional<std::vector<Buffer>> Host::unsynced_buffers() const {
  const Mark synced = store_.synced();
  const bool has_old = store_.durability() == Durability::kDisk && synced < found_written_;
  std::optional<std::vector<Buffer>> buffers =
      has_old ? store_.found_unsynced() : std::vector<Buffer>();
  if (!buffers) return std::nullopt;
  for (const auto& [buffer, written] : buffers_written_) {
    if (synced < written) buffers->push_back(buffer);
  }
  return buffers;
}

void Host::read_loss(Job& job, const Read& read) const {
  if (read.length == 0) return job.complete(Status::kOk);
  if (read.length != kLossBytes || read.from.offset > kMaxLogBytes ||
      job.reply_bytes + read.length > kMaxReplyBytes) {
    return job.complete(Status::kInvalid);
  }
  const std::optional<Loss> loss = store_.next_loss(read.from.space, read.from.offset);
  if (!loss) return job.complete(Status::kUnreachable);
  put_fixed(job.data, loss->from);
  put_fixed(job.data, loss->to);
  job.complete(Status::kOk);
}

std::optional<OpId> Host::oldest_unanswered(ServerId accessor) const {
  for (const Held& held : held_) {
    if (held.job.from.server == accessor) return held.job.request.ops.front().id;
  }
  // What waits for a CPU that has hung is as good as lost.
  const std::optional<Place> place = places_.find(accessor);
  if (!place || hung_) return std::nullopt;
  const std::deque<Job>& jobs = connections_[index_of(*place, Lane::kGroups)].jobs;
  return jobs.empty() ? std::nullopt : std::optional(jobs.front().request.ops.front().id);
}

Turn Host::reconnect(Job& job, Connection& connection, Instant now) {
  if (connection.broken && hung_) {
    job.not_before = kNever;
  } else if (std::exchange(connection.broken, false)) {
    connection.opens_at = wait_in_line(attach_cost_, now);
  } else {
    job.complete(Status::kOk);
  }
  return Turn::kMoved;
}

// A grant that is sure to be refused changes no permission, and so costs nothing.
Turn Host::change_permission(Job& job, const Grant& grant, Instant now) {
  if (hung_) {
    job.not_before = kNever;
    return Turn::kMoved;
  }
  if (!job.permission_paid && regions_.check(grant) == Status::kOk) {
    job.permission_paid = true;
    job.not_before = wait_in_line(permission_cost_, now);
    if (job.not_before > now) return Turn::kMoved;
  }
  return regions_.grant(job, grant);
}

Instant Host::next_due(Instant now) const {
  Instant due = kNever;
  for (uint32_t left = waiting_; left != 0; left &= left - 1) {
    due = std::min(due, connections_[std::countr_zero(left)].due());
  }
  return std::max(due, now);
}

void Host::finish(Job job) {
  TENURE_CHECK(job.done());
  // Even a job that changed nothing waits behind those held, to keep a grant's replies in order.
  const bool hold = job.must_sync && store_.durability() == Durability::kDisk &&
                    (!held_.empty() || store_.synced() < store_.written());
  if (!hold) return reply_to(job);
  held_bytes_ += job.request_bytes + job.reply_bytes;
  held_.push_back({store_.written(), std::move(job)});
}

void Host::release_held(Instant now) {
  const size_t were_held = held_.size();
  for (; !held_.empty(); held_.pop_front()) {
    auto& [until, job] = held_.front();
    if (store_.synced() < until) {
      if (!store_.failing()) break;
      regions_.retract(job);
    }
    held_bytes_ -= job.request_bytes + job.reply_bytes;
    reply_to(job);
  }
  TENURE_CHECK(!held_.empty() || held_bytes_ == 0);
  sync_watch_.note(now, !held_.empty(), held_.size() < were_held);
}

void Host::reply_to(Job& job) {
  if (!job.request.wants_reply) return;
  job.reply.time = wall_clock_();
  on_reply_(job.from, std::move(job.reply));
}

}  // namespace tenure::memory
