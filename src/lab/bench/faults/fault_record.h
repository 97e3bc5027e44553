// The faults that someone else has done to a pod, in the form that scenarios/README.md gives.
#pragma once

#include <istream>

#include "lab/bench/events.h"
#include "lab/bench/faults/fault_log.h"

namespace tenure::bench {

// `name` is for errors. The strikes come in order of time.
Result<std::vector<Strike>> read_fault_record(std::istream& lines, std::string_view name,
                                              uint32_t servers);
// What the injector would have logged, had it done them.
FaultLog log_of(std::vector<Strike> strikes, Membership membership, server::Durability durability);
// And the conditions that it would have told, in order.
std::vector<Event> conditions_of(std::span<const Strike> strikes, const Geometry& geometry);

}  // namespace tenure::bench
