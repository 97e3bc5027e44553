// A report in words, for the terminal and the page alike.
#pragma once

#include "lab/bench/report/report.h"

namespace tenure::bench {

struct SummaryRow {
  std::string label;
  std::string text;
  bool alarming = false;
};

struct SummaryPart {
  std::string title;
  std::vector<SummaryRow> rows;
};

std::string headline(const Report& report);
std::string verdict(const Report& report);
// Leaves out what was not measured.
std::vector<SummaryPart> summarize(const Report& report);
// Such as "failover 212.0 ms" or "caught a write". It may be empty.
std::string outcome_of(const FaultReport& fault);
std::string to_text(Elapsed elapsed);

}  // namespace tenure::bench
