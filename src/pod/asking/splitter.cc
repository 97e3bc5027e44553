#include "pod/asking/splitter.h"

#include <algorithm>

#include "base/check.h"
#include "base/recovery_words.h"

namespace tenure::pod {
namespace {

constexpr size_t kMostEntriesOpen = 8 * kMaxCallEntries;
constexpr size_t kMostQueriesOpen = 1 << 20;
// The API promises that a call of so many is taken whole.
constexpr size_t kMostEntriesInQuery = 1 << 16;
// A leader answers these as they arrive, in one step.
constexpr size_t kMostFarEntriesInQuery = 1 << 13;
constexpr uint32_t kNoPart = UINT32_MAX;

void fill_in(Answers& answers, std::span<const uint32_t> entries, const Values& values,
             Outcome if_undecided) {
  if (values.values.size() != entries.size()) return;
  for (size_t i = 0; i < entries.size(); ++i) {
    answers.outcomes[entries[i]] = Outcome::kDecided;
    answers.epochs[entries[i]] = values.epoch.value;
    answers.primaries[entries[i]] = values.values[i].primary;
    answers.tags[entries[i]] = values.values[i].tag;
  }
  for (const auto& [i, epoch] : values.later) {
    if (i < entries.size()) answers.epochs[entries[i]] = epoch.value;
  }
  for (const uint32_t i : values.undecided) {
    if (i < entries.size()) answers.outcomes[entries[i]] = if_undecided;
  }
  for (const uint32_t i : values.refused) {
    if (i >= entries.size()) continue;
    answers.outcomes[entries[i]] = Outcome::kRefused;
    answers.primaries[entries[i]] = ownership::kNoPrimary;
    answers.tags[entries[i]] = 0;
  }
}

// The map's log is looked at only now and then, and a memory may have been emptied since.
void strike_lost_votes(PodStatus& pod) {
  if (!pod.map) return;
  for (const auto& [memory, incarnation] : std::exchange(pod.map->voters, {})) {
    if (memory.value >= pod.servers.size()) continue;
    const ServerStatus& server = pod.servers[memory.value];
    if (!server.memory_up || server.incarnation == incarnation) continue;
    std::erase(pod.map->voting, memory);
    pod.map->trouble += fmt::format("{}memory {} has not been seen to vote since it restarted",
                                    pod.map->trouble.empty() ? "" : ", ", memory);
  }
}

}  // namespace

Splitter::Splitter(const Context& context, const Membership& membership, const Admission& admission,
                   Router& router, const Watermarks& watermarks)
    : context_(context),
      membership_(membership),
      admission_(admission),
      router_(router),
      watermarks_(watermarks),
      part_of_group_(context.layout.groups(), kNoPart) {}

Accepted Splitter::propose(CallId id, const ProposeCall& call, std::function<void(Answers)> done) {
  const Layout& layout = context_.layout;
  if (call.primaries.size() != call.shards.size() || call.tags.size() != call.shards.size()) {
    return invalid("shards, primaries and tags must be equally long, not {}, {} and {}",
                   call.shards.size(), call.primaries.size(), call.tags.size());
  }
  if (!call.lost_through.empty() && call.lost_through.size() != call.shards.size()) {
    return invalid("lost_through must be empty or as long as shards, not {} and {}",
                   call.lost_through.size(), call.shards.size());
  }
  if (!call.born.empty() && call.born.size() != call.shards.size()) {
    return invalid("born must be empty or as long as shards, not {} and {}", call.born.size(),
                   call.shards.size());
  }
  if (call.epoch == Epoch(0)) return invalid("there is no epoch 0: the first is 1");
  for (const int32_t primary : call.primaries) {
    if (static_cast<uint32_t>(primary) >= layout.servers()) {
      return unknown_server(layout, primary);
    }
  }

  const auto request = [&](const Part& part) {
    ProposeRequest propose{call.epoch, call.at_once};
    propose.proposals.reserve(part.entries.size());
    for (const uint32_t entry : part.entries) {
      propose.add(
          {layout.index_of_shard(call.shards[entry]), {call.primaries[entry], call.tags[entry]}},
          call.known_loss(entry));
      if (!call.born.empty()) propose.born.push_back(call.born[entry]);
    }
    return propose;
  };
  return begin(id,
               {call.epoch, call.shards, !call.at_once, call.deadline, call.modesty,
                from_proposals_, request},
               std::move(done));
}

Accepted Splitter::read(CallId id, const ReadCall& call, std::function<void(Answers)> done) {
  const auto request = [&](const Part& part) {
    ReadRequest read{.epoch = call.epoch, .early = call.early};
    read.indexes.reserve(part.entries.size());
    for (const uint32_t entry : part.entries) {
      read.indexes.push_back(context_.layout.index_of_shard(call.shards[entry]));
    }
    return read;
  };
  return begin(id,
               {call.epoch, call.shards, false, call.deadline, call.modesty, from_reads_, request},
               std::move(done));
}

Accepted Splitter::begin(CallId id, const Batch& batch, std::function<void(Answers)> done) {
  const size_t size = batch.shards.size();
  if (Accepted known = check_shards(batch.shards); !known) return known;
  const Duration wait = std::max(admission_.admit_call(), batch.backoffs.of_most(batch.shards));
  if (wait > 0ns && batch.modesty == Modesty::kNone) return busy_for(wait);

  const auto answers = std::make_shared<Answers>(
      Answers{std::vector(size, Outcome::kUnavailable), std::vector(size, batch.epoch.value),
              std::vector(size, ownership::kNoPrimary), std::vector(size, 0U)});
  Accepted accepted = open_until(id, batch.deadline, batch.modesty, size,
                                 [answers, done = std::move(done)] { done(std::move(*answers)); });
  if (!accepted) return accepted;
  const Instant not_before = batch.awaits_tick ? await_tick(calls_.at(id), batch.epoch) : kLongAgo;

  const bool is_far = batch.epoch > context_.current_epoch() + kMaxTicksAhead;
  for (Part& part : split(batch.shards, is_far ? kMostFarEntriesInQuery : kMostEntriesInQuery)) {
    if (not_before <= context_.now() + context_.layout.shape().epoch &&
        router_.is_abandoned(part.group)) {
      continue;
    }
    if (batch.backoffs.of(part.group) > 0ns && batch.modesty == Modesty::kNone) {
      answers->overloaded = true;
      continue;
    }
    Request request = batch.request(part);
    if (auto* propose = std::get_if<ProposeRequest>(&request)) {
      send(id, std::move(part), std::move(*propose), not_before, *answers);
    } else {
      const GroupId group = part.group;
      ask(id, group, std::move(request), not_before,
          [this, answers = answers.get(), part = std::move(part)](Reply& reply) {
            take_reply(reply, part, Outcome::kUndecided, from_reads_, *answers);
          });
    }
  }
  if (calls_.at(id).unanswered == 0) finish(id);
  return {};
}

Accepted Splitter::check_shards(std::span<const uint32_t> shards) const {
  if (shards.size() > kMaxCallEntries) {
    return invalid("a call has at most {} entries, not {}", kMaxCallEntries, shards.size());
  }
  if (shards.empty() || std::ranges::max(shards) < context_.layout.shape().shards) return {};
  return check_unannounced(shards);
}

void Splitter::take_reply(const Reply& reply, const Part& part, Outcome if_undecided,
                          Backoffs& backoffs, Answers& answers) {
  if (const auto* values = std::get_if<Values>(&reply)) {
    fill_in(answers, part.entries, *values, if_undecided);
  } else if (const auto* unavailable = std::get_if<Unavailable>(&reply)) {
    fill_in(answers, part.entries, unavailable->early, Outcome::kUnavailable);
  } else if (const auto* busy = std::get_if<Busy>(&reply)) {
    backoffs.grant(part.group, busy->retry_after);
    answers.overloaded = true;
  }
}

// What the leader can neither decide at once nor refuse is proposed again, for the tick.
void Splitter::send(CallId id, Part part, ProposeRequest propose, Instant not_before,
                    Answers& answers) {
  propose.map_version = context_.layout.map().version;
  propose.is_far = propose.epoch > context_.current_epoch() + kMaxTicksAhead;
  const GroupId group = part.group;
  const bool is_for_tick = !propose.at_once && !propose.is_far;
  ProposeRequest at_once = propose.at_once ? propose : ProposeRequest();
  ask(id, group, std::move(propose), not_before,
      [this, id, &answers, part = std::move(part), at_once = std::move(at_once)](Reply& reply) {
        take_reply(reply, part, Outcome::kUnavailable, from_proposals_, answers);
        const auto* values = std::get_if<Values>(&reply);
        if (!values) return;
        Part rest{part.group};
        ProposeRequest again{at_once.epoch};
        for (const uint32_t i : values->undecided) {
          if (i >= at_once.proposals.size() || std::ranges::binary_search(values->refused, i))
            continue;
          rest.entries.push_back(part.entries[i]);
          again.add(at_once.proposals[i], at_once.known_loss(i));
          if (!at_once.born.empty()) again.born.push_back(at_once.born[i]);
        }
        if (rest.entries.empty()) return;
        const Instant tick = await_tick(calls_.at(id), again.epoch);
        send(id, std::move(rest), std::move(again), tick, answers);
      });
  if (Call& call = calls_.at(id); is_for_tick) call.for_tick.push_back(call.queries.back());
}

Instant Splitter::await_tick(Call& call, Epoch epoch) {
  const Epoch furthest = context_.current_epoch() + kMaxTicksAhead;
  const Epoch awaited = std::min(epoch, furthest);
  const WallTime tick = context_.layout.tick_of(awaited);
  const Duration wait = std::max(tick - context_.clock.time(), 0ns);
  // The patience begins when review() sees the tick. This is only a bound, which must hold if the
  // clocks are set back.
  call.deadline = context_.clock.unslowed() + wait * kSlowdownWhileAhead + context_.tuning.patience;
  if (const Instant ticks_at = context_.clock.monotonic() + wait;
      ticks_at - context_.pace.beat <= call.last_chance) {
    call.answer_by =
        std::clamp(ticks_at + context_.layout.shape().epoch, call.answer_by, call.last_chance);
  }
  if (wait > 0ns) call.awaits = awaited;
  // By this clock the leader will turn it away at once, but the leader's own may differ.
  return epoch > furthest ? kLongAgo : context_.clock.instant_of(tick);
}

std::vector<Splitter::Part> Splitter::split(std::span<const uint32_t> shards, size_t most_entries) {
  std::vector<Part> parts;
  for (uint32_t entry = 0; entry < shards.size(); ++entry) {
    const GroupId group = context_.layout.group_of_shard(shards[entry]);
    uint32_t& part = part_of_group_[group.value];
    if (part == kNoPart || parts[part].entries.size() == most_entries) {
      part = parts.size();
      parts.push_back({group});
      parts.back().entries.reserve(
          std::min(shards.size() / part_of_group_.size() + 4, most_entries));
    }
    parts[part].entries.push_back(entry);
  }
  for (const Part& part : parts) part_of_group_[part.group.value] = kNoPart;
  return parts;
}

Accepted Splitter::rebalance(CallId id, RebalanceCall call, std::function<void(Imbalance)> done) {
  const Layout& layout = context_.layout;
  const auto pod = std::make_shared<Imbalance>();
  Accepted accepted = open(id, context_.tuning.patience, 0,
                           [pod, done = std::move(done)] { done(std::move(*pod)); });
  if (!accepted) return accepted;
  for (ServerId server; server.value < layout.servers(); ++server) pod->shares.push_back({server});
  for (GroupId group; group.value < layout.groups(); ++group) {
    if (call.shard && layout.group_of_shard(*call.shard) != group) continue;
    RebalanceRequest request{call.confirmed};
    if (call.shard) request.index = layout.index_of_shard(*call.shard);
    pod->unheard.push_back(group);
    ask(id, group, request, kLongAgo, [pod = pod.get(), group](Reply& reply) {
      const auto* part = std::get_if<Imbalance>(&reply);
      if (!part) return;
      std::erase(pod->unheard, group);
      pod->shards_to_move += part->shards_to_move;
      pod->moves_made += part->moves_made;
      for (const auto& [server, now, after] : part->shares) {
        if (server.value >= pod->shares.size()) continue;
        pod->shares[server.value].now += now;
        pod->shares[server.value].after += after;
      }
    });
  }
  return {};
}

Accepted Splitter::status(CallId id, std::function<void(PodStatus)> done,
                          const StatusRequest& request) {
  const Layout& layout = context_.layout;
  const auto pod = std::make_shared<PodStatus>();
  Accepted accepted =
      open(id, context_.pace.long_patience(), 0, [this, pod, done = std::move(done)] {
        strike_lost_votes(*pod);
        pod->time = context_.clock.time();
        pod->verdicts = membership_.verdicts().newest();
        done(std::move(*pod));
      });
  if (!accepted) return accepted;
  calls_.at(id).judge_at = context_.now() + context_.pace.roll_call();

  for (ServerId server; server.value < layout.servers(); ++server) pod->servers.push_back({server});
  for (CellId cell; cell.value < layout.cells(); ++cell) {
    if (layout.servers_in(cell).empty()) continue;
    ask(id, {}, CellStatusRequest{cell, request.calls_roll}, kLongAgo,
        [pod = pod.get()](Reply& reply) {
          auto* servers = std::get_if<std::vector<ServerStatus>>(&reply);
          if (!servers) return;
          for (ServerStatus& server : *servers) {
            if (server.id.value < pod->servers.size())
              pod->servers[server.id.value] = std::move(server);
          }
        });
  }
  ask(id, {}, MapRequest{}, kLongAgo, [pod = pod.get()](Reply& reply) {
    if (auto* map = std::get_if<std::optional<MapStatus>>(&reply)) pod->map = std::move(*map);
  });
  const Instant asked = context_.clock.monotonic();
  for (GroupId group; group.value < layout.groups(); ++group) {
    pod->groups.push_back({.id = group,
                           .memories = layout.first_memories(group),
                           .trouble = "no process that reaches its memories answers"});
    pod->unanswered.push_back(group);
    ask(id, group, request, kLongAgo, [this, pod = pod.get(), group, asked](Reply& reply) {
      auto* status = std::get_if<GroupStatus>(&reply);
      if (!status || status->id != group) return;
      std::erase(pod->unanswered, group);
      if (status->leaders_time && status->ticks_time) {
        pod->skews[group] = {context_.clock.skew_of(*status->leaders_time, asked),
                             context_.clock.skew_of(*status->ticks_time, asked)};
      }
      pod->groups[group.value] = std::move(*status);
    });
  }
  return {};
}

Accepted Splitter::recover(CallId id, RecoverCall call, std::function<void(Recovery)> done) {
  const Recovery unanswered{
      .detail = std::string(kRecoveryUnanswered) + " in time" +
                (call.confirmed ? ". The recovery may yet take effect, and is safe to repeat"
                                : "; try again")};
  return ask_one<Recovery>(id, call.group, RecoverRequest{call},
                           [unanswered, done = std::move(done)](std::optional<Recovery> recovery) {
                             done(recovery.value_or(unanswered));
                           });
}

Accepted Splitter::vouch(CallId id, const VouchCall& call,
                         std::function<void(std::vector<GroupId>)> done) {
  const Layout& layout = context_.layout;
  if (call.memories.size() > layout.servers()) return invalid("a vouch names each memory once");
  for (const consensus::Member& member : call.memories) {
    if (member.memory.value >= layout.servers()) {
      return unknown_server(layout, member.memory.value);
    }
  }
  const auto unheard = std::make_shared<std::vector<GroupId>>();
  Accepted accepted = open(id, context_.tuning.patience, 0,
                           [unheard, done = std::move(done)] { done(std::move(*unheard)); });
  if (!accepted) return accepted;
  for (GroupId group; group.value < layout.groups(); ++group) {
    const auto [home, goal] = layout.map().groups[group.value];
    VouchRequest request{call.memories};
    std::erase_if(request.memories, [&, home = home, goal = goal](const consensus::Member& member) {
      return layout.cell_of(member.memory) != home && layout.cell_of(member.memory) != goal;
    });
    if (request.memories.empty()) continue;
    unheard->push_back(group);
    ask(id, group, std::move(request), kLongAgo,
        [unheard = unheard.get(), group](Reply&) { std::erase(*unheard, group); });
  }
  if (unheard->empty()) finish(id);
  return {};
}

Accepted Splitter::read_log(CallId id, LogCall call,
                            std::function<void(std::optional<LogPiece>)> done) {
  return ask_one<LogPiece>(id, call.group, LogRequest{call.from}, std::move(done));
}

template <typename T>
Accepted Splitter::ask_one(CallId id, GroupId group, Request request,
                           std::function<void(std::optional<T>)> done) {
  if (group.value >= context_.layout.groups()) {
    return invalid("there is no group {}: the last is {}", group, context_.layout.groups() - 1);
  }
  const auto answer = std::make_shared<std::optional<T>>();
  Accepted accepted = open(id, context_.pace.long_patience(), 0,
                           [answer, done = std::move(done)] { done(std::move(*answer)); });
  if (!accepted) return accepted;
  ask(id, group, std::move(request), kLongAgo, [answer](Reply& reply) {
    if (auto* given = std::get_if<T>(&reply)) *answer = std::move(*given);
  });
  return {};
}

Accepted Splitter::open(CallId id, Duration patience, size_t entries,
                        std::function<void()> finish) {
  if (calls_.size() >= kMaxOpenCalls || router_.open() >= kMostQueriesOpen ||
      entries_open_ + entries > kMostEntriesOpen) {
    return overloaded("calls");
  }
  TENURE_CHECK(!calls_.contains(id));
  entries_open_ += entries;
  calls_.emplace(id, Call{context_.clock.unslowed() + patience, entries, std::move(finish)});
  review_at_ = std::min(review_at_, context_.clock.monotonic() + context_.pace.between_reviews());
  return {};
}

Accepted Splitter::open_until(CallId id, Instant callers_deadline, Modesty modesty, size_t entries,
                              std::function<void()> finish) {
  Accepted accepted = open(id, context_.tuning.patience, entries, std::move(finish));
  if (!accepted) return accepted;
  Call& call = calls_.at(id);
  if (const Instant now = context_.clock.monotonic(); callers_deadline != kNever) {
    // Calls are reviewed once a beat at most, and a process that is well may stall for a timeout.
    call.last_chance = callers_deadline - context_.pace.beat;
    const Instant half_time = now + (callers_deadline - now) / 2;
    call.answer_by =
        std::min(call.last_chance, std::max(call.last_chance - context_.pace.timeout, half_time));
    review_at_ = std::min(review_at_, std::max(call.answer_by, half_time));
  }
  call.modesty = modesty;
  return {};
}

void Splitter::ask(CallId id, GroupId group, Request request, Instant not_before,
                   std::function<void(Reply&)> take) {
  Call& call = calls_.at(id);
  ++call.unanswered;
  std::visit(
      [&](auto& any) {
        if constexpr (requires { any.announced; }) any.announced = context_.layout.shards_in(group);
      },
      request);
  call.queries.push_back(router_.ask(
      group, std::move(request), not_before,
      [this, id, &call, take = std::move(take)](Reply& reply) {
        if (std::holds_alternative<Delayed>(reply)) {
          put_off(call);
          return false;
        }
        take(reply);
        TENURE_CHECK(call.unanswered > 0);
        if (--call.unanswered == 0) finish(id);
        return true;
      },
      call.modesty));
}

void Splitter::put_off(Call& call) {
  const Instant now = context_.clock.unslowed();
  call.delayed_until = std::min(call.delayed_until, now + kLongestDelay);
  call.deadline =
      std::max(call.deadline, std::min(now + context_.tuning.patience, call.delayed_until));
  // A leader also puts off a call for a far tick, which may lie beyond the deadline.
  if (!call.awaits) call.answer_by = call.last_chance;
}

void Splitter::be_patient(CallId id) {
  if (const auto call = calls_.find(id); call != calls_.end())
    call->second.deadline += router_.slow_answer() * 2;
}

void Splitter::finish(CallId id) {
  const std::function<void()> done = std::move(calls_.at(id).finish);
  cancel(id);
  done();
}

void Splitter::cancel(CallId id) {
  const auto node = calls_.extract(id);
  if (!node) return;
  entries_open_ -= node.mapped().entries;
  TENURE_CHECK(!calls_.empty() || entries_open_ == 0);
  if (node.mapped().unanswered == 0) return;
  for (const QueryId query : node.mapped().queries) router_.withdraw(query);
}

Duration Splitter::review(Call& call) const {
  const Clock& clock = context_.clock;
  if (call.awaits && *call.awaits <= context_.current_epoch()) {
    call.deadline = std::min(call.deadline, clock.unslowed() + context_.tuning.patience);
    call.awaits.reset();
    call.has_ticked = true;
  }
  Duration left = std::min(call.deadline - clock.unslowed(), context_.pace.between_reviews());
  if (call.answer_by != kNever) left = std::min(left, call.answer_by - clock.monotonic());
  if (call.judge_at != kNever) left = std::min(left, call.judge_at - clock.now());
  return std::max(left, 0ns);
}

Instant Splitter::advance() {
  const Instant now = context_.clock.monotonic();
  if (now < review_at_) return context_.clock.from_monotonic(review_at_);
  review_at_ = kNever;
  for (auto next = calls_.begin(); next != calls_.end();) {
    auto& [id, call] = *next++;
    if (const Duration left = review(call); left > 0ns) {
      review_at_ = std::min(review_at_, now + std::max(left, context_.pace.beat));
      continue;
    }
    // They were sent in time, and keep their turn however long their groups have no leader.
    if (call.has_ticked) {
      for (const QueryId query : call.for_tick) router_.bequeath(query);
    }
    finish(id);
  }
  return context_.clock.from_monotonic(review_at_);
}

}  // namespace tenure::pod
