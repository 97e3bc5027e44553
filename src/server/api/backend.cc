#include "server/api/backend.h"

#include <absl/container/flat_hash_set.h>

namespace tenure::server {

// Its shares return when neither thread has any more use for the call.
struct Backend::Call {
  Places::Share place;
  Places::Share entries;
  // Only the Node's thread touches these. The call is over once it cannot fail.
  std::optional<pod::CallId> id;
  std::function<void(pod::Rejection)> fail;
};

size_t Backend::weight_of(size_t entries, size_t weight_of_entry) const {
  return entries * weight_of_entry +
         std::min<size_t>(entries, layout()->groups()) * pod::kWeightOfQuery;
}

template <typename Entries, typename ShardOf>
Backend::Unannounced Backend::unannounced(const Entries& entries, Instant deadline,
                                          ShardOf shard_of) const {
  Unannounced found{{}, deadline};
  const uint32_t announced = layout()->shape().shards;
  for (const auto& entry : entries) {
    const uint32_t shard = std::invoke(shard_of, entry);
    if (shard >= announced) found.shards.push_back(shard);
  }
  return found;
}

template <typename T, typename Start>
Backend::Handle Backend::submit(Handle call, Done<T> done, Start start, Unannounced to_find) {
  if (!call->place) {
    done(tl::unexpected(pod::Rejection{pod::Rejection::Kind::kOverloaded,
                                       "this server is overloaded; retry later or on another"}));
    return nullptr;
  }
  const auto fail = [done](pod::Rejection why) { done(tl::unexpected(std::move(why))); };
  auto begin = [call, fail, done = std::move(done),
                start = std::move(start)](pod::Node& node) mutable {
    // It was cancelled after its shards had been found.
    if (call->id && !call->fail) return;
    call->fail = fail;
    const pod::Node::Accepted accepted = start(node, [call, done](auto... answer) {
      // A watch has no answer: it is only accepted, and lasts until it is cancelled.
      if (sizeof...(answer) > 0) call->fail = nullptr;
      done(Reply<T>(std::move(answer)...));
    });
    if (!accepted) {
      return node.confirm(accepted.error(), [call, fail = std::exchange(call->fail, nullptr)](
                                                pod::Rejection why) { fail(std::move(why)); });
    }
    call->id = *accepted;
  };
  if (to_find.shards.empty()) {
    driver_.submit(std::move(begin));
    return call;
  }
  const auto go_on = [this, next = std::make_shared<decltype(begin)>(std::move(begin))] {
    driver_.submit(std::move(*next));
  };
  driver_.submit([call, fail, go_on, to_find = std::move(to_find)](pod::Node& node) {
    const pod::Node::Accepted accepted = node.find_shards(to_find.shards, to_find.deadline, go_on);
    if (!accepted) return fail(accepted.error());
    call->fail = fail;
    call->id = *accepted;
  });
  return call;
}

template <typename T, typename Start>
Backend::Handle Backend::start(Caller caller, size_t entries, Done<T> done, Start start,
                               Unannounced to_find) {
  auto call = std::make_shared<Call>();
  const auto when_crowded = [this, weak = std::weak_ptr(call)] { give_way(weak.lock()); };
  call->entries = entries_.take(caller, entries, when_crowded);
  if (call->entries) call->place = calls_.take(caller, 1, when_crowded);
  return submit(std::move(call), std::move(done), std::move(start), std::move(to_find));
}

Backend::Handle Backend::ask(Caller caller, pod::ProposeCall call, Done<pod::Answers> done) {
  Unannounced to_find = unannounced(call.shards, call.deadline);
  const size_t entries = weight_of(call.shards.size());
  return start(
      caller, entries, std::move(done),
      [call = std::move(call)](pod::Node& node, auto answer) mutable {
        return node.propose(std::move(call), std::move(answer));
      },
      std::move(to_find));
}

Backend::Handle Backend::ask(Caller caller, pod::ReadCall call, Done<pod::Answers> done) {
  Unannounced to_find = unannounced(call.shards, call.deadline);
  const size_t entries = weight_of(call.shards.size());
  return start(
      caller, entries, std::move(done),
      [call = std::move(call)](pod::Node& node, auto answer) mutable {
        return node.read(std::move(call), std::move(answer));
      },
      std::move(to_find));
}

Backend::Handle Backend::ask(Caller caller, pod::GetCandidatesCall call,
                             Done<pod::CandidateSets> done) {
  Unannounced to_find = unannounced(call.shards, call.deadline);
  const size_t entries = weight_of(call.shards.size(), pod::kWeightOfList);
  return start(
      caller, entries, std::move(done),
      [call = std::move(call)](pod::Node& node, auto answer) mutable {
        return node.get_candidates(std::move(call), std::move(answer));
      },
      std::move(to_find));
}

Backend::Handle Backend::ask(Caller caller, pod::SetCandidatesCall call,
                             Done<pod::SetAnswers> done) {
  Unannounced to_find =
      unannounced(call.entries, call.deadline, &pod::SetCandidatesCall::Entry::shard);
  const size_t entries = weight_of(call.entries.size(), pod::kWeightOfList);
  return start(
      caller, entries, std::move(done),
      [call = std::move(call)](pod::Node& node, auto answer) mutable {
        return node.set_candidates(std::move(call), std::move(answer));
      },
      std::move(to_find));
}

Backend::Handle Backend::ask(Caller caller, pod::ShardCall call, Done<pod::ShardAnswer> done) {
  return start(caller, weight_of(1, pod::kWeightOfList), std::move(done),
               [call = std::move(call)](pod::Node& node, auto answer) {
                 return node.shard(call, std::move(answer));
               });
}

Backend::Handle Backend::ask(Caller caller, pod::ListShardsCall call,
                             Done<pod::ShardListing> done) {
  return start(caller, weight_of(pod::kMostShardsInPage, pod::kWeightOfList), std::move(done),
               [call = std::move(call)](pod::Node& node, auto answer) {
                 return node.list_shards(call, std::move(answer));
               });
}

Backend::Handle Backend::ask(Caller caller, pod::RebalanceCall call, Done<pod::Imbalance> done) {
  return start(
      caller, layout()->servers() + weight_of(layout()->groups()), std::move(done),
      [call](pod::Node& node, auto answer) { return node.rebalance(call, std::move(answer)); });
}

Backend::Handle Backend::ask(Caller caller, pod::RecoverCall call, Done<pod::Recovery> done) {
  return start(
      caller, weight_of(layout()->groups()), std::move(done),
      [call](pod::Node& node, auto answer) { return node.recover(call, std::move(answer)); });
}

Backend::Handle Backend::ask(Caller caller, pod::VouchCall call, Done<std::vector<GroupId>> done) {
  const size_t entries = call.memories.size() + weight_of(layout()->groups());
  return start(caller, entries, std::move(done),
               [call = std::move(call)](pod::Node& node, auto answer) mutable {
                 return node.vouch(std::move(call), std::move(answer));
               });
}

Backend::Handle Backend::ask(Caller caller, pod::ChangeCall call, Done<pod::Changed> done) {
  const auto* reshard = std::get_if<pod::Reshard>(&call.change);
  const size_t lists = reshard ? reshard->candidates.size() : 0;
  Unannounced to_find;
  if (reshard) {
    to_find = unannounced(reshard->candidates.keys, call.deadline);
    std::erase_if(to_find.shards, [&](uint32_t shard) { return shard < reshard->shards; });
  }
  return start(
      caller, lists * pod::kWeightOfList + weight_of(layout()->groups()), std::move(done),
      [call = std::move(call)](pod::Node& node, auto answer) mutable {
        return node.change(std::move(call), std::move(answer));
      },
      std::move(to_find));
}

Backend::Handle Backend::ask(Caller caller, pod::LogCall call,
                             Done<std::optional<pod::LogPiece>> done) {
  // A piece weighs about as much as this many entries.
  constexpr size_t kEntriesPerPiece = 1 << 15;
  return start(caller, kEntriesPerPiece, std::move(done), [call](pod::Node& node, auto answer) {
    return node.read_log(call, std::move(answer));
  });
}

Backend::Handle Backend::status(Caller caller, Done<std::shared_ptr<const pod::PodStatus>> done) {
  return start(caller, weight_of(layout()->groups()), std::move(done),
               [](pod::Node& node, auto answer) { return node.shared_status(std::move(answer)); });
}

template <typename Begin>
Backend::Handle Backend::begin_watch(Caller caller, size_t topics, size_t names,
                                     Done<void> accepted, std::function<void()> give_way,
                                     Begin begin) {
  // A list that names groups again and again takes room too.
  constexpr size_t kNamesPerTopic = 512;
  const size_t room = std::max(
      {kLeastTopics, std::min<size_t>(topics, layout()->groups()), names / kNamesPerTopic});
  return submit(std::make_shared<Call>(Call{watches_.take(caller, room, std::move(give_way))}),
                std::move(accepted),
                [begin = std::move(begin)](pod::Node& node, auto accept) mutable {
                  auto id = begin(node);
                  if (id) accept();
                  return id;
                });
}

Backend::Handle Backend::watch(Caller caller, pod::WatchCall call, pod::WatchSink sink,
                               Done<void> accepted, std::function<void()> give_way) {
  const absl::flat_hash_set<Epoch> epochs(call.resume_after.begin(), call.resume_after.end());
  const size_t names = call.groups.size() + call.resume_after.size();
  return begin_watch(caller, epochs.size(), names, std::move(accepted), std::move(give_way),
                     [call = std::move(call), sink = std::move(sink)](pod::Node& node) mutable {
                       return node.watch(std::move(call), std::move(sink));
                     });
}

Backend::Handle Backend::watch(Caller caller, pod::FollowCall call, pod::WatchSink sink,
                               Done<void> accepted, std::function<void()> give_way) {
  const size_t names =
      call.groups.size() + call.cursors.size() * sizeof(ownership::Cursor) / sizeof(Epoch);
  const size_t topics = call.groups.empty() ? layout()->groups() : call.groups.size();
  return begin_watch(caller, topics, names, std::move(accepted), std::move(give_way),
                     [call = std::move(call), sink = std::move(sink)](pod::Node& node) mutable {
                       return node.follow(std::move(call), std::move(sink));
                     });
}

void Backend::keep_alive(pod::KeepAliveCall call, Done<void> done) {
  driver_.submit_ahead(
      [call, done = std::move(done)](pod::Node& node) { done(node.keep_alive(call)); });
}

void Backend::note_daemon_silence() {
  driver_.submit_ahead([](pod::Node& node) { node.note_daemon_silence(); });
}

void Backend::resume(const Handle& watch) {
  driver_.submit([watch](pod::Node& node) {
    if (watch->fail) node.resume(*watch->id);
  });
}

void Backend::cancel(const Handle& call) {
  if (!call) return;
  driver_.submit([call](pod::Node& node) {
    if (std::exchange(call->fail, nullptr)) node.cancel(*call->id);
  });
}

void Backend::give_way(const Handle& call) {
  if (!call) return;
  driver_.submit([call](pod::Node& node) {
    const auto fail = std::exchange(call->fail, nullptr);
    if (!fail) return;
    node.cancel(*call->id);
    fail({pod::Rejection::Kind::kCrowdedOut,
          "this server is full, and this connection had more open than others, or for longer; send "
          "less at a "
          "time, or retry on another server"});
  });
}

bool Backend::peek(absl::AnyInvocable<void(const pod::Node&)> look) {
  return driver_.submit(std::move(look));
}

}  // namespace tenure::server
