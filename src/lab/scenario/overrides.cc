#include "lab/scenario/overrides.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace tenure::scenario {
namespace {

toml::node* step_into(toml::node& node, const std::string& name) {
  if (toml::table* table = node.as_table()) {
    return &table->emplace<toml::table>(name).first->second;
  }
  size_t index = 0;
  return node.is_array() && absl::SimpleAtoi(name, &index) ? node.as_array()->get(index) : nullptr;
}

void assign(toml::table& table, const std::string& key, std::string_view value) {
  try {
    const toml::table parsed = toml::parse(fmt::format("value = {}", value));
    parsed.at("value").visit([&](const auto& node) { table.insert_or_assign(key, node); });
  } catch (const toml::parse_error&) {
    table.insert_or_assign(key, std::string(value));
  }
}

}  // namespace

Result<> apply_override(toml::table& root, std::string_view assignment) {
  const size_t equals = assignment.find('=');
  if (equals == std::string_view::npos) {
    return fail("\"{}\" must read KEY=VALUE, as in pod.servers=8", assignment);
  }
  const std::vector<std::string> path =
      absl::StrSplit(std::string(assignment.substr(0, equals)), '.');
  toml::node* node = &root;
  for (size_t i = 0; node && i + 1 < path.size(); ++i) node = step_into(*node, path[i]);
  if (!node || !node->is_table()) {
    return fail("\"{}\" names no table of the file; faults and phases count from 0, as in {}",
                assignment, "fault.0.pick=all");
  }
  assign(*node->as_table(), path.back(), assignment.substr(equals + 1));
  return {};
}

}  // namespace tenure::scenario
