#include "client/calls.h"

#include <algorithm>
#include <vector>

#include "base/clock.h"

namespace tenure::client {
namespace {

constexpr Duration kExpireEvery = 10ms;
// While some servers turn the client away and the rest are silent, a call waits so long for those.
constexpr Duration kPatienceWhenRejected = 3s;

grpc::Status closed() { return {grpc::CANCELLED, "the client was closed"}; }

// These say that a try did nothing. Another server, or this one earlier, may have taken the call.
bool speaks_of_one_try(const grpc::Status& status) {
  return status.error_code() == grpc::PERMISSION_DENIED ||
         status.error_code() == grpc::UNIMPLEMENTED;
}

}  // namespace

// Or it may be what overtook this one, and then the change must not be made again.
void Calls::withdraw_refusals(v1::ChangeResponse& response) {
  response.set_overtaken(false);
  if (response.verdict() == v1::ChangeResponse::REFUSED) {
    response.set_verdict(v1::ChangeResponse::UNAVAILABLE);
  }
}

void Calls::withdraw_refusals(v1::Answers& answers) {
  std::ranges::replace(*answers.mutable_outcomes(), v1::OUTCOME_REFUSED, v1::OUTCOME_UNAVAILABLE);
}

void Calls::add(uint64_t id, Call call) {
  if (closed_) return call.fail(closed());
  if (link_.server()) send(call);
  calls_.emplace(id, std::move(call));
}

void Calls::send_again() {
  repeated_below_ = next_id_;
  for (auto& [id, call] : calls_) send(call);
}

void Calls::send(Call& call) {
  ++call.tries;
  call.attempt = call.send(*link_.server());
}

void Calls::fail_all(const grpc::Status& status) {
  while (!calls_.empty()) fail(calls_.begin()->first, status);
}

void Calls::close() {
  closed_ = true;
  fail_all(closed());
}

// A call that is at a server keeps its own deadline. These are the ones that wait for one.
Instant Calls::poll(Instant now) {
  link_.set_repeats(has_repeats());
  if (link_.server() || calls_.empty()) return kNever;
  if (now < expire_at_) return expire_at_;
  std::vector<uint64_t> expired;
  for (const auto& [id, call] : calls_) {
    if (call.deadline <= now || is_rejected(call, now)) expired.push_back(id);
  }
  for (const uint64_t id : expired)
    fail(id, is_rejected(calls_.at(id), now) ? servers_.rejection() : timed_out(id));
  return expire_at_ = now + kExpireEvery;
}

// Not if some server may have taken it, for the caller would conclude that it did nothing.
bool Calls::is_rejected(const Call& call, Instant now) const {
  if (servers_.rejection().ok() || call.tries > call.refusals) return false;
  return servers_.all_reject() ||
         now >= std::min(call.deadline, call.started_at + kPatienceWhenRejected);
}

void Calls::on_error(uint64_t id, size_t server, const grpc::Status& status) {
  // A server may cancel a call at its deadline just before that passes here.
  const bool expired = clock_now() >= calls_.at(id).deadline - 1ms;
  if (status.error_code() == grpc::DEADLINE_EXCEEDED || (expired && is_transport_error(status))) {
    return fail(id, timed_out(id));
  }
  Call& call = calls_.at(id);
  // One server may have missed a change of tokens. Pings tell which know this one, but not its
  // role.
  const bool is_refusal = status.error_code() == grpc::UNAUTHENTICATED ||
                          (status.error_code() == grpc::PERMISSION_DENIED && servers_.size() > 1 &&
                           !std::exchange(call.was_denied, true));
  if (is_refusal) ++call.refusals;
  if (is_refusal || is_transport_error(status)) {
    // The second server to fail it may be alive, and cut off from its groups like the first.
    const auto shard = call.last_error.empty() ? std::nullopt : call.shard(call.tries);
    call.last_error = status.error_message();
    return link_.leave(server, shard ? std::optional(servers_.group_of(*shard)) : std::nullopt);
  }
  link_.heard_from(server);
  if (call.tries > call.refusals + 1 && speaks_of_one_try(status)) {
    return fail(id, {grpc::UNAVAILABLE, "an earlier try may have been taken; the last got: " +
                                            status.error_message()});
  }
  fail(id, status);
}

void Calls::fail(uint64_t id, grpc::Status status) {
  calls_.extract(id).mapped().fail(std::move(status));
}

grpc::Status Calls::timed_out(uint64_t id) const {
  const std::string& last = calls_.at(id).last_error;
  // If servers answer and fail the call, the link spends most of its time between two of them.
  const bool blames_link = !link_.server() && (last.empty() || link_.knows_trouble());
  std::string why = blames_link ? link_.trouble().error_message() : "no answer came in time";
  if (!last.empty()) why += ". The last try ended with: " + last;
  return {grpc::DEADLINE_EXCEEDED, why};
}

}  // namespace tenure::client
