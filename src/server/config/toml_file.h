#pragma once

#include <functional>

#include "server/config/files.h"
#include "server/config/options.h"
#include "server/config/section.h"

namespace tenure::server {

// Of every configuration file. It rises when an older program would misread one.
inline constexpr uint32_t kConfigVersion = 1;

Result<toml::table> parse_table(std::string_view text, const Path& file);

// Parses a configuration file, checks its `version` if it has one, and has `read` take the other
// keys. A key that it leaves is an error.
Result<> read_toml(const Path& file, Readers readers, const std::function<void(Section&)>& read);

// The same for text that came from this file.
Result<> parse_toml(std::string_view text, const Path& file,
                    const std::function<void(Section&)>& read);

// Takes those options that belong in the table of this name.
void read_options(Section& section, std::string_view table, PodOptions& options);

// As a TOML string, with its quotes.
std::string toml_string(const std::string& text);

}  // namespace tenure::server
