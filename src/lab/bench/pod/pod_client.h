#pragma once

#include "client/options.h"
#include "lab/bench/system.h"

namespace tenure::bench {

// Tenure's own client library, with nothing changed but where it begins.
Result<std::unique_ptr<Client>> connect_to_pod(client::Options options, ServerId first_choice);

}  // namespace tenure::bench
