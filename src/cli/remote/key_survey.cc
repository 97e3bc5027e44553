#include "cli/remote/key_survey.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <map>

#include "base/clock.h"
#include "cli/remote/ping.h"
#include "cli/remote/text.h"
#include "cli/remote/unserved_survey.h"

namespace tenure::cli {
namespace {

constexpr Duration kPatienceForPing = 5s;
constexpr int kMostTries = 3;
constexpr std::chrono::days kNoticeOfExpiry{30};

// Now and then gRPC fails a connection that nothing is wrong with.
Pinged ping_for_keys(const std::string& address, const client::Options& options,
                     const std::string& pod_id) {
  Pinged reply = ping_server(address, options, pod_id, kPatienceForPing);
  for (int tries = 1;
       tries < kMostTries && !reply && reply.error().error_code() == grpc::UNAVAILABLE; ++tries) {
    reply = ping_server(address, options, pod_id, kPatienceForPing);
  }
  return reply;
}

Settings settings_in(const v1::PingResponse& reply) {
  return {reply.settings().begin(), reply.settings().end()};
}

// The kind that most servers are of.
auto most_usual(const auto& servers_by_kind) {
  return std::ranges::max_element(servers_by_kind, {},
                                  [](const auto& alike) { return alike.second.size(); });
}

struct KeySurvey {
  void add(uint32_t server, const Pinged& reply) {
    if (!reply && reply.error().error_code() == grpc::UNAUTHENTICATED) {
      return refusing.push_back(server);
    }
    if (!reply) {
      if (shut.empty()) why_shut = reply.error().error_message();
      return shut.push_back(server);
    }
    by_digest[reply->keys_digest()].push_back(server);
    if (!reply->settings().empty()) by_settings[settings_in(*reply)].push_back(server);
    if (!reply->dismissed().empty()) dismissed.insert(reply->dismissed());
    if (!reply->turned_away().empty()) turned_away[reply->turned_away()].push_back(server);
    if (reply->reload_failed()) stale.push_back(server);
    if (!reply->process_dir_trouble().empty()) {
      if (unwritable.empty()) why_unwritable = reply->process_dir_trouble();
      unwritable.push_back(server);
    }
    if (!reply->settings_not_in_force().empty())
      edited[fmt::format("{}", fmt::join(reply->settings_not_in_force(), ", "))].push_back(server);
    if (reply->pod_key_waits()) rekeyed.push_back(server);
    const std::chrono::sys_seconds end{std::chrono::seconds(reply->certificate_expiry_unix_s())};
    const auto now = std::chrono::floor<std::chrono::seconds>(wall_now());
    if (reply->certificate_expiry_unix_s() != 0 && end < now + kNoticeOfExpiry) {
      expiring.push_back(server);
    }
  }

