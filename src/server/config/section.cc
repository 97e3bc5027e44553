#include "server/config/section.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace tenure::server {

Section::Section(const toml::table& root, std::string_view file, std::optional<std::string>& error)
    : table_(&root), file_(file), error_(&error) {}

Section Section::child(std::string_view key, const toml::table& table) const {
  Section section(table, file_, *error_);
  section.prefix_ = fmt::format("{}{}.", prefix_, key);
  return section;
}

const toml::node* Section::ask(std::string_view key) {
  known_.push_back(key);
  return table_->get(key);
}

Section Section::table(std::string_view key) {
  static const toml::table kAbsent;
  const toml::node* node = ask(key);
  if (node && node->is_table()) return child(key, *node->as_table());
  if (node) reject(key, fmt::format("must be a table, written [{}]", key));
  return child(key, kAbsent);
}

std::vector<Section> Section::tables(std::string_view key) {
  const toml::node* node = ask(key);
  if (!node) return {};
  const toml::array* array = node->as_array();
  if (!array || !(array->empty() || array->is_array_of_tables())) {
    reject(key, fmt::format("must be a list of tables, each written [[{}]]", key));
    return {};
  }
  std::vector<Section> sections;
  sections.reserve(array->size());
  for (const toml::node& entry : *array) sections.push_back(child(key, *entry.as_table()));
  return sections;
}

void Section::require(std::string_view key) {
  if (!has(key)) reject(key, "is missing");
}

void Section::get(std::string_view key, bool& value) {
  const toml::node* node = ask(key);
  if (!node) return;
  if (!node->is_boolean()) return reject(key, "must be true or false");
  value = node->as_boolean()->get();
}

void Section::get(std::string_view key, std::string& value) {
  const toml::node* node = ask(key);
  if (!node) return;
  if (!node->is_string()) return reject(key, "must be a string, in quotes");
  value = node->as_string()->get();
}

void Section::get(std::string_view key, double& value, double least, double most) {
  const toml::node* node = ask(key);
  if (!node) return;
  const double number = node->is_number() ? node->value_or<double>(NAN) : NAN;
  if (!(number >= least && number <= most)) {
    return reject(key, fmt::format("must be a number from {} to {}", least, most));
  }
  value = number;
}

void Section::get(std::string_view key, Duration& value, Duration unit, double least, double most) {
  double number = 0;
  get(key, number, least, most);
  if (has(key)) value = Duration(std::llround(number * static_cast<double>(unit.count())));
}

std::optional<int64_t> Section::integer(std::string_view key, int64_t least, int64_t most) {
  const toml::node* node = ask(key);
  if (!node) return std::nullopt;
  const std::optional<int64_t> number = node->value_exact<int64_t>();
  if (number && *number >= least && *number <= most) return number;
  reject(key, fmt::format("must be a whole number from {} to {}", least, most));
  return std::nullopt;
}

std::optional<size_t> Section::choice(std::string_view key,
                                      std::span<const std::string_view> names) {
  const toml::node* node = ask(key);
  if (!node) return std::nullopt;
  const auto found = std::ranges::find(names, node->value_or<std::string_view>(""));
  if (found != names.end()) return found - names.begin();
  reject(key, fmt::format("must be one of \"{}\"", fmt::join(names, "\", \"")));
  return std::nullopt;
}

void Section::reject(std::string_view key, std::string_view why) {
  if (!ok()) return;
  const toml::node* node = table_->get(key);
  const auto line = (node ? node : table_)->source().begin.line;
  // What an override has put there stands on no line.
  const std::string place =
      line == 0 ? fmt::format("{}, as overridden", file_) : fmt::format("{}:{}", file_, line);
  *error_ = fmt::format("{}: {}{}: {}", place, prefix_, key, why);
}

void Section::reject_the_rest() {
  for (const auto& [key, value] : *table_) {
    if (std::ranges::find(known_, key.str()) != known_.end()) continue;
    reject(key.str(), fmt::format("unknown key; here the keys are {}", fmt::join(known_, ", ")));
  }
}

}  // namespace tenure::server
