#include "cli/remote/installed_survey.h"

#include <fmt/format.h>

#include <future>
#include <map>

#include "base/clock.h"
#include "cli/remote/text.h"
#include "client/methods.h"
#include "server/config/release.h"

namespace tenure::cli {
namespace {

// Each starts a program twice, and a local pod has them all on one machine.
constexpr int kExaminedAtOnce = 8;

// Yields its pod.toml. An error completes "on server 3".
Result<std::string> examine_server(const std::string& address, const std::string& pod_id,
                                   const client::Options& options) {
  v1::DescribeRequest request;
  request.set_installed(true);
  const auto reply =
      client::call_once(options, address, client::method::kDescribe, request,
                        {.deadline = clock_now() + options.call_timeout, .pod_id = pod_id});
  if (!reply) return fail("the process is up, and does not answer this command");
  const v1::DescribeResponse::Installed& installed = reply->installed();
  if (!installed.trouble().empty()) return tl::unexpected(installed.trouble());
  const server::Release own = server::this_release();
  if (installed.protocol() == own.protocol && installed.format() == own.format)
    return installed.pod_toml();
  return fail("release {} is installed", installed.version());
}

}  // namespace

Result<InstalledSurvey> survey_installed(const v1::StatusResponse& status,
                                         const client::Options& options) {
  InstalledSurvey survey;
  std::map<std::string, std::vector<uint32_t>> troubled;
  for (int first = 0; first < status.servers_size(); first += kExaminedAtOnce) {
    std::map<uint32_t, std::future<Result<std::string>>> asked;
    for (int id = first; id < std::min(first + kExaminedAtOnce, status.servers_size()); ++id) {
      const v1::StatusResponse::Server& server = status.servers(id);
      if (server.process_up()) {
        asked[id] = std::async(std::launch::async, examine_server, server.grpc(), status.pod_id(),
                               std::cref(options));
      } else if (server.standing() != v1::STANDING_REMOVED) {
        survey.absent.push_back(id);
      }
    }
    for (auto& [id, answer] : asked) {
      const Result<std::string> pod_toml = answer.get();
      if (pod_toml) survey.pod_toml = *pod_toml;
      if (!pod_toml) troubled[pod_toml.error()].push_back(id);
    }
  }
  if (troubled.empty()) return survey;
  std::string text = "some servers are not ready for this release.";
  for (const auto& [trouble, servers] : troubled)
    text += fmt::format("\n  On {}, {}.", name_all("server", servers), trouble);
  return fail("{}\nInstall this release there, or mend what it refuses, and try again", text);
}

}  // namespace tenure::cli
