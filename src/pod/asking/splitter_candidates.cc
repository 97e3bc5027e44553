#include <algorithm>

#include "pod/asking/list_check.h"
#include "pod/asking/splitter.h"

namespace tenure::pod {
namespace {

// A list of candidates costs a leader, and this process, far more than a value does.
constexpr size_t kMostListsInQuery = 1 << 11;
constexpr size_t kListsAskedAtOnce = 1 << 13;

ownership::SetRequest request_of(const Layout& layout, const SetCandidatesCall::Entry& entry) {
  return {layout.index_of_shard(entry.shard),
          entry.epoch,
          entry.version,
          entry.servers,
          entry.unchanged,
          std::nullopt,
          entry.resets,
          entry.born};
}

ChangeSetsRequest long_form(const Layout& layout, const SetCandidatesCall& call,
                            std::span<const uint32_t> entries) {
  ChangeSetsRequest change{call.primary};
  change.out_of_sync = call.out_of_sync;
  change.checked_on = call.checked_on;
  change.can_wait = call.can_wait;
  change.requests.reserve(entries.size());
  for (const uint32_t entry : entries) {
    change.requests.push_back(request_of(layout, call.entries[entry]));
    if (call.is_interim) change.requests.back().interim_life = call.life.value_or(0);
    change.known_losses.push_back(call.entries[entry].lost_through);
  }
  return change;
}

OutOfSyncRequest short_form(const Layout& layout, const SetCandidatesCall& call,
                            std::span<const uint32_t> entries) {
  OutOfSyncRequest drop{{.primary = call.primary.value(), .servers = call.out_of_sync}};
  for (const uint32_t entry : entries) {
    drop.entry.through = std::max(drop.entry.through, call.entries[entry].epoch);
    drop.digest.add(request_of(layout, call.entries[entry]));
  }
  return drop;
}

}  // namespace

template <typename Answer>
Accepted Splitter::ask_by_group(CallId id, std::span<const uint32_t> shards, Instant deadline,
                                Modesty modesty, std::function<Request(const Part&)> request,
                                std::function<void(std::vector<Answer>)> done) {
  const auto ask_part = [this, id, request = std::move(request)](Part part,
                                                                 std::vector<Answer>& answers) {
    Request asked = request(part);
    ask_for_each(id, std::move(part), std::move(asked), answers);
  };
  return ask_in_parts<Answer>(id, shards, deadline, modesty, kMostListsInQuery, ask_part,
                              std::move(done));
}

template <typename Answer>
void Splitter::ask_for_each(CallId id, Part part, Request request, std::vector<Answer>& answers) {
  ask(id, part.group, std::move(request), kLongAgo,
      [&answers, entries = std::move(part.entries)](Reply& reply) {
        auto* given = std::get_if<std::vector<Answer>>(&reply);
        if (!given || given->size() != entries.size()) return;
        for (size_t i = 0; i < entries.size(); ++i) answers[entries[i]] = std::move((*given)[i]);
      });
}

template <typename Answer>
Accepted Splitter::ask_in_parts(CallId id, std::span<const uint32_t> shards, Instant deadline,
                                Modesty modesty, size_t most_entries,
                                std::function<void(Part, std::vector<Answer>&)> ask_part,
                                std::function<void(std::vector<Answer>)> done) {
  if (Accepted known = check_shards(shards); !known) return known;
  if (const Duration wait = admission_.admit_call(); wait > 0ns && modesty == Modesty::kNone)
    return busy_for(wait);
  // An answer is that of an unavailable group until it is set.
  const auto answers = std::make_shared<std::vector<Answer>>(shards.size());
  Accepted accepted = open_until(id, deadline, modesty, shards.size(),
                                 [answers, done = std::move(done)] { done(std::move(*answers)); });
  if (!accepted) return accepted;

  Call& call = calls_.at(id);
  ++call.unanswered;  // Until all has been asked.
  call.ask_more = [this, ask_part = std::move(ask_part), answers = answers.get(),
                   parts = split(shards, most_entries), next = size_t{0}]() mutable {
    for (size_t lists = 0; next < parts.size() && lists < kListsAskedAtOnce; ++next) {
      lists += parts[next].entries.size();
      if (!router_.is_abandoned(parts[next].group)) ask_part(std::move(parts[next]), *answers);
    }
    return next < parts.size();
  };
  go_on_with(id);
  return {};
}

Instant Splitter::send_some() {
  std::erase_if(sending_, [&](CallId id) { return !calls_.contains(id); });
  if (sending_.empty()) return kNever;
  go_on_with(sending_.front());
  sending_.pop_front();
  return context_.now();
}

void Splitter::go_on_with(CallId id) {
  Call& call = calls_.at(id);
  if (call.ask_more()) return sending_.push_back(id);
  call.ask_more = nullptr;
  if (--call.unanswered == 0) finish(id);
}

Accepted Splitter::get_candidates(CallId id, GetCandidatesCall call,
                                  std::function<void(CandidateSets)> done) {
  const auto shards = std::make_shared<const std::vector<uint32_t>>(std::move(call.shards));
  const auto request = [this, shards](const Part& part) {
    GetSetsRequest get;
    for (const uint32_t entry : part.entries) {
      get.indexes.push_back(context_.layout.index_of_shard((*shards)[entry]));
    }
    return get;
  };
  return ask_by_group(id, *shards, call.deadline, call.modesty, request, std::move(done));
}

Accepted Splitter::set_candidates(CallId id, SetCandidatesCall call,
                                  std::function<void(SetAnswers)> done) {
  const Layout& layout = context_.layout;
  if (call.primary && call.primary->value >= layout.servers()) {
    return unknown_server(layout, call.primary->value);
  }
  if (!layout.shape().keeps_sets &&
      !std::ranges::all_of(call.entries, &SetCandidatesCall::Entry::unchanged)) {
    return invalid(
        "this pod was made with `sets = false`, so it takes no SetCandidates. Set candidates with "
        "`tenure shards`, or make a pod that keeps sets");
  }
  std::vector<uint32_t> shards;
  shards.reserve(call.entries.size());
  for (const SetCandidatesCall::Entry& entry : call.entries) {
    if (entry.resets && (call.primary || entry.servers.size() != 1))
      return invalid("a reset of shard {} needs `force` and exactly one server", entry.shard);
    if (!entry.unchanged) {
      if (Accepted sound = check_list(layout.servers(), entry, !call.primary); !sound) return sound;
    } else if (!entry.servers.empty() || (call.primary && !(call.is_interim && call.life))) {
      return invalid(
          "shard {} is `unchanged`, which needs `force` and no servers. A claim has `interim` and "
          "a `life` in place of `force`",
          entry.shard);
    }
    shards.push_back(entry.shard);
  }
  // While a server's process lives, only that knows which run is the present one. No tenure has
  // epoch 0, so each leader answers kDeposed. But a drained server's process can give its daemon no
  // shard, so that daemon's runs are judged by the log, as if it had no process.
  const auto has_stream = [&](ServerId server) {
    return membership_.lives()[server.value] == Life::kAlive &&
           layout.map().standing_of(server) != Standing::kDrained;
  };
  if (call.is_interim && (!call.life || has_stream(call.primary.value()))) {
    for (SetCandidatesCall::Entry& entry : call.entries) entry.epoch = Epoch();
  }
  std::ranges::sort(call.out_of_sync);
  const auto kept = std::make_shared<const SetCandidatesCall>(std::move(call));
  if (kept->primary && !kept->out_of_sync.empty() && kept->out_of_sync.back().value < kMaxServers) {
    return ask_in_parts<SetAnswer>(id, shards, kept->deadline, kept->modesty, shards.size(),
                                   std::bind_front(&Splitter::drop_copies, this, id, kept),
                                   std::move(done));
  }
  const auto request = [&layout, kept](const Part& part) {
    return long_form(layout, *kept, part.entries);
  };
  return ask_by_group(id, shards, kept->deadline, kept->modesty, request, std::move(done));
}

// The part has all of the call's entries for its group.
void Splitter::drop_copies(CallId id, std::shared_ptr<const SetCandidatesCall> call, Part part,
                           SetAnswers& answers) {
  const GroupId group = part.group;
  OutOfSyncRequest request = short_form(context_.layout, *call, part.entries);
  auto take = [this, id, call = std::move(call), part = std::move(part), &answers](Reply& reply) {
    const auto* ruling = std::get_if<Ruling>(&reply);
    if (!ruling) return;
    if (ruling->verdict == Ruling::Verdict::kDecided) {
      for (const uint32_t entry : part.entries)
        answers[entry] = {ownership::SetVerdict::kDecided, call->entries[entry].version + 1};
      return;
    }
    for (std::span rest(part.entries); !rest.empty();) {
      const std::span some = rest.first(std::min(rest.size(), kMostListsInQuery));
      ask_for_each(id, {part.group, {some.begin(), some.end()}},
                   long_form(context_.layout, *call, some), answers);
      rest = rest.subspan(some.size());
    }
  };
  ask(id, group, std::move(request), kLongAgo, std::move(take));
}

}  // namespace tenure::pod
