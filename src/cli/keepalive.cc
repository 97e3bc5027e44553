#include "base/clock.h"
#include "cli/local/interrupt.h"
#include "cli/target.h"
#include "client/keep_alive.h"

namespace tenure::cli::keepalive_command {
namespace {

constexpr Duration kPollPause = 100ms;

struct Flags {
  Context context;
  uint32_t server = 0;
  uint32_t ttl_ms = 100;
};

Exit stand_in(const Flags& flags) {
  const Interrupt interrupt;
  const Result<Context> context = completed(with_environment(flags.context));
  if (context) explain_calls_by(*context);
  const auto daemon = context.and_then(options_for).and_then([&](const client::Options& pod) {
    client::KeepAliveOptions options{.server = flags.server, .ttl = flags.ttl_ms * 1ms};
    if (pod.servers.size() == 1) options.address = pod.servers.front();
    return client::KeepAlive::start(pod, options);
  });
  if (!daemon) return complain(Exit::kBadInput, daemon.error());

  std::optional<grpc::StatusCode> told;
  while (interrupt.sleep_until(wall_now() + kPollPause)) {
    const grpc::Status status = (*daemon)->status();
    const grpc::StatusCode code = status.error_code();
    if (code != grpc::OK && code != grpc::UNAVAILABLE) return complain(status);
    if (std::exchange(told, code) == code) continue;
    fmt::print("Server {}: {}\n", flags.server,
               status.ok() ? "its process answers." : status.error_message());
    std::fflush(stdout);
  }
  return Exit::kOk;
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("id", flags->server, "The server whose daemon it is")->required();
  command.add_option("--ttl-ms", flags->ttl_ms, "The silence after which it loses its shards")
      ->type_name("N")
      ->capture_default_str();
  add_context_flags(command, flags->context);
  command.footer(
      "It takes the place of any daemon that calls for that server. Ctrl-C leaves, which fails "
      "the\n"
      "server's shards over at once.");
  return [flags] { return stand_in(*flags); };
}

const Command kKeepAlive("keepalive", Section::kLab, "Stand in for a server's storage daemon",
                         define);

}  // namespace
}  // namespace tenure::cli::keepalive_command
