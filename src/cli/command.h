// A command of `tenure` is one file in this folder, with a namespace of its own such as
// `down_command`. It ends with one line such as
//
//   const Command kDown("down", Section::kLocalPod, "Stop a local pod", define);
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string_view>
#include <vector>

namespace tenure::cli {

enum class Exit {
  kOk = 0,
  kFailed = 1,    // The pod refused, or a check failed.
  kBadInput = 2,  // Bad usage or input. Nothing has changed.
};

// Where a command is listed in --help.
enum class Section { kLocalPod, kClient, kOperator, kLab };

struct Command {
  using Run = std::function<Exit()>;
  // Declares the command's flags, and returns what to run once they have been parsed.
  using Define = Run (*)(CLI::App& command);

  // Adds itself to all(). It must live as long as the program.
  Command(const char* name, Section section, const char* summary, Define define);

  static std::vector<const Command*>& all();

  const char* name;
  Section section;
  const char* summary;
  Define define;
};

// A check on a flag's value that --help does not spell out.
inline CLI::Validator unlisted(CLI::Validator check) { return check.description(""); }

// Prints "tenure: MESSAGE" on standard error, and returns `code`.
Exit complain(Exit code, std::string_view message);
std::string& last_complaint();

}  // namespace tenure::cli
