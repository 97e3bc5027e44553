// The parts of operators' changes that the groups decide.

#include <set>

#include "pod/asking/splitter.h"

namespace tenure::pod {
namespace {

// Each becomes one record.
constexpr size_t kMostListsInRequest = 1 << 13;
constexpr size_t kListsSortedAtOnce = 1 << 15;

}  // namespace

struct Splitter::Rulings {
  // The gravest answer, or else a group that gave none.
  Ruling sum() const {
    if (refusal) return *refusal;
    if (!awaited.empty()) {
      return {Ruling::Verdict::kUnanswered,
              fmt::format("group {} has not answered", *awaited.begin())};
    }
    return {is_all_asked ? Ruling::Verdict::kDecided : Ruling::Verdict::kUnanswered};
  }

  std::multiset<GroupId> awaited;
  std::optional<Ruling> refusal;
  bool is_all_asked = false;
};

Accepted Splitter::set_lists(CallId id, const ListsRequest& blank,
                             std::shared_ptr<const Reshard> change,
                             std::function<void(Ruling)> done) {
  auto ask_more = [this, blank, change = std::move(change), next = size_t{0},
                   by_group = std::vector(context_.layout.groups(), blank)](
                      const AskGroup& ask_group) mutable {
    const ownership::Lists& lists = change->candidates;
    const auto send = [&](GroupId group) {
      ListsRequest request = std::exchange(by_group[group.value], blank);
      request.rows_after = (change->shards + by_group.size() - 1 - group.value) / by_group.size();
      ask_group(group, std::move(request));
    };
    for (const size_t end = std::min(next + kListsSortedAtOnce, lists.size()); next < end; ++next) {
      const GroupId group = context_.layout.group_of_shard(lists.keys[next]);
      ListsRequest& request = by_group[group.value];
      request.lists.add(context_.layout.index_of_shard(lists.keys[next]), lists.at(next));
      if (next < change->premises.size()) request.premises.push_back(change->premises[next]);
      if (request.lists.size() == kMostListsInRequest) send(group);
    }
    if (next < lists.size()) return true;
    for (GroupId group; group.value < by_group.size(); ++group) {
      if (!by_group[group.value].lists.empty()) send(group);
    }
    return false;
  };
  return ask_for_rulings(id, std::move(ask_more), std::move(done));
}

Accepted Splitter::ask_every_group(CallId id, Request request, std::function<void(Ruling)> done) {
  const auto ask_all = [this, request = std::move(request)](const AskGroup& ask_group) {
    for (GroupId group; group.value < context_.layout.groups(); ++group) ask_group(group, request);
    return false;
  };
  return ask_for_rulings(id, ask_all, std::move(done));
}

Accepted Splitter::ask_for_rulings(CallId id, std::function<bool(const AskGroup&)> ask_more,
                                   std::function<void(Ruling)> done) {
  const auto rulings = std::make_shared<Rulings>();
  Accepted accepted = open(id, context_.tuning.patience, 0,
                           [rulings, done = std::move(done)] { done(rulings->sum()); });
  if (!accepted) return accepted;

  const AskGroup ask_group = [this, id, rulings = rulings.get()](GroupId group, Request request) {
    rulings->awaited.insert(group);
    ask(id, group, std::move(request), kLongAgo, [=, this](Reply& reply) {
      auto* ruling = std::get_if<Ruling>(&reply);
      if (!ruling) return;
      rulings->awaited.erase(rulings->awaited.find(group));
      if (ruling->verdict != Ruling::Verdict::kDecided) rulings->refusal = std::move(*ruling);
      // Many lists take many records, so the call goes on for as long as it gets on.
      put_off(calls_.at(id));
    });
  };
  Call& call = calls_.at(id);
  ++call.unanswered;  // Until all has been asked.
  call.ask_more = [ask_group, ask_more = std::move(ask_more), rulings = rulings.get()] {
    rulings->is_all_asked = !ask_more(ask_group);
    return !rulings->is_all_asked;
  };
  go_on_with(id);
  return {};
}

}  // namespace tenure::pod
