#include "cli/command_line.h"

int main(int argc, char** argv) {
  return tenure::cli::run_command_line(
      {"tenure-lab", "Measures Tenure under load and faults, and simulates its protocol."}, argc,
      argv);
}
