// The words of a trace.
#pragma once

#include <string>

#include "lab/sim/plan.h"
#include "memory/verbs.h"
#include "pod/calls.h"
#include "pod/change_calls.h"
#include "pod/world.h"

namespace tenure::sim {

std::string_view name(Fault fault);
std::string_view name(Cue cue);
std::string_view name(Back back);
std::string_view name(Trouble trouble);
std::string_view name(Burden burden);
std::string_view name(Kind kind);
std::string_view name(const pod::Change& change);
std::string_view name(pod::Changed::Verdict verdict);
std::string_view name(Event event);
std::string_view name(pod::Outcome outcome);
std::string_view name(ownership::SetVerdict verdict);

// The first four hexadecimal digits.
std::string brief(Incarnation incarnation);
std::string describe(const Incident& incident);
std::string describe(const Plan& plan);
// Empty for heartbeats and the like, which would drown everything else.
std::string describe(const memory::Verb& verb, const memory::Completion& completion);

}  // namespace tenure::sim
