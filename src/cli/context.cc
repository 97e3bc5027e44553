#include "cli/remote/output.h"
#include "cli/remote/text.h"
#include "cli/target.h"

namespace tenure::cli::context_command {
namespace {

struct Flags {
  std::string name;
  Context context;
  bool json = false;
};

Result<> set(Contexts contexts, const std::string& name, Context context) {
  if (context.dir.empty() && context.servers.empty()) return fail("give --dir or --server");
  for (std::string* path :
       {&context.dir, &context.ca_file, &context.cert_file, &context.key_file}) {
    if (!path->empty()) *path = std::filesystem::absolute(*path);
  }
  if (const auto options = options_for(context); !options) return tl::unexpected(options.error());
  contexts.named[name] = std::move(context);
  return contexts.save();
}

Result<> use(Contexts contexts, const std::string& name) {
  contexts.current = name;
  if (name.empty()) return contexts.save();
  return contexts.find(name).and_then([&](const Context&) { return contexts.save(); });
}

Result<> remove(Contexts contexts, const std::string& name) {
  return contexts.find(name).and_then([&](const Context&) {
    contexts.named.erase(name);
    if (contexts.current == name) contexts.current.clear();
    return contexts.save();
  });
}

// Never the tokens.
void list(const Contexts& contexts, bool json) {
  Json objects = Json::array();
  std::vector<Row> rows = {{"", "NAME", "POD"}};
  for (const auto& [name, context] : contexts.named) {
    const bool current = name == contexts.current;
    objects.push_back(
        {{"name", name}, {"current", current}, {"dir", context.dir}, {"servers", context.servers}});
    std::string pod = context.servers.empty() ? context.dir : context.servers.front();
    if (context.servers.size() > 1) pod += fmt::format(" and {} more", context.servers.size() - 1);
    rows.push_back({current ? "*" : "", name, pod});
  }
  if (json) return print_json(objects);
  fmt::print("{}", rows.size() > 1 ? table(rows) : "None yet: `tenure context set` adds one.\n");
}

Exit run(const CLI::App& command, const Flags& flags) {
  const Result<> result = Contexts::load().and_then([&](const Contexts& contexts) -> Result<> {
    if (command.got_subcommand("set"))
      return set(contexts, flags.name, with_environment(flags.context));
    if (command.got_subcommand("use")) return use(contexts, flags.name);
    if (command.got_subcommand("remove")) return remove(contexts, flags.name);
    list(contexts, flags.json);
    return {};
  });
  return result ? Exit::kOk : complain(Exit::kBadInput, result.error());
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  const auto with_name = [&](const char* verb, const char* summary) {
    CLI::App* subcommand = command.add_subcommand(verb, summary);
    subcommand->add_option("NAME", flags->name, "Your name for the pod")->required();
    return subcommand;
  };
  command.add_subcommand("list", "List the contexts")
      ->add_flag("--json", flags->json, "Print JSON");
  add_context_flags(*with_name("set", "Add or replace a context"), flags->context);
  CLI::App* use =
      command.add_subcommand("use", "Aim commands at this pod, unless they name another");
  use->add_option("NAME", flags->name, "Your name for the pod");
  use->add_flag("--none")->description("Aim them at no pod, so that each must name its own");
  use->require_option(1);
  with_name("remove", "Forget a context");
  command.footer("They are kept in " + Contexts::file().string() +
                 ".\nTENURE_CONTEXT or TENURE_DIR chooses a pod for one shell.");
  return [&command, flags] { return run(command, *flags); };
}

const Command kContext("context", Section::kOperator, "Name the pods that you work with", define);

}  // namespace
}  // namespace tenure::cli::context_command
