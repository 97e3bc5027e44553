// The page is made from the commands' own flags, so it cannot fall behind.

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "cli/command.h"
#include "server/config/version.h"

namespace tenure::cli::manual_command {
namespace {

// No line of it can be taken for a request.
std::string escaped(const std::string& text) {
  return "\\&" + absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"\n", "\n\\&"}});
}

// CLI11 appends to the name of a type how it is checked, as in "TEXT:{a,b}" or "N:INT in [1 - 9]".
std::string value_of(const CLI::Option& option) {
  const std::string type = option.get_type_name();
  if (const size_t choices = type.find('{'); choices != type.npos) return type.substr(choices);
  return type.find(' ') == type.npos ? type : type.substr(0, type.find(':'));
}

std::string entry_for(const CLI::Option& option) {
  std::string heading = option.get_name(/*positional=*/true, /*all_options=*/true);
  if (!option.get_positional() && option.get_items_expected_max() > 0)
    heading += " " + value_of(option);
  std::string text = option.get_description();
  if (option.get_required()) text += " (required)";
  if (!option.get_default_str().empty()) text += " (default: " + option.get_default_str() + ")";
  return fmt::format(".TP\n\\fB{}\\fR\n{}\n", escaped(heading), escaped(text));
}

// Indented paragraphs are examples, and keep their lines.
std::string paragraphs_of(const std::string& text) {
  std::string roff;
  for (const absl::string_view part : absl::StrSplit(text, "\n\n", absl::SkipEmpty())) {
    const std::string lines = escaped(std::string(part));
    roff += part.front() == ' ' ? fmt::format(".PP\n.nf\n{}\n.fi\n", lines)
                                : fmt::format(".PP\n{}\n", lines);
  }
  return roff;
}

std::string sections_for(const CLI::App& parent, const std::string& path) {
  std::string roff;
  for (const CLI::App* command : parent.get_subcommands({})) {
    const std::string name = path + " " + command->get_name();
    roff += fmt::format(".SS {}\n{}.\n", name, escaped(command->get_description()));
    for (const CLI::Option* option : command->get_options()) {
      if (option != command->get_help_ptr()) roff += entry_for(*option);
    }
    // A command without a footer inherits one.
    if (command->get_footer() != parent.get_footer()) roff += paragraphs_of(command->get_footer());
    roff += sections_for(*command, name);
  }
  return roff;
}

Command::Run define(CLI::App& command) {
  command.footer(
      fmt::format("For example: {} manual | man -l -", command.get_parent()->get_name()));
  return [&app = *command.get_parent()] {
    fmt::print(R"(.TH {} 1 "" "Tenure {}"
.SH NAME
{} \- {}
.SH SYNOPSIS
.B {}
.IR COMMAND " [" OPTIONS ]
.SH COMMANDS
{}.SH EXIT STATUS
{}
.SH SEE ALSO
.BR tenure\-server (8),
.I /usr/share/doc/tenure/docs/
)",
               absl::AsciiStrToUpper(app.get_name()), server::program_version(), app.get_name(),
               app.get_description(), app.get_name(), sections_for(app, app.get_name()),
               escaped(app.get_footer()));
    return Exit::kOk;
  };
}

const Command kManual("manual", Section::kOperator, "Print the manual page of all commands",
                      define);

}  // namespace
}  // namespace tenure::cli::manual_command
