#include <algorithm>

#include "base/time.h"
#include "lab/bench/report/summary.h"

namespace tenure::bench {

std::string to_text(const FaultReport& fault) {
  const std::string outcome = outcome_of(fault);
  return fmt::format("{:9.3f} s  {} ({} hit){}{}\n", in_seconds(fault.at),
                     scenario::describe(fault.fault), fault.servers.size(),
                     outcome.empty() ? "" : ": ", outcome);
}

std::string to_text(const Progress& progress) {
  std::string text;
  for (const FaultReport& fault : progress.faults) text += to_text(fault);
  if (progress.epochs.empty()) return text;

  Report recent;
  recent.epochs = progress.epochs;
  const auto time_of = [](const EpochTiming& one) { return one.settle.value_or(Elapsed{}).time; };
  const std::optional<Elapsed> worst = std::ranges::max(progress.epochs, {}, time_of).settle;
  text += fmt::format("{:5.0f}     s  epoch {:<6} worst settle {:>9}", in_seconds(progress.elapsed),
                      progress.epochs.back().epoch, worst ? to_text(*worst) : "none");
  uint64_t failed_over = 0;
  for (const EpochTiming& epoch : progress.epochs) failed_over += epoch.shards_failed_over;
  if (failed_over > 0) text += fmt::format("   {} shards failed over", failed_over);
  if (const auto missed = recent.missed_epochs()) text += fmt::format("   {} MISSED", missed);
  if (const auto out = recent.shards_left_out()) text += fmt::format("   {} shards left out", out);
  if (progress.violations > 0) text += fmt::format("   {} VIOLATIONS", progress.violations);
  return text + "\n";
}

std::string to_text(const Report& report) {
  std::string text = fmt::format("{}: {}\n", report.scenario, headline(report));
  if (!report.faults.empty()) text += "\nFaults\n";
  for (const FaultReport& fault : report.faults) text += to_text(fault);
  for (const SummaryPart& part : summarize(report)) {
    text += fmt::format("\n{}\n", part.title);
    for (const SummaryRow& row : part.rows) {
      text += fmt::format("{} {:<24}{}\n", row.alarming ? '!' : ' ', row.label, row.text);
    }
  }
  text += "\n";
  for (const std::string& example : report.violations.examples()) {
    text += fmt::format("VIOLATION of {}\n", example);
  }
  for (const std::string& error : report.errors) text += fmt::format("ERROR: {}\n", error);
  return text + verdict(report) + "\n";
}

}  // namespace tenure::bench
