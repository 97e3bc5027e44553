#include "cli/command_line.h"

#include <fmt/core.h>
#include <grpc/support/log.h>

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <map>

#include "cli/failure.h"
#include "server/config/version.h"

namespace tenure::cli {
namespace {

// What the help may call an option's number.
constexpr std::string_view kNamesOfNumbers[] = {"N", "EPOCH", "BYTES", "SERVERS"};

const char* title_of(Section section) {
  switch (section) {
    case Section::kLocalPod:
      return "A pod on this machine";
    case Section::kClient:
      return "Using a pod";
    case Section::kOperator:
      return "Operating a pod";
    case Section::kLab:
      return "Testing and measuring";
  }
  return "";
}

template <typename Number>
std::string rewrite_as_decimal(std::string& text) {
  Number number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size()) {
    return fmt::format("'{}' is not a whole number{}, or is too large", text,
                       std::is_signed_v<Number> ? "" : " from 0 up");
  }
  text = std::to_string(number);
  return "";
}

std::string refuse_if_empty(const std::string& text) {
  return text.empty() ? "it is empty, as from a variable that is not set" : "";
}

// An option whose type has been renamed for the help may also take a fraction, a list or a range.
template <typename Number>
std::string rewrite_if_whole(std::string& text) {
  if (text.empty()) return refuse_if_empty(text);
  return text.find_first_of(".,-", 1) == text.npos ? rewrite_as_decimal<Number>(text) : "";
}

// CLI11 would read -1 as the greatest number, 010 as 8, and an empty word as 0. An empty word for
// anything else would pass for an option that was left out, and so might choose another pod.
void insist_on_plain_words(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type = option->get_type_name();
    if (type.starts_with("UINT")) {
      option->transform(CLI::Validator(rewrite_as_decimal<uint64_t>, ""));
    } else if (type.starts_with("INT")) {
      option->transform(CLI::Validator(rewrite_as_decimal<int64_t>, ""));
    } else if (std::ranges::count(kNamesOfNumbers, type.substr(0, type.find(':'))) > 0) {
      const bool is_signed = option->check_lname("by-ms");  // A clock may be set back.
      option->transform(
          CLI::Validator(is_signed ? rewrite_if_whole<int64_t> : rewrite_if_whole<uint64_t>, ""));
    } else if (option->get_expected_min() > 0 && !option->check_lname("token")) {
      option->check(CLI::Validator(refuse_if_empty, ""));
    }
  }
  for (CLI::App* subcommand : command.get_subcommands({})) insist_on_plain_words(*subcommand);
}

// The words are looked at directly, since they may not parse. For `bench`, --json names a file.
bool asks_for_json(const std::vector<std::string_view>& words) {
  return std::ranges::count(words, "--json") > 0 && words.front() != "bench";
}

Exit run(const Program& program, int argc, char** argv) {
  // gRPC's own resolver asks DNS even for a name in /etc/hosts, and waits seconds if DNS is down.
  ::setenv("GRPC_DNS_RESOLVER", "native", 0);
  // gRPC would print a line for every attempt to connect. The command says once what went wrong.
  if (!std::getenv("GRPC_VERBOSITY")) gpr_set_log_function([](gpr_log_func_args*) {});

  CLI::App app(program.description, program.name);
  app.set_version_flag("--version", fmt::format("{} {}", program.name, server::program_version()));
  app.require_subcommand(0, 1);
  app.footer("Exit codes: 0 success, 1 the pod refused or a check failed, 2 bad usage or input.");

  std::ranges::stable_sort(Command::all(), {}, &Command::section);
  std::map<const CLI::App*, Command::Run> runs;
  for (const Command* command : Command::all()) {
    CLI::App* flags = app.add_subcommand(command->name, command->summary);
    flags->group(title_of(command->section));
    runs[flags] = command->define(*flags);
  }

  insist_on_plain_words(app);

  if (argc > 1 && argv[1][0] != '-' && std::ranges::none_of(runs, [&](const auto& each) {
        return each.first->get_name() == argv[1];
      })) {
    return complain(Exit::kBadInput, fmt::format("there is no command '{}': `{} --help` lists them",
                                                 argv[1], program.name));
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    last_complaint() = error.what();
    return app.exit(error) == 0 ? Exit::kOk : Exit::kBadInput;
  }
  if (app.get_subcommands().empty()) {
    std::cerr << app.help();
    return Exit::kBadInput;
  }
  return runs.at(app.get_subcommands().front())();
}

// The libraries throw where a disk is full or a path is bad. And output that is lost is no success.
Exit run_to_the_end(const Program& program, int argc, char** argv) {
  const auto run_and_catch = [&] {
    try {
      return run(program, argc, argv);
    } catch (const std::system_error& error) {
      return complain(Exit::kFailed, error.what());
    }
  };
  try {
    const Exit exit = run_and_catch();
    if (exit != Exit::kOk && asks_for_json({argv + 1, argv + argc})) print_failure_as_json(exit);
    if (std::fflush(stdout) == 0 && !std::ferror(stdout)) return exit;
    std::fputs("tenure: its output could not be written; make room for it\n", stderr);
  } catch (const std::system_error& error) {
    std::fprintf(stderr, "tenure: %s\n", error.what());
  }
  return Exit::kFailed;
}

}  // namespace

int run_command_line(const Program& program, int argc, char** argv) {
  return static_cast<int>(run_to_the_end(program, argc, argv));
}

}  // namespace tenure::cli
