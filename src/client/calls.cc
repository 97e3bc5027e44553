#include "client/calls.h"

#include <algorithm>
#include <vector>

#include "base/clock.h"

namespace tenure::client {
namespace {

constexpr Duration kExpireEvery = 10ms;

grpc::Status closed() { return {grpc::CANCELLED, "the client was closed"}; }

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
  if (link_.server()) call.attempt = call.send(*link_.server());
  calls_.emplace(id, std::move(call));
}

void Calls::send_again() {
  for (auto& [id, call] : calls_) call.attempt = call.send(*link_.server());
}

void Calls::close() {
  closed_ = true;
  while (!calls_.empty()) fail(calls_.begin()->first, closed());
}

// gRPC keeps the deadlines of calls that are at a server. These are the ones that wait for one.
Instant Calls::poll(Instant now) {
  if (link_.server() || calls_.empty()) return kNever;
  if (now < expire_at_) return expire_at_;
  std::vector<uint64_t> expired;
  for (const auto& [id, call] : calls_) {
    if (call.deadline <= now) expired.push_back(id);
  }
  for (const uint64_t id : expired) fail(id, timed_out(id));
  return expire_at_ = now + kExpireEvery;
}

void Calls::on_error(uint64_t id, size_t server, const grpc::Status& status) {
  // A server may cancel a call at its deadline just before gRPC does so here.
  const bool expired = clock_now() >= calls_.at(id).deadline - 1ms;
  if (status.error_code() == grpc::DEADLINE_EXCEEDED || (expired && is_transport_error(status))) {
    return fail(id, timed_out(id));
  }
  if (is_transport_error(status)) {
    calls_.at(id).last_error = status.error_message();
    return link_.leave(server);
  }
  link_.heard_from(server);
  fail(id, status);
}

void Calls::fail(uint64_t id, grpc::Status status) {
  calls_.extract(id).mapped().fail(std::move(status));
}

grpc::Status Calls::timed_out(uint64_t id) const {
  std::string why = link_.server() ? "no answer came in time" : link_.trouble().error_message();
  const std::string& last = calls_.at(id).last_error;
  if (!last.empty()) why += ". The last try ended with: " + last;
  return {grpc::DEADLINE_EXCEEDED, why};
}

}  // namespace tenure::client
