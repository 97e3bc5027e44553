#include <fmt/format.h>

#include "base/time.h"
#include "lab/bench/report/chart.h"
#include "lab/bench/report/summary.h"

namespace tenure::bench {
namespace {

constexpr std::string_view kStyle = R"(
body { font: 15px/1.45 system-ui, sans-serif; color: #1f2933; background: #fff;
       max-width: 1100px; margin: 2em auto; padding: 0 1em }
h1 { margin: 0 } h2 { font-size: 1.05em; margin: 1.4em 0 .4em }
p { margin: .3em 0 } .quiet, th { color: #616e7c; font-weight: normal }
.good { color: #14713d; font-weight: 600 } .bad { color: #c0262d; font-weight: 600 }
.parts { display: grid; grid-template-columns: repeat(auto-fit, minmax(420px, 1fr)); gap: 0 3em }
table { border-collapse: collapse; width: 100%; font-variant-numeric: tabular-nums }
th, td { text-align: left; padding: .2em 1em .2em 0; border-top: 1px solid #e4e7eb;
         white-space: pre-wrap; vertical-align: top }
.parts { font-size: 14px } .parts th { width: 12em }
i { display: inline-block; width: .8em; height: .8em; margin: 0 .35em 0 1.2em }
svg text { font-size: 12px; fill: #616e7c } .grid { stroke: #d9dee3 }
.settled { fill: #3b78c3; background: #3b78c3 } .missed { fill: #c0262d; background: #c0262d }
.out { fill: #1f2933; background: #1f2933 } .span { fill: #f0a02024; background: #f0a02060 }
path.fault { stroke: #c77700 } svg text.fault { fill: #9a5c00 }
path.limit { stroke: #c0262d; stroke-dasharray: 5 4 }
i.limit { width: 1.6em; height: .3em; border-top: 1px dashed #c0262d }
)";

constexpr std::string_view kLegend = R"(<p class="quiet">
<i class="settled"></i>settled in time <i class="missed"></i>missed <i class="limit"></i>one epoch
<i class="span"></i>a fault is in force <i class="out"></i>shards without a memory majority</p>
)";

std::string findings(const Report& report) {
  const bool good = report.passed() && report.missed_epochs() == 0 && report.bench_kept_up();
  std::string html = fmt::format(R"(<p class="{}">{}</p>)", good ? "good" : "bad", verdict(report));
  for (const std::string& example : report.violations.examples()) {
    html += fmt::format(R"(<p class="bad">Violation of {}</p>)", escape_html(example));
  }
  for (const std::string& error : report.errors) {
    html += fmt::format(R"(<p class="bad">Error: {}</p>)", escape_html(error));
  }
  return html;
}

std::string summary_tables(const Report& report) {
  std::string html = R"(<div class="parts">)";
  for (const SummaryPart& part : summarize(report)) {
    html += fmt::format("<div><h2>{}</h2><table>\n", part.title);
    for (const SummaryRow& row : part.rows) {
      html += fmt::format("<tr><th>{}<td{}>{}</tr>\n", row.label,
                          row.alarming ? R"( class="bad")" : "", escape_html(row.text));
    }
    html += "</table></div>\n";
  }
  return html + "</div>\n";
}

std::string fault_table(const Report& report) {
  if (report.faults.empty()) return "";
  std::string html = "<h2>Faults</h2><table><tr><th><th>at<th>undone<th>fault<th>hit<th></tr>\n";
  size_t number = 0;
  for (const FaultReport& fault : report.faults) {
    html += fmt::format(R"(<tr><th>{}<td>{:.3f} s<td>{}<td>{}<td title="{}">{}<td>{}</tr>)"
                        "\n",
                        ++number, in_seconds(fault.at),
                        fault.undone ? fmt::format("{:.3f} s", in_seconds(*fault.undone)) : "no",
                        escape_html(scenario::describe(fault.fault)), fmt::join(fault.servers, " "),
                        fault.servers.size(), outcome_of(fault));
  }
  return html + "</table>\n";
}

}  // namespace

std::string to_html(const Report& report) {
  return fmt::format(R"(<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
<title>{0} - tenure bench</title><style>{1}</style>
<h1>{0}</h1><p class="quiet">{2}</p>{3}
<h2>Settle time of each epoch</h2>
{4}{5}{6}{7}</html>
)",
                     escape_html(report.scenario), kStyle, headline(report), findings(report),
                     settle_chart(report), kLegend, summary_tables(report), fault_table(report));
}

}  // namespace tenure::bench
