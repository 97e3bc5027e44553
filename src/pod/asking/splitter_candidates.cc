#include <algorithm>

#include "pod/asking/splitter.h"

namespace tenure::pod {
namespace {

Accepted check_list(const Layout& layout, const SetCandidatesCall::Entry& entry, bool may_be_any) {
  const ownership::ServerList& servers = entry.servers;
  if ((servers.empty() && !may_be_any) || servers.size() > ownership::kMaxCandidates) {
    return invalid("shard {} must have 1 to {} candidates, not {}", entry.shard,
                   ownership::kMaxCandidates, servers.size());
  }
  for (const ServerId server : servers) {
    if (server.value >= layout.servers()) {
      return unknown_server(layout, server.value);
    }
    if (std::ranges::count(servers, server) > 1) {
      return invalid("the candidates of shard {} name server {} twice", entry.shard, server);
    }
  }
  return {};
}

}  // namespace

template <typename Answer>
Accepted Splitter::ask_by_group(CallId id, std::span<const uint32_t> shards, Instant deadline,
                                const Answer& if_unavailable,
                                const std::function<Request(const Part&)>& request,
                                std::function<void(std::vector<Answer>)> done) {
  if (Accepted known = check_shards(shards); !known) return known;
  if (const Duration wait = admission_.admit_call(); wait > 0ns) return busy_for(wait);
  const auto answers = std::make_shared<std::vector<Answer>>(shards.size(), if_unavailable);
  Accepted accepted = open_until(id, deadline, shards.size(),
                                 [answers, done = std::move(done)] { done(std::move(*answers)); });
  if (!accepted) return accepted;

  for (Part& part : split(shards, {})) {
    if (router_.is_abandoned(part.group)) continue;
    Request asked = request(part);
    ask(id, part.group, std::move(asked), kLongAgo,
        [answers = answers.get(), entries = std::move(part.entries)](Reply& reply) {
          auto* given = std::get_if<std::vector<Answer>>(&reply);
          if (!given || given->size() != entries.size()) return;
          for (size_t i = 0; i < entries.size(); ++i)
            (*answers)[entries[i]] = std::move((*given)[i]);
        });
  }
  if (calls_.at(id).unanswered == 0) finish(id);
  return {};
}

Accepted Splitter::get_candidates(CallId id, const GetCandidatesCall& call,
                                  std::function<void(CandidateSets)> done) {
  const auto request = [&](const Part& part) {
    GetSetsRequest get;
    for (const uint32_t entry : part.entries) {
      get.indexes.push_back(context_.layout.index_of_shard(call.shards[entry]));
    }
    return get;
  };
  return ask_by_group<CandidateSets::value_type>(id, call.shards, call.deadline, std::nullopt,
                                                 request, std::move(done));
}

Accepted Splitter::set_candidates(CallId id, const SetCandidatesCall& call,
                                  std::function<void(SetAnswers)> done) {
  const Layout& layout = context_.layout;
  if (call.primary && call.primary->value >= layout.servers()) {
    return unknown_server(layout, call.primary->value);
  }
  std::vector<uint32_t> shards;
  shards.reserve(call.entries.size());
  for (const SetCandidatesCall::Entry& entry : call.entries) {
    if (Accepted sound = check_list(layout, entry, !call.primary); !sound) return sound;
    shards.push_back(entry.shard);
  }
  const auto request = [&](const Part& part) {
    ChangeSetsRequest change{call.primary};
    change.requests.reserve(part.entries.size());
    for (const uint32_t entry : part.entries) {
      const auto& [shard, epoch, version, servers, lost_through] = call.entries[entry];
      change.requests.push_back({layout.index_of_shard(shard), epoch, version, servers});
      change.known_losses.push_back(lost_through);
    }
    return change;
  };
  return ask_by_group(id, shards, call.deadline, SetAnswer(), request, std::move(done));
}

}  // namespace tenure::pod
