#include "cli/remote/token_survey.h"

#include <fmt/format.h>

#include <set>

#include "cli/remote/text.h"

namespace tenure::cli {

void TokenSurvey::add(uint32_t server, const v1::PingResponse& reply) {
  for (const v1::PingResponse::Token& token : reply.tokens()) {
    std::vector<uint32_t>& servers = in_use[{token.role(), token.fingerprint()}];
    if (token.in_use()) servers.push_back(server);
  }
  if (!reply.refused_token().empty()) refused[reply.refused_token()].push_back(server);
}

std::vector<Finding> TokenSurvey::findings() const {
  std::vector<Finding> found;
  found.reserve(refused.size());
  for (const auto& [fingerprint, servers] : refused) {
    found.push_back(
        {Finding::Severity::kWarning,
         fmt::format("{}: a storage daemon or a client is shut out, since its token, {}, is not in "
                     "secrets.toml",
                     name_all("server", servers), fingerprint),
         "If that token was retired too early, put it back and reload. Otherwise give its holder "
         "a current one, or stop it: see docs/keys.md."});
  }
  return found;
}

std::string TokenSurvey::text() const {
  std::set<std::string> roles;
  std::vector<Row> rows = {{"TOKEN", "ROLE", "IN USE AT"}};
  for (const auto& [token, servers] : in_use) {
    const auto& [role, fingerprint] = token;
    roles.insert(role);
    rows.push_back({fingerprint, role, servers.empty() ? "none" : name_all("server", servers)});
  }
  if (roles.size() == in_use.size()) return {};
  return "\nThe tokens that callers have shown lately, this command's among them:\n" + table(rows);
}

}  // namespace tenure::cli
