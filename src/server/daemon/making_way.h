// How a process comes to be of the release that the pod runs. It replaces its program in place, and
// so keeps its pid: a start by its unit would come a second later, and a local pod has no unit.
#pragma once

#include "fabric/config.h"
#include "pod/layout.h"
#include "server/config/server_file.h"

namespace tenure::server {

// Yields the generation to run in, as soon as the pod is known to have this program's protocol.
// Until then it writes nothing, and turns into any other program that is installed, or that the
// package has kept for the pod's protocol. It exits if it is told to stop, or is dismissed.
Result<pod::Generation> await_own_release(const Config& config, const pod::Layout& layout,
                                          fabric::Config fabric, Duration between_looks);

// Turns into the installed program, and tells that of the generation. Exits if that fails. No
// signal may have a handler, or a request to stop could be lost.
[[noreturn]] void make_way_for(pod::Generation generation);

}  // namespace tenure::server
