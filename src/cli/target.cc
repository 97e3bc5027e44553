#include "cli/target.h"

#include <unistd.h>

#include <atomic>
#include <future>
#include <iostream>

#include <absl/strings/ascii.h>

#include <nlohmann/json.hpp>

#include "base/clock.h"
#include "cli/remote/beginning.h"
#include "cli/remote/text.h"
#include "server/config/beginning.h"
#include "server/launch/pod_json.h"
#include "server/tls/trust.h"

namespace tenure::cli {
namespace {

constexpr const char* kGroup = "Which pod";

// A pod that does not answer is named without its id, and the command itself says what is wrong.
constexpr Duration kPatienceForName = 2s;
// The daemons of a new pod may have been started a moment ago.
constexpr Duration kPatienceForNewPod = 3s;
// With --all, a pod is given up once it has been silent for this long after the others answered.
constexpr Duration kPatienceForLastPod = 2s;

struct Manner {
  bool learns_servers = false;
  bool names_pod = false;
  bool lets_servers_begin = true;
  RunOnAll run_on_all;
};

struct Flags {
  Context given;
  std::string name;
  double timeout_s = 15;
  bool is_timeout_given = false;
  bool json = false;
  bool all = false;
};

std::string environment(const char* name) {
  const char* value = std::getenv(name);
  return value ? value : "";
}

Result<Context> complete_from_dir(Context context) {
  std::filesystem::path file = context.dir;
  if (std::error_code ignored; !std::filesystem::is_regular_file(file, ignored)) file /= "pod.json";
  const Result<std::string> text = server::read_text(file);
  if (!text) return fail("{}; `tenure up --dir {}` makes a pod there", text.error(), context.dir);
  const std::filesystem::path admin = file.parent_path() / server::kAdminTokenFile;
  if (std::error_code ignored; context.token.empty() && std::filesystem::exists(admin, ignored)) {
    const Result<std::string> token = server::read_text(admin, server::Readers::kOwner);
    if (!token) return tl::unexpected(token.error());
    context.token = std::string(absl::StripAsciiWhitespace(*token));
    context.token_from = admin;
    if (context.token.empty())
      return fail("{} is empty; copy it again, or delete it", admin.string());
  }
  try {
    const auto pod = nlohmann::json::parse(*text);
    const auto fill = [&](std::string& value, const char* key) {
      if (value.empty() && pod.contains(key) && !pod[key].is_null()) value = pod[key];
    };
    if (context.token.empty()) context.token_from = file;
    fill(context.token, "token");
    fill(context.pod_id, "pod_id");
    if (context.ca_file.empty()) {
      fill(context.ca_file, "ca_file");
      if (!context.ca_file.empty()) context.ca_file = file.parent_path() / context.ca_file;
    }
    if (!context.servers.empty()) return context;
    context.servers_from = file;
    for (const auto& server : pod.at("servers")) context.servers.push_back(server.at("grpc"));
    return context;
  } catch (const nlohmann::json::exception& error) {
    return fail("{} is not a pod's file: {}", file.string(), error.what());
  }
}

// Flags come before the environment, and that before the current context. Fills in the name.
Result<Context> choose(Flags& flags) {
  Context& given = flags.given;
  if (given.dir.empty() && given.servers.empty() && flags.name.empty()) {
    given.dir = environment("TENURE_DIR");
    flags.name = environment("TENURE_CONTEXT");
  }
  if (flags.name.empty() && !(given.dir.empty() && given.servers.empty()))
    return with_environment(given);
  const Result<Contexts> contexts = Contexts::load();
  if (!contexts) return tl::unexpected(contexts.error());
  if (flags.name.empty() && contexts->current.empty()) {
    return fail("say which pod: --dir DIR, --server HOST:PORT, or `tenure context use NAME`");
  }
  if (flags.name.empty()) flags.name = contexts->current;
  return contexts->find(flags.name).map([&](auto context) {
    if (!given.servers.empty()) {
      context.servers = given.servers;
      context.servers_from.clear();
    }
    if (!given.token.empty()) {
      context.token = given.token;
      context.token_from = given.token_from;
    }
    if (!given.ca_file.empty()) context.ca_file = given.ca_file;
    if (!given.cert_file.empty()) context.cert_file = given.cert_file;
    if (!given.key_file.empty()) context.key_file = given.key_file;
    return context;
  });
}

// Given files that cannot work, gRPC would say only that no server answers.
Result<client::Tls> tls_for(const Context& context) {
  using server::Judge;
  const auto authorities = server::read_certificates(context.ca_file);
  if (!authorities) return tl::unexpected(authorities.error());
  const auto sound = server::check_authorities(*authorities, context.ca_file, Judge::Use::kClient);
  if (!sound) return tl::unexpected(sound.error());
  client::Tls tls{.authority_pem = server::to_pem(*authorities)};
  if (context.cert_file.empty()) return tls;

  const auto own = server::Credentials::read(context.cert_file, context.key_file);
  if (!own) return tl::unexpected(own.error());
  tls.certificate_pem = server::to_pem(own->chain);
  tls.key_pem = server::to_pem(own->key);
  return Judge{Judge::Use::kClient}.verify(own->chain, context.cert_file).map([&](const auto&) {
    return tls;
  });
}

}  // namespace

std::filesystem::path folder_of(const std::string& dir) {
  std::error_code ignored;
  if (!std::filesystem::is_regular_file(dir, ignored)) return dir;
  return std::filesystem::absolute(dir, ignored).parent_path();
}

CLI::Option* add_pod_folder(CLI::App& command, std::string& dir, const std::string& help) {
  const auto take = [&dir](const std::string& given) { dir = folder_of(given); };
  return command.add_option_function<std::string>("--dir", take, help)
      ->type_name("DIR")
      ->envname("TENURE_DIR");
}

void add_context_flags(CLI::App& command, Context& context) {
  command.add_option("--dir", context.dir, "A directory with the pod's pod.json")
      ->type_name("DIR")
      ->group(kGroup);
  command.add_option("--server", context.servers, "Servers of a pod, separated by commas")
      ->type_name("HOST:PORT")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->group(kGroup);
  command.add_option("--token", context.token, "Its read, write or admin token; or TENURE_TOKEN")
      ->group(kGroup);
  command.add_option("--ca-file", context.ca_file, "Use TLS, and trust this certificate")
      ->type_name("FILE")
      ->group(kGroup);
  CLI::Option* certificate = command
                                 .add_option("--cert-file", context.cert_file,
                                             "Show this certificate, in place of a token")
                                 ->type_name("FILE")
                                 ->group(kGroup);
  certificate->needs(command.add_option("--key-file", context.key_file, "Its key")
                         ->type_name("FILE")
                         ->group(kGroup)
                         ->needs(certificate));
}

Context with_environment(Context given) {
  if (given.dir.empty() && given.servers.empty()) given.dir = environment("TENURE_DIR");
  if (given.dir.empty() && given.token.empty()) {
    given.token = environment("TENURE_TOKEN");
    given.token_from = "TENURE_TOKEN";
  }
  return given;
}

Result<Context> completed(Context context) {
  if (context.dir.empty()) return context;
  return complete_from_dir(std::move(context));
}

Result<client::Options> options_for(const Context& given) {
  const Result<Context> context = completed(given);
  if (!context) return tl::unexpected(context.error());
  client::Options options{
      .servers = context->servers, .token = context->token, .pod_id = context->pod_id};
  // The library would refuse these too, but cannot say where they came from.
  if (!std::ranges::all_of(options.token, absl::ascii_isgraph)) {
    return fail(
        "the token in {} has a space, a second line or a character that is not ASCII: copy it "
        "again",
        context->token_from);
  }
  if (const auto sound = options.check_servers(); !sound && !context->servers_from.empty())
    return fail("{}: {}", context->servers_from, sound.error());
  if (context->ca_file.empty() && !context->cert_file.empty()) {
    return fail("--cert-file needs a pod with TLS, and its --ca-file");
  }
  if (context->ca_file.empty()) return options;
  return tls_for(*context).map([&](client::Tls tls) {
    options.tls = std::move(tls);
    return options;
  });
}

namespace {

Result<std::unique_ptr<client::Client>> open(const Context& context, const Flags& flags,
                                             const Manner& manner) {
  return options_for(context).and_then([&](client::Options options) {
    const std::chrono::duration<double> timeout(flags.timeout_s);
    options.call_timeout = std::chrono::duration_cast<Duration>(timeout);
    options.learn_servers = manner.learns_servers;
    return client::Client::open(std::move(options));
  });
}

void name_pod(client::Client& client, const Flags& flags, const Context& context) {
  const auto pod = client.ping(std::min(kPatienceForName, client.options().call_timeout));
  fmt::print(stderr, "Pod {}{}, {}\n", flags.name.empty() ? "" : flags.name + " ",
             pod ? fmt::format("({})", pod->pod_id()) : "(no answer yet)",
             flags.given.servers.empty() && !context.dir.empty() ? "in " + context.dir
                                                                 : "at " + context.servers.front());
}

// The step is the same as that of `tenure begin`, so a first start needs no command of its own. A
// failure is no reason to refuse the command, since the pod may be running.
void let_servers_begin(const std::filesystem::path& dir, Duration timeout) {
  const Result<server::Unbegun> unbegun = server::Unbegun::read(dir);
  if (!unbegun || unbegun->servers.empty() || unbegun->is_copy) return;
  const auto beginning = options_for({.dir = dir}).and_then([&](const client::Options& options) {
    const bool is_new = unbegun->servers.size() == options.servers.size();
    const Duration patience = is_new ? std::min(kPatienceForNewPod, timeout) : 0s;
    return begin_servers(dir, options, patience, /*asks_all=*/false);
  });
  if (!beginning) return fmt::print(stderr, "No server could begin: {}\n", beginning.error());
  if (beginning->begun_now.empty()) return;
  fmt::print(stderr, "Begun now: {}\n", name_all("server", beginning->begun_now));
}

// Each pod that answers puts `give_up` off, so a slow machine or network here costs no answer.
Result<> await_sign_of_life(client::Client& client, const Context& pod,
                            std::atomic<Instant>& give_up) {
  const Instant timeout = clock_now() + client.options().call_timeout;
  for (Duration patience = kPatienceForLastPod;;) {
    const auto reply = client.ping(patience);
    if (reply) break;
    patience = std::min(std::min(give_up.load(), timeout) - clock_now(), kPatienceForLastPod);
    const grpc::StatusCode code = reply.error().error_code();
    const bool is_silent = code == grpc::UNAVAILABLE || code == grpc::DEADLINE_EXCEEDED;
    const std::string why = explain(reply.error(), pod);
    if (!is_silent || clock_now() >= timeout) return tl::unexpected(why);
    if (patience <= 0s) return fail("{}; --timeout waits longer", why);
  }
  give_up = clock_now() + kPatienceForLastPod;
  return {};
}

Exit ask_all(const Flags& flags, const Manner& manner) {
  const Result<Contexts> contexts = Contexts::load();
  if (!contexts) return complain(Exit::kBadInput, contexts.error());
  if (contexts->named.empty()) {
    return complain(Exit::kBadInput, "there are no contexts: `tenure context set` adds one");
  }
  std::atomic<Instant> give_up = kNever;
  const auto ask = [&](const std::pair<const std::string, Context>& named) {
    const Result<Context> pod = completed(named.second);
    const auto client =
        pod.and_then([&](const Context& whole) { return open(whole, flags, manner); });
    if (!client) return NamedStatus{named.first, tl::unexpected(client.error())};
    const Result<> lives =
        flags.is_timeout_given ? Result<>() : await_sign_of_life(**client, *pod, give_up);
    if (!lives) return NamedStatus{named.first, tl::unexpected(lives.error())};
    const auto explained = [&](const grpc::Status& error) { return explain(error, *pod); };
    return NamedStatus{named.first, (*client)->status().map_error(explained), (*client)->options()};
  };
  std::vector<std::future<NamedStatus>> asked;
  for (const auto& named : contexts->named)
    asked.push_back(std::async(std::launch::async, ask, named));
  std::vector<NamedStatus> pods;
  for (auto& pod : asked) pods.push_back(pod.get());
  return manner.run_on_all(pods, flags.json);
}

Command::Run aim(CLI::App& command, std::function<Exit(Target)> run, const Manner& manner) {
  const auto flags = std::make_shared<Flags>();
  command.add_flag("--json", flags->json, "Print JSON");
  add_context_flags(command, flags->given);
  command.add_option("--context", flags->name, "A pod named with `tenure context set`")
      ->type_name("NAME")
      ->excludes("--dir")
      ->group(kGroup);
  command.add_option("--timeout", flags->timeout_s, "How long to wait for an answer")
      ->check(unlisted(CLI::Range(0.001, 86'400.0)))
      ->each([flags](const std::string&) { flags->is_timeout_given = true; })
      ->type_name("SECONDS")
      ->capture_default_str()
      ->group(kGroup);
  if (manner.run_on_all) {
    command.add_flag("--all", flags->all, "Every pod that has a context, with a line for each")
        ->excludes("--dir", "--server", "--token", "--ca-file", "--cert-file", "--context")
        ->group(kGroup);
  }

  return [flags, manner, run = std::move(run)] {
    if (flags->all) return ask_all(*flags, manner);
    const Result<Context> context = choose(*flags).and_then(completed);
    const auto client =
        context.and_then([&](const Context& chosen) { return open(chosen, *flags, manner); });
    if (!client) return complain(Exit::kBadInput, client.error());
    explain_calls_by(*context);
    if (manner.lets_servers_begin && !context->dir.empty()) {
      let_servers_begin(folder_of(context->dir), (*client)->options().call_timeout);
    }
    if (manner.names_pod) name_pod(**client, *flags, *context);
    return run({**client, flags->json, context->dir});
  };
}

}  // namespace

Command::Run on_pod(CLI::App& command, std::function<Exit(Target)> run) {
  return aim(command, std::move(run), {});
}

Command::Run on_pod_as_it_is(CLI::App& command, std::function<Exit(Target)> run) {
  return aim(command, std::move(run), {.lets_servers_begin = false});
}

Command::Run on_whole_pod(CLI::App& command, std::function<Exit(Target)> run) {
  return aim(command, std::move(run), {.learns_servers = true});
}

Command::Run on_named_pod(CLI::App& command, std::function<Exit(Target)> run) {
  return aim(command, std::move(run), {.names_pod = true});
}

Command::Run on_one_or_all(CLI::App& command, std::function<Exit(Target)> run,
                           RunOnAll run_on_all) {
  return aim(command, std::move(run), {.run_on_all = std::move(run_on_all)});
}

bool operator_types(std::string_view words) {
  if (!isatty(STDIN_FILENO)) return false;
  fmt::print("To go ahead, type '{}': ", words);
  std::fflush(stdout);
  std::string answer;
  return std::getline(std::cin, answer) && answer == words;
}

}  // namespace tenure::cli