  std::vector<Finding> findings() const {
    constexpr char kMakeAlike[] =
        "Give every server the same secrets.toml and ca.pem, and reload each: see docs/keys.md.";
    std::vector<Finding> found;
    const auto warn = [&](const std::vector<uint32_t>& servers, std::string_view what,
                          const char* remedy) {
      if (servers.empty()) return;
      found.push_back({Finding::Severity::kWarning,
                       fmt::format("{}: {}", name_all("server", servers), what), remedy});
    };
    warn(shut, fmt::format("the process is up, but takes no call from here ({})", why_shut),
         "Run `tenure-server --check` there, which judges its certificate. That must name its "
         "address, and its port must be open to clients.");
    for (const auto& [why, servers] : turned_away) {
      found.push_back({Finding::Severity::kWarning,
                       fmt::format("{}, as {} found", why, name_all("server", servers)),
                       "If that is a clone, stop all daemons of its machine. If the server has "
                       "moved there, restart the others with its new address in pod.toml, one at a "
                       "time. Otherwise let that port be reached."});
    }
    warn(refusing, "its keys differ: it refuses this token or certificate", kMakeAlike);
    const auto usual = most_usual(by_digest);
    for (const auto& [digest, servers] : by_digest) {
      if (digest == usual->first) continue;
      warn(servers,
           fmt::format("its keys differ from those of {}", name_all("server", usual->second)),
           kMakeAlike);
    }
    const auto usual_settings = most_usual(by_settings);
    for (const auto& [settings, servers] : by_settings) {
      const std::string instead = difference(usual_settings->first, settings);
      if (instead.empty()) continue;
      warn(servers,
           fmt::format("its settings differ from those of {}: it has {}",
                       name_all("server", usual_settings->second), instead),
           "Give every server the same pod.toml, and restart those that had another, one at a "
           "time: see docs/deploy.md.");
    }
    for (const auto& [names, servers] : edited) {
      warn(servers,
           fmt::format("edits of {} are not in force, since a reload takes only keys", names),
           "Restart both daemons, one server at a time. Or undo the edits, and reload.");
    }
    warn(stale, "its last reload failed, so it may have old keys, and may not start again",
         "`tenure-server --check` there names the file. Mend it, and reload.");
    warn(unwritable, fmt::format("it cannot write its process_dir ({})", why_unwritable),
         "Make room there, or let the user and the unit of tenure-server write there. Until then "
         "this server cannot help to expose an old disk after a power cut.");
    warn(rekeyed, "its secrets.toml has another pod_key than the one in use",
         "A daemon that restarts alone cannot join. Restart both daemons of all servers together, "
         "or put the old key back and reload.");
    warn(expiring, "its certificate, or its clients' authority, ends within 30 days",
         "Renew it, and reload: see docs/keys.md.");
    return found;
  }

  std::vector<uint32_t> shut, refusing, stale, unwritable, rekeyed, expiring;
  std::set<std::string> dismissed;
  std::string why_shut, why_unwritable;  // The first of each.
  std::map<std::string, std::vector<uint32_t>> by_digest, turned_away, edited;
  std::map<Settings, std::vector<uint32_t>> by_settings;
};

std::map<uint32_t, std::future<Pinged>> ping_all(const v1::StatusResponse& status,
                                                 const client::Options& options) {
  std::map<uint32_t, std::future<Pinged>> asked;
  for (const auto& server : status.servers()) {
    if (!server.process_up()) continue;
    asked[server.id()] =
        std::async(std::launch::async, ping_for_keys, server.grpc(), options, status.pod_id());
  }
  return asked;
}

}  // namespace

Survey survey_keys(const v1::StatusResponse& status, const client::Options& options) {
  KeySurvey survey;
  UnservedSurvey unserved;
  Survey all;
  for (auto& [server, asked] : ping_all(status, options)) {
    const Pinged reply = asked.get();
    survey.add(server, reply);
    if (!reply) continue;
    unserved.add(server, *reply);
    all.tokens.add(server, *reply);
    all.protocol = reply->protocol();
  }
  all.findings = unserved.findings();
  std::ranges::move(survey.findings(), std::back_inserter(all.findings));
  all.dismissed = survey.dismissed;
  return all;
}

std::map<uint32_t, Settings> survey_settings(const v1::StatusResponse& status,
                                             const client::Options& options) {
  std::map<uint32_t, Settings> told;
  for (auto& [server, asked] : ping_all(status, options)) {
    if (const Pinged reply = asked.get()) told[server] = settings_in(*reply);
  }
  return told;
}

std::string difference(const Settings& wanted, const Settings& actual) {
  std::vector<std::string> differences;
  for (const auto& [name, value] : actual) {
    const auto other = wanted.find(name);
    if (other == wanted.end() || other->second == value) continue;
    differences.push_back(name == "addresses"
                              ? "other addresses"
                              : fmt::format("{} = {}, not {}", name, value, other->second));
  }
  return fmt::format("{}", fmt::join(differences, "; "));
}

}  // namespace tenure::cli
