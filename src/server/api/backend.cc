#include "server/api/backend.h"

namespace tenure::server {

// Its shares return when neither thread has any more use for the call.
struct Backend::Call {
  Budget::Share place;
  Budget::Share entries;
  // Only the Node's thread touches these.
  std::optional<pod::CallId> id;
  bool over = false;
};

template <typename T, typename Start>
Backend::Handle Backend::start(Budget& places, size_t entries, Done<T> done, Start start) {
  auto call = std::make_shared<Call>(Call{places.take(), entries_.take(entries)});
  if (!call->place || !call->entries) {
    done(tl::unexpected(pod::Rejection{pod::Rejection::Kind::kOverloaded,
                                       "this server is overloaded; retry later or on another"}));
    return nullptr;
  }
  driver_.submit([call, done = std::move(done), start = std::move(start)](pod::Node& node) mutable {
    const pod::Node::Accepted accepted = start(node, [call, done](auto... answer) {
      // A watch has no answer: it is only accepted, and lasts until it is cancelled.
      call->over = sizeof...(answer) > 0;
      done(Reply<T>(std::move(answer)...));
    });
    if (!accepted) {
      return node.confirm(accepted.error(), [call, done](pod::Rejection why) {
        done(tl::unexpected(std::move(why)));
      });
    }
    call->id = *accepted;
  });
  return call;
}

Backend::Handle Backend::ask(pod::ProposeCall call, Done<pod::Answers> done) {
  const size_t entries = call.shards.size();
  return start(calls_, entries, std::move(done),
               [call = std::move(call)](pod::Node& node, auto answer) mutable {
                 return node.propose(std::move(call), std::move(answer));
               });
}

Backend::Handle Backend::ask(pod::ReadCall call, Done<pod::Answers> done) {
  const size_t entries = call.shards.size();
  return start(calls_, entries, std::move(done),
               [call = std::move(call)](pod::Node& node, auto answer) mutable {
                 return node.read(std::move(call), std::move(answer));
               });
}

Backend::Handle Backend::ask(pod::GetCandidatesCall call, Done<pod::CandidateSets> done) {
  const size_t entries = call.shards.size() * kEntriesPerList;
  return start(calls_, entries, std::move(done),
               [call = std::move(call)](pod::Node& node, auto answer) mutable {
                 return node.get_candidates(std::move(call), std::move(answer));
               });
}

Backend::Handle Backend::ask(pod::SetCandidatesCall call, Done<pod::SetAnswers> done) {
  const size_t entries = call.entries.size() * kEntriesPerList;
  return start(calls_, entries, std::move(done),
               [call = std::move(call)](pod::Node& node, auto answer) mutable {
                 return node.set_candidates(std::move(call), std::move(answer));
               });
}

Backend::Handle Backend::ask(pod::RebalanceCall call, Done<pod::Imbalance> done) {
  return start(calls_, layout()->servers(), std::move(done), [call](pod::Node& node, auto answer) {
    return node.rebalance(call, std::move(answer));
  });
}

Backend::Handle Backend::ask(pod::RecoverCall call, Done<pod::Recovery> done) {
  return start(calls_, 1, std::move(done), [call](pod::Node& node, auto answer) {
    return node.recover(call, std::move(answer));
  });
}

Backend::Handle Backend::ask(pod::VouchCall call, Done<std::vector<GroupId>> done) {
  return start(calls_, 1, std::move(done),
               [call = std::move(call)](pod::Node& node, auto answer) mutable {
                 return node.vouch(std::move(call), std::move(answer));
               });
}

Backend::Handle Backend::ask(pod::ChangeCall call, Done<pod::Changed> done) {
  return start(calls_, 1, std::move(done),
               [call = std::move(call)](pod::Node& node, auto answer) mutable {
                 return node.change(std::move(call), std::move(answer));
               });
}

Backend::Handle Backend::ask(pod::LogCall call, Done<std::optional<pod::LogPiece>> done) {
  // A piece weighs about as much as this many entries.
  constexpr size_t kEntriesPerPiece = 1 << 15;
  return start(calls_, kEntriesPerPiece, std::move(done), [call](pod::Node& node, auto answer) {
    return node.read_log(call, std::move(answer));
  });
}

Backend::Handle Backend::status(Done<pod::PodStatus> done) {
  // A group's status weighs about as much as this many entries.
  constexpr size_t kEntriesPerGroup = 16;
  return start(calls_, layout()->groups() * kEntriesPerGroup, std::move(done),
               [](pod::Node& node, auto answer) { return node.status(std::move(answer)); });
}

Backend::Handle Backend::watch(pod::WatchCall call, pod::WatchSink sink, Done<void> accepted) {
  return start(
      watches_, 0, std::move(accepted),
      [call = std::move(call), sink = std::move(sink)](pod::Node& node, auto accept) mutable {
        auto id = node.watch(std::move(call), std::move(sink));
        if (id) accept();
        return id;
      });
}

void Backend::keep_alive(pod::KeepAliveCall call, Done<void> done) {
  Budget::Share place = keep_alives_.take();
  if (!place) {
    return done(tl::unexpected(pod::Rejection{pod::Rejection::Kind::kOverloaded,
                                              "too many daemons are calling; a server has one"}));
  }
  driver_.submit([place = std::move(place), call, done = std::move(done)](pod::Node& node) {
    done(node.keep_alive(call));
  });
}

// If this is dropped, the Node finds out by itself, though later.
void Backend::note_daemon_silence() {
  if (Budget::Share place = keep_alives_.take()) {
    driver_.submit([place = std::move(place)](pod::Node& node) { node.note_daemon_silence(); });
  }
}

void Backend::resume(const Handle& watch) {
  driver_.submit([watch](pod::Node& node) {
    if (watch->id && !watch->over) node.resume(*watch->id);
  });
}

void Backend::cancel(const Handle& call) {
  if (!call) return;
  driver_.submit([call](pod::Node& node) {
    if (call->id && !std::exchange(call->over, true)) node.cancel(*call->id);
  });
}

bool Backend::peek(absl::AnyInvocable<void(const pod::Node&)> look) {
  Budget::Share place = peeks_.take();
  return place && driver_.submit([place = std::move(place),
                                  look = std::move(look)](pod::Node& node) mutable { look(node); });
}

}  // namespace tenure::server
