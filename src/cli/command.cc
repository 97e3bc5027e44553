#include "cli/command.h"

#include <fmt/core.h>

namespace tenure::cli {

Command::Command(const char* name, Section section, const char* summary, Define define)
    : name(name), section(section), summary(summary), define(define) {
  all().push_back(this);
}

std::vector<const Command*>& Command::all() {
  static std::vector<const Command*> commands;
  return commands;
}

std::string& last_complaint() {
  static std::string message;
  return message;
}

Exit complain(Exit code, std::string_view message) {
  last_complaint() = message;
  std::fflush(stdout);
  fmt::print(stderr, "tenure: {}\n", message);
  return code;
}

}  // namespace tenure::cli
