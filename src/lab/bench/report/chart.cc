#include "lab/bench/report/chart.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>

#include "base/time.h"
#include "lab/bench/report/summary.h"

namespace tenure::bench {
namespace {

constexpr double kWidth = 1100;
constexpr double kLeft = 64;
constexpr double kRight = kWidth - 16;
constexpr double kTop = 34;
constexpr double kBottom = 330;
constexpr double kHeight = kBottom + 30;
// The scale is logarithmic, since a quiet epoch and a missed one lie a hundredfold apart.
constexpr double kLeastMs = 0.1;
constexpr size_t kMostLabelledFaults = 40;

class Chart {
 public:
  explicit Chart(const Report& report)
      : report_(report),
        length_(report.epoch * std::max<int64_t>(std::ssize(report.epochs), 1)),
        most_ms_(2 *
                 std::max(in_ms(report.epoch), report.settle_ms().value_or(Distribution{}).max)) {}

  std::string draw() {
    add(R"(<svg viewBox="0 0 {} {}" role="img" aria-label="Settle time of each epoch">)", kWidth,
        kHeight);
    for (const FaultReport& fault : report_.faults) draw_span(fault);
    draw_axes();
    for (size_t i = 0; i < report_.epochs.size(); ++i) draw_epoch(i);
    for (size_t i = 0; i < report_.faults.size(); ++i) draw_mark(i);
    const double limit = y_of(in_ms(report_.epoch));
    add(R"(<path class="limit" d="M{} {:.1f}H{}"/>)", kLeft, limit, kRight);
    return svg_ + "</svg>\n";
  }

 private:
  template <typename... Args>
  void add(fmt::format_string<Args...> format, Args&&... args) {
    svg_ += fmt::format(format, std::forward<Args>(args)...) + "\n";
  }

  double x_of(Duration time) const {
    return kLeft + (kRight - kLeft) * std::min(in_ms(time) / in_ms(length_), 1.0);
  }
  double y_of(double ms) const {
    const double share =
        std::log(std::max(ms, kLeastMs) / kLeastMs) / std::log(most_ms_ / kLeastMs);
    return kBottom - (kBottom - kTop) * share;
  }

  void draw_axes() {
    for (double ms = kLeastMs; ms <= most_ms_; ms *= 10) {
      add(R"(<path class="grid" d="M{} {:.1f}H{}"/>)", kLeft, y_of(ms), kRight);
      add(R"(<text x="{}" y="{:.1f}" text-anchor="end">{:g} ms</text>)", kLeft - 6, y_of(ms) + 4,
          ms);
    }
    // 1, 2, 5, 10, 20, 50 and so on, until there are about ten marks.
    Duration step = 1s;
    for (int i = 0; length_ / step > 12; ++i) step = i % 3 == 1 ? step * 5 / 2 : step * 2;
    for (Duration time{}; time <= length_; time += step) {
      add(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{} s</text>)", x_of(time), kBottom + 18,
          time / 1s);
    }
  }

  void draw_epoch(size_t place) {
    const EpochTiming& epoch = report_.epochs[place];
    const double left = x_of(report_.epoch * place);
    const double slot = x_of(report_.epoch) - kLeft;
    const double width = std::max(slot * 0.8, 0.7);
    if (epoch.shards_left_out > 0) {
      add(R"(<rect class="out" x="{:.2f}" y="{}" width="{:.2f}" height="5"/>)", left, kBottom + 1,
          std::max(slot, width));
    }
    if (!epoch.settle) return;
    const double top = y_of(in_ms(epoch.settle->time));
    add(R"(<rect class="{}" x="{:.2f}" y="{:.1f}" width="{:.2f}" height="{:.1f}">)"
        "<title>epoch {}: {}</title></rect>",
        epoch.missed ? "missed" : "settled", left, top, width, kBottom - top, epoch.epoch,
        to_text(*epoch.settle));
  }

  void draw_span(const FaultReport& fault) {
    add(R"(<rect class="span" x="{:.1f}" y="{}" width="{:.1f}" height="{}"/>)", x_of(fault.at),
        kTop, x_of(fault.undone.value_or(length_)) - x_of(fault.at), kBottom - kTop);
  }

  void draw_mark(size_t place) {
    const FaultReport& fault = report_.faults[place];
    // Neighbouring numbers stand at two heights, so that they do not run into each other.
    const double top = kTop - 4 - 13 * static_cast<double>(place % 2);
    add(R"(<path class="fault" d="M{:.1f} {}V{}"><title>{}</title></path>)", x_of(fault.at), top,
        kBottom, escape_html(to_text(fault)));
    if (report_.faults.size() > kMostLabelledFaults) return;
    add(R"(<text class="fault" x="{:.1f}" y="{}" text-anchor="middle">{}</text>)", x_of(fault.at),
        top - 3, place + 1);
  }

  const Report& report_;
  Duration length_;
  double most_ms_;
  std::string svg_;
};

}  // namespace

std::string settle_chart(const Report& report) { return Chart(report).draw(); }

std::string escape_html(std::string_view text) {
  return absl::StrReplaceAll(std::string(text),
                             {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}});
}

}  // namespace tenure::bench
