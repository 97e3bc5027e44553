#include "cli/target.h"
#include "server/config/address.h"
#include "server/launch/certificates.h"

namespace tenure::cli::certificate_command {
namespace {

using server::Authority;
using server::Path;

constexpr int kClientDays = 365;

struct Flags {
  std::string dir;
  std::string out;
  std::vector<std::string> hosts;
  std::string name;
  int server_days = Authority::kLongestDays;
  int client_days = kClientDays;
};

Result<Authority> authority_of(const Flags& flags) {
  if (Authority::is_in(flags.dir)) return Authority::read(flags.dir);
  return fail("{} has no ca.key. If it is lost, see `tenure certificate authority --help`",
              flags.dir);
}

Result<std::string> for_server(const Flags& flags) {
  std::vector<std::string> hosts;
  for (const std::string& text : flags.hosts) {
    const bool is_bare_v6 = server::Address{text}.is_numeric() && text.find(':') != text.npos;
    const auto address = server::Address::parse_new(is_bare_v6 ? "[" + text + "]" : text);
    if (!address) return fail("the address {}", address.error());
    hosts.push_back(address->host);
  }
  const Path out = flags.out;
  return authority_of(flags)
      .and_then([&](const Authority& authority) {
        return authority.issue_to_server(hosts, out / "tls.pem", out / "tls.key",
                                         flags.server_days);
      })
      .map([&] {
        return fmt::format(
            "Wrote tls.pem and tls.key in {}. Put both in the server's folder, and reload its "
            "process.",
            flags.out);
      });
}

Result<std::string> for_client(const Flags& flags) {
  const std::string stem = Path(flags.out) / flags.name;
  return authority_of(flags)
      .and_then([&](const Authority& authority) {
        return authority.issue_to_client(flags.name, stem + ".pem", stem + ".key",
                                         flags.client_days);
      })
      .map([&] {
        return fmt::format(
            "Wrote {0}.pem and {0}.key. They get in once \"{1}\" has a role under [certificates]\n"
            "in the servers' secrets.toml.",
            stem, flags.name);
      });
}

Result<std::string> new_authority(const Flags& flags) {
  if (const auto found = server::read_file(Path(flags.dir) / "ca.pem"); !found) {
    return tl::unexpected(found.error());
  }
  return Authority::make().write(flags.dir).map([&] {
    return fmt::format(
        "Wrote {0}/ca.key, and put its certificate first in {0}/ca.pem. Give that file to every\n"
        "client and server before any of them gets a new certificate.",
        flags.dir);
  });
}

Command::Run define(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  const auto verb = [&](const char* name, const char* summary) {
    CLI::App* subcommand = command.add_subcommand(name, summary);
    add_pod_folder(*subcommand, flags->dir, "The pod's directory, which has its ca.pem")
        ->required();
    return subcommand;
  };
  const auto issuing = [&](const char* name, const char* summary, int& days) {
    CLI::App* subcommand = verb(name, summary);
    subcommand->add_option("--out", flags->out, "Where to write it and its key")
        ->type_name("DIR")
        ->required();
    subcommand->add_option("--days", days, "How long it lasts, if the authority does")
        ->check(unlisted(CLI::Range(1, Authority::kLongestDays)))
        ->capture_default_str();
    return subcommand;
  };
  issuing("server", "Issue a server's certificate", flags->server_days)
      ->add_option("HOSTS", flags->hosts, "The names and addresses by which clients reach it")
      ->required();
  issuing("client", "Issue a client's certificate", flags->client_days)
      ->add_option("NAME", flags->name, "What secrets.toml and the log call it")
      ->required();
  verb("authority", "Add a new authority, when the old one's key is lost or it is near its end");
  command.require_subcommand(1);
  return [&command, flags] {
    const Result<std::string> done = command.got_subcommand("server")   ? for_server(*flags)
                                     : command.got_subcommand("client") ? for_client(*flags)
                                                                        : new_authority(*flags);
    if (!done) return complain(Exit::kBadInput, done.error());
    fmt::print("{}\n", *done);
    return Exit::kOk;
  };
}

const Command kCertificate("certificate", Section::kOperator,
                           "Issue certificates from the pod's authority", define);

}  // namespace
}  // namespace tenure::cli::certificate_command
