#pragma once

#include "base/random.h"
#include "client/calls.h"
#include "client/hedge_budget.h"
#include "client/hedges.h"
#include "client/links.h"

namespace tenure::client {

// UNAVAILABLE may be the group's trouble, or only that of a server that is cut off from it. This
// puts what is in question to another server, over a link of its own that otherwise rests.
//
// A server that lives is given all the time that the call has left, since it too says UNAVAILABLE
// when its patience ends. Only the search for one is cut short.
class HedgedRequests {
 public:
  HedgedRequests(const Links& links, Scout& scout, const Options& options, uint64_t seed);

  // `done` gets `first`, with whatever the other server adds to it.
  template <typename Request, typename Response>
  void seek(Method<Request, Response> method, const Request& request, Instant deadline,
            Response first, Done<Response> done);
  void close();

  // Returns when it is next due.
  Instant poll(Instant now);

 private:
  // Whether to send one. If so, the link looks for a server that is near one of those shards.
  bool begin(const Pushback* pushback, std::span<const uint32_t> shards);
  void end(Instant began, size_t helped, size_t entries);

  const Links& links_;
  const Duration patience_;
  Random random_;
  Link link_;
  Calls calls_;
  HedgeBudget hedge_budget_;
  Instant moved_at_ = kLongAgo;
  Instant give_up_at_ = kNever;  // While the link has no server.
};

template <typename Request, typename Response>
void HedgedRequests::seek(Method<Request, Response> method, const Request& request,
                          Instant deadline, Response first, Done<Response> done) {
  if (!fits(request, first)) {
    return done(tl::unexpected(grpc::Status(grpc::INTERNAL, "the answers do not fit the request")));
  }
  std::optional<Hedge<Request>> hedge = hedge_for(request, first);
  if (!hedge || !begin(links_.servers.pushback_on<Request>(), hedge->shards))
    return done(std::move(first));
  const Instant now = clock_now();
  const auto part = std::make_shared<const Request>(std::move(hedge->request));
  Done<Response> finish = [this, method, deadline, now, part, entries = hedge->entries,
                           first = std::move(first), places = std::move(hedge->places),
                           done = std::move(done)](Reply<Response> second) mutable {
    const size_t helped = second && fits(*part, *second) ? merge(first, *second, places) : 0;
    end(now, helped, entries);
    if (helped == 0 || helped >= places.size()) return done(std::move(first));
    // The rest may be in the reach of a third server.
    if (calls_.empty()) link_.rest();
    Done<Response> add_rest = [first = std::move(first), places = std::move(places),
                               done = std::move(done)](Reply<Response> improved) mutable {
      if (improved) merge(first, *improved, places);
      done(std::move(first));
    };
    seek(method, *part, deadline, *std::move(second), std::move(add_rest));
  };
  calls_.start(method, part, deadline, std::move(finish));
}

}  // namespace tenure::client
