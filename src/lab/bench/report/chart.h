#pragma once

#include "lab/bench/report/report.h"

namespace tenure::bench {

// An SVG of each epoch's settle time, with the faults marked. html.cc styles its classes.
std::string settle_chart(const Report& report);
std::string escape_html(std::string_view text);

}  // namespace tenure::bench
