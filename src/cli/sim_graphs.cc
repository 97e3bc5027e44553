#include "cli/sim_graphs.h"

#include "cli/remote/text.h"

namespace tenure::cli::sim_command {
namespace {

using sim::graphs::Outcome;

Row row_of(sim::graphs::Series series) {
  std::vector<Outcome>& outcomes = series.outcomes;
  const auto mean = [&](auto figure) {
    double sum = 0;
    for (const Outcome& outcome : outcomes) sum += std::invoke(figure, outcome);
    return sum / outcomes.size();
  };
  const auto count = [&](auto figure) { return fmt::format("{:.1f}", mean(figure)); };
  std::ranges::sort(outcomes, {}, &Outcome::time);
  return {series.deaths,
          std::string(series.graph),
          fmt::format("{:.0f}%", 100 * mean([](const Outcome& one) { return one.attaches == 0; })),
          count(&Outcome::orphans),
          count(&Outcome::stranded),
          count(&Outcome::attaches),
          count(&Outcome::short_handed),
          fmt::format("{:.2f}", mean(&Outcome::unsettled)),
          fmt::format("{:.1f}", in_ms(outcomes[outcomes.size() / 2].time)),
          fmt::format("{:.1f}", in_ms(outcomes.back().time))};
}

}  // namespace

Exit compare_graphs(const sim::SweepOptions& options, sim::graphs::Costs costs) {
  const auto all = sim::graphs::compare(options, costs);
  if (!all) return complain(Exit::kFailed, all.error());
  std::vector<Row> rows = {{"PROCESSES DEAD", "GRAPH", "NO ATTACH", "ORPHANS", "STRANDED",
                            "ATTACHES", "SHORT", "UNSETTLED", "MEDIAN MS", "WORST MS"}};
  std::ranges::transform(*all, std::back_inserter(rows), row_of);
  fmt::print(
      "{}\nNO ATTACH is a share of the faults, and the next five are means for one fault. Orphans "
      "are\n"
      "groups whose leader died. The stranded had to wait for an attach, the short are now led\n"
      "without some of their memories, and the unsettled had not sealed after a second. Times run\n"
      "from when the deaths are known until the last seal.\n",
      table(rows));
  return Exit::kOk;
}

}  // namespace tenure::cli::sim_command
