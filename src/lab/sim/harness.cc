#include "lab/sim/harness.h"

#include "lab/sim/trace_text.h"

namespace tenure::sim {

Harness::Harness(Plan drawn, Trace trace)
    : plan(std::move(drawn)),
      layout(pod::Layout::make(plan.shape).value()),
      rng(~plan.seed),
      trace_(std::move(trace)) {
  if (trace_.sink) trace_.sink(describe(plan));
}

void Harness::count(std::string_view what, uint64_t times) {
  auto entry = tally_.find(what);
  if (entry == tally_.end()) entry = tally_.emplace(what, 0).first;
  entry->second += times;
}

void Harness::write_line(std::string_view text) {
  const double ms = in_ms(now().time_since_epoch());
  trace_.sink(fmt::format("{:9.3f} ms  e{:<3} {}", ms, epoch(), text));
}

void Harness::keep_failure(Failure failure) {
  if (failure_) return;
  note("FAILED {}: {}", failure.check, failure.detail);
  failure_ = std::move(failure);
  scheduler.halt();
}

}  // namespace tenure::sim
