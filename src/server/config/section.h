#pragma once

#include <toml++/toml.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"

namespace tenure::server {

// One table of a TOML file. A key that is absent leaves its variable as it was. The first
// mistake in the file is kept as an error that names the file, the line and the key.
class Section {
 public:
  // The arguments must outlive it, and all sections that come from it.
  Section(const toml::table& root, std::string_view file, std::optional<std::string>& error);

  Section table(std::string_view key);
  std::vector<Section> tables(std::string_view key);

  bool has(std::string_view key) const { return table_->contains(key); }
  void require(std::string_view key);

  void get(std::string_view key, bool& value);
  void get(std::string_view key, std::string& value);
  void get(std::string_view key, double& value, double least, double most);
  // The file counts in `unit`, and so do the bounds.
  void get(std::string_view key, Duration& value, Duration unit, double least, double most);

  template <std::unsigned_integral Number>
  void get(std::string_view key, Number& value, int64_t least, int64_t most) {
    if (const auto number = integer(key, least, most)) value = static_cast<Number>(*number);
  }

  template <typename Item>
  void get(std::string_view key, std::vector<Item>& items) {
    const toml::node* node = ask(key);
    if (!node) return;
    items.clear();
    if (const toml::array* array = node->as_array()) {
      for (const toml::node& item : *array) {
        if (auto value = item.value<Item>()) items.push_back(*std::move(value));
      }
      if (items.size() == array->size()) return;
    }
    reject(key,
           std::is_integral_v<Item> ? "must be a list of numbers" : "must be a list of strings");
  }

  template <typename Enum>
  void choose(std::string_view key, Enum& value, std::span<const std::string_view> names) {
    if (const auto index = choice(key, names)) value = static_cast<Enum>(*index);
  }

  // Blames the key's line or, if it is absent, the table's.
  void reject(std::string_view key, std::string_view why);
  // Rejects any key that nobody has asked for.
  void reject_the_rest();
  bool ok() const { return !error_->has_value(); }

 private:
  Section child(std::string_view key, const toml::table& table) const;
  const toml::node* ask(std::string_view key);
  std::optional<int64_t> integer(std::string_view key, int64_t least, int64_t most);
  std::optional<size_t> choice(std::string_view key, std::span<const std::string_view> names);

  const toml::table* table_;
  std::string_view file_;
  std::optional<std::string>* error_;
  std::string prefix_;  // Such as "pod.".
  std::vector<std::string_view> known_;
};

}  // namespace tenure::server
