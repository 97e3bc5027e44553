#pragma once

namespace tenure::cli {

struct Program {
  const char* name;
  const char* description;  // The first line of --help.
};

// Parses the words, runs the Command that they name, and returns the program's exit code.
int run_command_line(const Program& program, int argc, char** argv);

}  // namespace tenure::cli
