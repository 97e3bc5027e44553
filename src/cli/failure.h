// How a command tells of a call that failed, to a person and to a script.
#pragma once

#include <grpcpp/support/status.h>

#include "cli/command.h"
#include "cli/remote/contexts.h"

namespace tenure::cli {

// Says why a call to this pod failed and what to do, and names the file that may be at fault.
std::string explain(const grpc::Status& status, const Context& pod);

// The two below are for the one pod that a command is aimed at, and for its main thread.
void explain_calls_by(const Context& pod);
std::string explain(const grpc::Status& status);
Exit complain(const grpc::Status& status);

// Ends a command that has failed under --json. A refusal is an answer, so it goes to standard
// output, unless the command has printed an answer of its own. If no answer came, nothing goes
// there.
void print_failure_as_json(Exit exit);

}  // namespace tenure::cli
