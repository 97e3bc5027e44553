#include "server/api/token_use.h"

namespace tenure::server {
namespace {

// The libraries ping their server several times a second, even when they are idle.
constexpr Duration kTokenCountsFor = 10s;

}  // namespace

void TokenUse::note_taken(std::string_view token, std::weak_ptr<void> daemons_call, Instant now) {
  auto use = uses_.find(token);
  if (use == uses_.end()) use = uses_.emplace(token, Use()).first;
  use->second.at = now;
  if (!daemons_call.expired()) use->second.daemons_call = std::move(daemons_call);
}

void TokenUse::note_refused(std::string_view token, bool is_daemons_call, Instant now) {
  if (token.empty() || !(is_daemons_call || uses_.contains(token))) return;
  refused_ = token;
  refused_at_ = now;
}

void TokenUse::report(const Secrets& secrets, Instant now, v1::PingResponse& out) const {
  for (size_t role = 0; role < secrets.tokens.size(); ++role) {
    for (const std::string& token : secrets.tokens[role]) {
      const auto use = uses_.find(token);
      v1::PingResponse::Token& told = *out.add_tokens();
      told.set_fingerprint(fingerprint_of(token));
      told.set_role(std::string(kRoleNames[role]));
      told.set_in_use(use != uses_.end() && (now < use->second.at + kTokenCountsFor ||
                                             !use->second.daemons_call.expired()));
    }
  }
  if (now < refused_at_ + kTokenCountsFor && !secrets.role_of_token(refused_))
    out.set_refused_token(fingerprint_of(refused_));
}

}  // namespace tenure::server
