// The scripts are made from the commands' own flags, so they cannot fall behind.

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "cli/command.h"

namespace tenure::cli::completion_command {
namespace {

std::vector<const CLI::App*> commands_of(const CLI::App& app) { return app.get_subcommands({}); }

// The values that --help lists for it, as {a,b,c}.
std::vector<std::string> choices_of(const CLI::Option& option) {
  const std::string type = option.get_type_name();
  const size_t open = type.find('{');
  if (open == std::string::npos) return {};
  return absl::StrSplit(type.substr(open + 1, type.find('}') - open - 1), ',');
}

// The command's own commands, or the choices for its argument.
std::vector<std::string> verbs_of(const CLI::App& app) {
  std::vector<std::string> verbs;
  for (const CLI::App* command : commands_of(app)) verbs.push_back(command->get_name());
  for (const CLI::Option* option : app.get_options()) {
    if (option->get_positional()) std::ranges::copy(choices_of(*option), std::back_inserter(verbs));
  }
  return verbs;
}

// What may follow the command: those, and its long flags.
std::vector<std::string> words_after(const CLI::App& app) {
  std::vector<std::string> words = verbs_of(app);
  for (const CLI::Option* option : app.get_options()) {
    for (const std::string& name : option->get_lnames()) words.push_back("--" + name);
  }
  return words;
}

// One for the command, after those for its own commands, since the first that matches wins.
std::string bash_cases(const CLI::App& app, const std::string& path) {
  std::string cases;
  for (const CLI::App* command : commands_of(app)) {
    cases += bash_cases(*command, path + command->get_name() + " ");
  }
  for (const CLI::Option* option : app.get_options()) {
    if (option->get_positional() || option->get_items_expected_max() == 0) continue;
    const std::vector<std::string> choices = choices_of(*option);
    if (choices.empty() && verbs_of(app).empty()) continue;
    cases += fmt::format("    '{}'*'{} ') words='{}' commands={} ;;\n", path, option->get_name(),
                         fmt::join(choices, " "), choices.size());
  }
  return cases + fmt::format("    '{}'*) words='{}' commands={} ;;\n", path,
                             fmt::join(words_after(app), " "), verbs_of(app).size());
}

std::string for_bash(const CLI::App& app) {
  return fmt::format(R"sh(_tenure() {{
  local words commands typed=${{COMP_WORDS[COMP_CWORD]}} before="${{COMP_WORDS[*]:1:COMP_CWORD-1}} "
  case $before in
    *' --context ' | 'context use ' | 'context remove ')
      words=$("${{COMP_WORDS[0]}}" context list 2>/dev/null | sed -En '2,$s/^\*? *(\S+).*/\1/p') commands=1 ;;
{}  esac
  # Where no command is due, an empty word is more likely a file than a flag.
  if [ "$commands" -gt 0 ] || [ -n "$typed" ]; then
    COMPREPLY=($(compgen -W "$words" -- "$typed"))
  fi
}}
complete -o default -F _tenure tenure
)sh",
                     bash_cases(app, ""));
}

std::string fish_words(const CLI::App& command) {
  return fmt::format("complete -c tenure -n '__fish_seen_subcommand_from {}' -a '{}'\n",
                     command.get_name(), fmt::join(words_after(command), " "));
}

std::string for_fish(const CLI::App& app) {
  std::string script;
  for (const CLI::App* command : commands_of(app)) {
    for (const CLI::App* inner : commands_of(*command)) script += fish_words(*inner);
    script += fmt::format("complete -c tenure -f -n __fish_use_subcommand -a {} -d {:?}\n",
                          command->get_name(), command->get_description());
    script += fish_words(*command);
  }
  return script;
}

Command::Run define(CLI::App& command) {
  auto shell = std::make_shared<std::string>();
  command.add_option("shell", *shell)->required()->check(CLI::IsMember({"bash", "zsh", "fish"}));
  command.footer("For example, in ~/.bashrc: source <(tenure completion bash)");
  return [shell, &app = *command.get_parent()] {
    if (*shell == "zsh") fmt::print("autoload -U bashcompinit && bashcompinit\n");
    fmt::print("{}", *shell == "fish" ? for_fish(app) : for_bash(app));
    return Exit::kOk;
  };
}

const Command kCompletion("completion", Section::kOperator, "Print a shell's completion script",
                          define);

}  // namespace
}  // namespace tenure::cli::completion_command
