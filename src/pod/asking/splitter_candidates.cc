#include <algorithm>
#include <bitset>

#include "pod/asking/splitter.h"

namespace tenure::pod {
namespace {

// A list of candidates costs a leader, and this process, far more than a value does.
constexpr size_t kMostListsInQuery = 1 << 11;
constexpr size_t kListsAskedAtOnce = 1 << 13;

Accepted check_list(const Layout& layout, const SetCandidatesCall::Entry& entry, bool may_be_any) {
  const ownership::ServerList& servers = entry.servers;
  if ((servers.empty() && !may_be_any) || servers.size() > ownership::kMaxCandidates) {
    return invalid("shard {} must have 1 to {} candidates, not {}", entry.shard,
                   ownership::kMaxCandidates, servers.size());
  }
  std::bitset<kMaxServers> named;
  for (const ServerId server : servers) {
    if (server.value >= layout.servers()) {
      return unknown_server(layout, server.value);
    }
    if (named[server.value]) {
      return invalid("the candidates of shard {} name server {} twice", entry.shard, server);
    }
    named[server.value] = true;
  }
  return {};
}

}  // namespace

template <typename Answer>
Accepted Splitter::ask_by_group(CallId id, std::span<const uint32_t> shards, Instant deadline,
                                Modesty modesty, std::function<Request(const Part&)> request,
                                std::function<void(std::vector<Answer>)> done) {
  if (Accepted known = check_shards(shards); !known) return known;
  if (const Duration wait = admission_.admit_call(); wait > 0ns && modesty == Modesty::kNone)
    return busy_for(wait);
  // An answer is that of an unavailable group until it is set.
  const auto answers = std::make_shared<std::vector<Answer>>(shards.size());
  Accepted accepted = open_until(id, deadline, modesty, shards.size(),
                                 [answers, done = std::move(done)] { done(std::move(*answers)); });
  if (!accepted) return accepted;

  const auto ask_part = [this, id, answers = answers.get(),
                         request = std::move(request)](Part part) {
    Request asked = request(part);
    ask(id, part.group, std::move(asked), kLongAgo,
        [answers, entries = std::move(part.entries)](Reply& reply) {
          auto* given = std::get_if<std::vector<Answer>>(&reply);
          if (!given || given->size() != entries.size()) return;
          for (size_t i = 0; i < entries.size(); ++i)
            (*answers)[entries[i]] = std::move((*given)[i]);
        });
  };
  Call& call = calls_.at(id);
  ++call.unanswered;  // Until all has been asked.
  call.ask_more = [this, ask_part, parts = split(shards, kMostListsInQuery),
                   next = size_t{0}]() mutable {
    for (size_t lists = 0; next < parts.size() && lists < kListsAskedAtOnce; ++next) {
      lists += parts[next].entries.size();
      if (!router_.is_abandoned(parts[next].group)) ask_part(std::move(parts[next]));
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
    if (Accepted sound = check_list(layout, entry, !call.primary); !sound) return sound;
    if (entry.unchanged && (call.primary || !entry.servers.empty())) {
      return invalid("shard {} is `unchanged`, which needs `force` and no servers", entry.shard);
    }
    shards.push_back(entry.shard);
  }
  const auto kept = std::make_shared<const SetCandidatesCall>(std::move(call));
  const auto request = [&layout, kept](const Part& part) {
    ChangeSetsRequest change{kept->primary};
    change.requests.reserve(part.entries.size());
    for (const uint32_t entry : part.entries) {
      const auto& [shard, epoch, version, servers, lost_through, unchanged] = kept->entries[entry];
      change.requests.push_back({layout.index_of_shard(shard), epoch, version, servers, unchanged});
      change.known_losses.push_back(lost_through);
    }
    return change;
  };
  return ask_by_group(id, shards, kept->deadline, kept->modesty, request, std::move(done));
}

}  // namespace tenure::pod
