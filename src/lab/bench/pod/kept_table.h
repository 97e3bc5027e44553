#pragma once

#include "client/options.h"
#include "lab/bench/system.h"

namespace tenure::bench {

// As System::keep_table, with client::Primaries. The table itself says since when it has given its
// answers. Other threads read them, so that the reading is no part of any time.
Result<std::shared_ptr<void>> keep_table_of_pod(client::Options options, ServerId first_choice,
                                                const Geometry& geometry,
                                                const System::TableSink& changed);

}  // namespace tenure::bench
