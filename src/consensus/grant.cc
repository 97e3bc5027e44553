#include "consensus/grant.h"

#include "base/check.h"
#include "base/planted.h"

namespace tenure::consensus {

Grant::Grant(Environment& environment, ServerId memory, Incarnation incarnation, memory::Key key)
    : environment_(environment), memory_(memory), next_{incarnation, key, 0} {
  granted_ = planted(Bug::kUnguardedTakeoverRead);
  if (!granted_) ask();
}

void Grant::ask() {
  const memory::Space space = environment_.settings().address({}).space;
  post(memory::Grant{space, incarnation(), next_.key}, [this](Answer&) { granted_ = true; });
}

void Grant::read(memory::Address from, uint32_t length, OnAnswer done) {
  const bool unguarded =
      from.region == memory::Region::kInfo || (planted(Bug::kUnguardedTakeoverRead) && length > 1);
  post(memory::Read{from, length, unguarded ? std::nullopt : std::optional(next_guard())},
       [this, done = std::move(done)](Answer& answer) {
         // An earlier life of this process may have been given the same key, and then operations
         // under it would work although this request for it was refused.
         if (!granted_) {
           failure_ = Answer{};
           return;
         }
         done(answer);
       });
  // Nothing orders a read that has no guard, so the permission may as well be taken after it.
  if (planted(Bug::kUnguardedTakeoverRead) && from.region == memory::Region::kBuffer1) ask();
}

void Grant::write(memory::Address to, Bytes data, std::function<void()> done) {
  TENURE_CHECK(granted_);
  post(memory::Write{to, std::move(data), next_guard()},
       [done = std::move(done)](Answer&) { done(); });
}

void Grant::post(memory::Verb verb, OnAnswer done) {
  environment_.post(memory_, std::move(verb), lifetime_.watch(),
                    [this, done = std::move(done)](Answer& answer) {
                      if (failure_) return;
                      if (answer.ok() && answer.incarnation == incarnation()) return done(answer);
                      failure_ = std::move(answer);
                    });
}

memory::Guard Grant::next_guard() {
  const memory::Guard guard = next_;
  ++next_.sequence;
  return guard;
}

}  // namespace tenure::consensus
