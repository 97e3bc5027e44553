#pragma once

#include <filesystem>
#include <string>

namespace tenure::pod::script {

std::filesystem::path scripts_folder();
std::string text_of(const std::filesystem::path& file);

// The same script, with a new transcript under each command. It throws at a command that makes no
// sense, at a call that is never answered, and at a failed check.
std::string played(const std::string& script);

}  // namespace tenure::pod::script
