#include "server/config/toml_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

namespace tenure::server {

Result<TomlFile> TomlFile::read(const Path& path, Readers readers) {
  const auto text = read_file(path, readers);
  if (!text) return tl::unexpected(text.error());
  TomlFile file;
  file.path_ = path;
  try {
    file.root_ = toml::parse(*text);
  } catch (const toml::parse_error& error) {
    return fail("{}:{}: {}", path.string(), error.source().begin.line, error.description());
  }
  if (const auto version = file.root().number("version", 1, INT64_MAX);
      version && *version != kConfigVersion) {
    return fail(
        "{} has version {}, but this program reads version {}; use the release that wrote it",
        path.string(), *version, kConfigVersion);
  }
  return file;
}

Result<> TomlFile::finish() {
  // A misspelt key is also a missing one, and the misspelling is the more useful thing to hear.
  const Result<> earlier = std::exchange(result_, {});
  note_unknown_keys(root_);
  return result_ ? earlier : result_;
}

void TomlFile::note(const toml::node* where, std::string_view key, std::string_view why) {
  if (!result_) return;
  const uint32_t line = where != nullptr ? where->source().begin.line : 1;
  result_ = fail("{}:{}: {}: {}", path_.string(), line, key, why);
}

void TomlFile::note_unknown_keys(const toml::table& table) {
  for (const auto& [key, node] : table) {
    if (!taken_.contains(&node)) {
      note(&node, key.str(), "unknown key; docs/deploy.md lists the keys");
    } else if (node.is_table()) {
      note_unknown_keys(*node.as_table());
    } else if (node.is_array_of_tables()) {
      for (const toml::node& item : *node.as_array()) note_unknown_keys(*item.as_table());
    }
  }
}

const toml::node* TomlFile::Table::take(std::string_view key) const {
  if (!has(key)) return nullptr;
  return *file_->taken_.insert(table_->get(key)).first;
}

bool TomlFile::Table::has(std::string_view key) const {
  return table_ != nullptr && table_->contains(key);
}

void TomlFile::Table::require(std::string_view key) const {
  if (!has(key)) reject(key, "this key is missing");
}

void TomlFile::Table::reject(std::string_view key, std::string_view why) const {
  file_->note(has(key) ? take(key) : table_, key, why);
}

TomlFile::Table TomlFile::Table::table(std::string_view key) const {
  const toml::node* node = take(key);
  if (node != nullptr && !node->is_table()) reject(key, fmt::format("must be a table, [{}]", key));
  return Table(*file_, node != nullptr ? node->as_table() : nullptr);
}

std::vector<TomlFile::Table> TomlFile::Table::tables(std::string_view key) const {
  std::vector<Table> tables;
  const toml::node* node = take(key);
  if (node == nullptr) return tables;
  if (!node->is_array_of_tables()) {
    reject(key, "must be a list of tables");
    return tables;
  }
  for (const toml::node& item : *node->as_array()) tables.push_back(Table(*file_, item.as_table()));
  return tables;
}

std::optional<int64_t> TomlFile::Table::number(std::string_view key, int64_t least,
                                               int64_t most) const {
  const toml::node* node = take(key);
  if (node == nullptr) return std::nullopt;
  const auto value = node->value_exact<int64_t>();
  if (value && *value >= least && *value <= most) return value;
  reject(key, fmt::format("must be a whole number from {} to {}", least, most));
  return std::nullopt;
}

std::optional<bool> TomlFile::Table::flag(std::string_view key) const {
  const toml::node* node = take(key);
  if (node == nullptr) return std::nullopt;
  if (!node->is_boolean()) reject(key, "must be true or false");
  return node->value_exact<bool>();
}

std::optional<std::string> TomlFile::Table::text(std::string_view key) const {
  const toml::node* node = take(key);
  if (node == nullptr) return std::nullopt;
  if (!node->is_string()) reject(key, "must be text in quotes");
  return node->value_exact<std::string>();
}

template <typename Item>
std::vector<Item> TomlFile::Table::list(std::string_view key, std::string_view of_what) const {
  std::vector<Item> items;
  const toml::node* node = take(key);
  if (node == nullptr) return items;
  if (const toml::array* array = node->as_array()) {
    for (const toml::node& item : *array) {
      if (auto value = item.value<Item>()) items.push_back(*std::move(value));
    }
    if (items.size() == array->size()) return items;
  }
  reject(key, fmt::format("must be a list of {}", of_what));
  return {};
}

std::vector<std::string> TomlFile::Table::texts(std::string_view key) const {
  return list<std::string>(key, "texts in quotes");
}

std::vector<uint32_t> TomlFile::Table::numbers(std::string_view key) const {
  return list<uint32_t>(key, "whole numbers");
}

std::optional<size_t> TomlFile::Table::choice(std::string_view key,
                                              std::span<const std::string_view> names) const {
  const auto name = text(key);
  if (!name) return std::nullopt;
  const auto found = std::ranges::find(names, *name);
  if (found != names.end()) return found - names.begin();
  reject(key, fmt::format("must be \"{}\"", fmt::join(names, "\" or \"")));
  return std::nullopt;
}

Path TomlFile::Table::path(std::string_view key) const {
  const auto name = text(key);
  if (!name) return {};
  return (std::filesystem::absolute(file_->path_).parent_path() / *name).lexically_normal();
}

std::string toml_string(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

}  // namespace tenure::server
