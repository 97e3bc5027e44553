#pragma once

#include <string>
#include <utility>
#include <vector>

#include "fabric/gauges/histogram.h"

namespace tenure::server {

// Samples in Prometheus's text format. They may be added in any order, and are gathered by name.
// Names, help and labels are our own, and hold no quote, backslash or newline.
class MetricsPage {
 public:
  using Labels = std::vector<std::pair<std::string_view, std::string>>;

  void gauge(std::string_view name, std::string_view help, double value, const Labels& labels = {});
  void counter(std::string_view name, std::string_view help, double value,
               const Labels& labels = {});
  void histogram(std::string_view name, std::string_view help, const fabric::Histogram& measured);

  std::string text() const;

 private:
  struct Family {
    std::string name;
    std::string text;
  };

  std::string& text_of(std::string_view name, std::string_view help, std::string_view type);

  std::vector<Family> families_;
};

}  // namespace tenure::server
