#include "config.h"

#include <arpa/inet.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <stdexcept>

namespace block {
namespace {

using nlohmann::json;
using std::filesystem::path;

constexpr int kDefaultTimeoutMs = 50;
constexpr uint32_t kDefaultLeastCopies = 2;

std::string text_of(const path& file) {
  std::ifstream in(file);
  std::string text(std::istreambuf_iterator<char>(in), {});
  if (text.empty()) throw std::runtime_error(file.string() + " is empty, or cannot be read");
  return text;
}

void read_pod(const path& file, Config& config) {
  const json pod = json::parse(text_of(file));
  tenure::client::Options& options = config.pod;
  for (const json& server : pod.at("servers")) options.servers.push_back(server.at("grpc"));
  if (pod.at("token").is_string()) options.token = pod["token"];
  options.pod_id = pod.value("pod_id", "");
  if (const json authority = pod.value("ca_file", json()); authority.is_string()) {
    config.ca_file = file.parent_path() / authority;
    options.tls = {.authority_pem = text_of(config.ca_file)};
  }
}

std::string read_secret(const path& folder, const json& all) {
  if (all.contains("secret_file")) return text_of(folder / all["secret_file"]);
  const json pod = json::parse(text_of(folder / all.at("pod")));
  const json token = pod.value("write_token", pod.at("token"));
  if (!token.is_string() || token.get<std::string>().empty()) {
    throw std::runtime_error("the pod has no token to serve as a secret: give `secret_file`");
  }
  return token;
}

sockaddr_in parse_address(const std::string& text) {
  const size_t colon = text.find(':');
  sockaddr_in address{.sin_family = AF_INET};
  if (colon == std::string::npos ||
      inet_pton(AF_INET, text.substr(0, colon).c_str(), &address.sin_addr) != 1) {
    throw std::runtime_error(text + " is not an address such as 10.0.0.1:10900");
  }
  address.sin_port = htons(std::stoi(text.substr(colon + 1)));
  return address;
}

}  // namespace

Config Config::read(const std::string& file) {
  const json all = json::parse(text_of(file));
  Config config{
      .secret = read_secret(path(file).parent_path(), all),
      .keepalive_ttl = std::chrono::milliseconds(all.value("keepalive_ttl_ms", kDefaultTimeoutMs)),
      .copy_timeout = std::chrono::milliseconds(all.value("copy_timeout_ms", kDefaultTimeoutMs)),
      .least_copies = all.value("least_copies", kDefaultLeastCopies)};
  if (config.least_copies == 0) throw std::runtime_error("`least_copies` must be at least 1");
  read_pod(path(file).parent_path() / all.at("pod"), config);
  for (const json& address : all.at("daemons")) config.daemons.push_back(parse_address(address));
  if (config.daemons.empty()) throw std::runtime_error("`daemons` must list their addresses");
  for (const json& volume : all.at("volumes")) {
    config.volumes.push_back(
        {uint32_t(config.volumes.size()), volume.at("bytes"), volume.value("born", uint64_t{0})});
  }
  return config;
}

}  // namespace block
