#include "server/config/toml_file.h"

#include <algorithm>
#include <sstream>

#include "server/config/option_keys.h"

namespace tenure::server {

Result<> read_toml(const Path& file, Readers readers, const std::function<void(Section&)>& read) {
  return read_file(file, readers).and_then([&](const std::string& text) {
    return parse_toml(text, file, read);
  });
}

Result<toml::table> parse_table(std::string_view text, const Path& file) {
  // Each may nest a table, and the library walks those by recursion. This is 12 for each server.
  constexpr ptrdiff_t kMostDots = 50'000;
  if (std::ranges::count(text, '.') > kMostDots) {
    return fail("{} has over {} dots; check that it is the right file", file.string(), kMostDots);
  }
  try {
    return as_text(text, file).map([&](const std::string& clean) -> toml::table {
      return toml::parse(clean, file.string());
    });
  } catch (const toml::parse_error& error) {
    return fail("{}:{}: {}", file.string(), error.source().begin.line, error.description());
  }
}

Result<> parse_toml(std::string_view text, const Path& file,
                    const std::function<void(Section&)>& read) {
  Result<toml::table> table = parse_table(text, file);
  if (!table) return tl::unexpected(table.error());
  std::optional<std::string> error;
  Section root(*table, file.native(), error);
  uint32_t version = kConfigVersion;
  root.get("version", version, 1, UINT32_MAX);
  if (version != kConfigVersion) {
    return fail(
        "{} has version {}, but this program reads version {}; use the release that wrote it",
        file.string(), version, kConfigVersion);
  }
  read(root);
  root.reject_the_rest();
  if (error) return tl::unexpected(*error);
  return {};
}

void read_options(Section& section, std::string_view table, PodOptions& options) {
  for_each_option(
      [&]<typename Value>(const OptionKey& key, Value& value) {
        if (key.table != table) return;
        if constexpr (std::is_enum_v<Value>) {
          section.choose(key.name, value, names_of(value));
        } else if constexpr (std::is_same_v<Value, bool>) {
          section.get(key.name, value);
        } else if constexpr (std::is_same_v<Value, std::optional<uint32_t>>) {
          if (section.has(key.name)) section.get(key.name, value.emplace(), key.least, key.most);
        } else {
          section.get(key.name, value, key.least, key.most);
        }
      },
      options);
  section.reject_the_rest();
}

std::string toml_string(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

}  // namespace tenure::server
