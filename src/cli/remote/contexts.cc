#include "cli/remote/contexts.h"

#include <nlohmann/json.hpp>

#include "server/config/files.h"

namespace tenure::cli {

constexpr int kContextsVersion = 1;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Context, dir, servers, token, ca_file, cert_file,
                                                key_file)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Contexts, named, current)

namespace {

std::filesystem::path user_folder(const char* variable, const char* under_home) {
  const char* named = std::getenv(variable);
  const char* home = std::getenv("HOME");
  const auto folder = named && *named ? std::filesystem::path(named)
                                      : std::filesystem::path(home ? home : ".") / under_home;
  return folder / "tenure";
}

}  // namespace

std::filesystem::path notes_folder() { return user_folder("XDG_STATE_HOME", ".local/state"); }

std::filesystem::path Contexts::file() {
  return user_folder("XDG_CONFIG_HOME", ".config") / "contexts.json";
}

Result<Contexts> Contexts::load() {
  std::error_code ignored;
  if (!std::filesystem::exists(file(), ignored)) return Contexts();
  const Result<std::string> text = server::read_text(file(), server::Readers::kOwner);
  if (!text) return tl::unexpected(text.error());
  try {
    const auto json = nlohmann::json::parse(*text);
    if (const int version = json.value("version", kContextsVersion); version != kContextsVersion) {
      return fail(
          "{} is of version {}, and this tenure reads version {}: use the tenure that wrote it",
          file().string(), version, kContextsVersion);
    }
    auto contexts = json.get<Contexts>();
    for (auto& [name, context] : contexts.named) {
      context.token_from = fmt::format("the context '{}' in {}", name, file().string());
      if (!context.servers.empty()) context.servers_from = context.token_from;
    }
    return contexts;
  } catch (const nlohmann::json::exception& error) {
    return fail("{} is damaged ({}): mend or remove it", file().string(), error.what());
  }
}

Result<> Contexts::save() const {
  nlohmann::json json(*this);
  json["version"] = kContextsVersion;
  const std::string text = json.dump(2, ' ', false, nlohmann::json::error_handler_t::replace);
  return server::write_file(file(), text + "\n", server::Readers::kOwner);
}

Result<Context> Contexts::find(const std::string& name) const {
  const auto found = named.find(name);
  if (found != named.end()) return found->second;
  return fail("there is no context '{}': `tenure context list` shows those that there are", name);
}

}  // namespace tenure::cli
