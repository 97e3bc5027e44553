#include "config.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <optional>
#include <stdexcept>

namespace block {
namespace {

using nlohmann::json;
using std::filesystem::path;

constexpr int kDefaultTimeoutMs = 50;
constexpr uint32_t kDefaultLeastCopies = 2;
constexpr uint64_t kMostCopies = 16;
constexpr uint64_t kMostVolumeBytes = uint64_t{1} << 62;  // So every offset fits an off_t.

void refuse_other_keys(const json& object, const std::string& what,
                       std::initializer_list<std::string_view> known) {
  if (!object.is_object()) throw std::runtime_error(what + " must be an object in { }");
  for (const auto& [key, value] : object.items()) {
    if (std::ranges::count(known, key) > 0) continue;
    throw std::runtime_error(what + " has the unknown key `" + key + "`. README.md lists the keys");
  }
}

const json& value_of(const json& object, const std::string& key, json::value_t type) {
  if (object.contains(key) && object[key].type() == type) return object[key];
  throw std::runtime_error("give `" + key + "` as a JSON " + json(type).type_name());
}

std::string text_at(const json& object, const std::string& key) {
  return value_of(object, key, json::value_t::string);
}

uint64_t number_at(const json& object, const std::string& key, uint64_t least, uint64_t most,
                   std::optional<uint64_t> usual = std::nullopt) {
  const json given = object.value(key, usual ? json(*usual) : json());
  if (given.is_number_unsigned() && given.get<uint64_t>() >= least && given.get<uint64_t>() <= most)
    return given;
  throw std::runtime_error("`" + key + "` must be a whole number from " + std::to_string(least) +
                           " to " + std::to_string(most) + ", not " + given.dump());
}

std::chrono::milliseconds time_at(const json& object, const std::string& key) {
  return std::chrono::milliseconds(number_at(object, key, 1, UINT32_MAX, kDefaultTimeoutMs));
}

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
  if (all.contains("secret_file")) return text_of(folder / text_at(all, "secret_file"));
  const json pod = json::parse(text_of(folder / text_at(all, "pod")));
  const json token = pod.value("write_token", pod.at("token"));
  if (!token.is_string() || token.get<std::string>().empty()) {
    throw std::runtime_error("the pod has no token to serve as a secret: give `secret_file`");
  }
  return token;
}

sockaddr_in parse_address(const json& given) {
  const std::string text = given.is_string() ? given.get<std::string>() : given.dump();
  const size_t colon = text.find(':');
  const std::string digits = colon == std::string::npos ? "" : text.substr(colon + 1);
  uint16_t port = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), port);
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  if (port == 0 || digits != std::to_string(port) ||
      inet_pton(AF_INET, text.substr(0, colon).c_str(), &address.sin_addr) != 1) {
    throw std::runtime_error(
        text + " in `daemons` is not an address such as 10.0.0.1:10900, with a port up to 65535");
  }
  return address;
}

}  // namespace

Config Config::read(const std::string& file) {
  const json all = json::parse(text_of(file));
  refuse_other_keys(all, file,
                    {"pod", "daemons", "volumes", "secret_file", "keepalive_ttl_ms",
                     "copy_timeout_ms", "least_copies"});
  Config config{.secret = read_secret(path(file).parent_path(), all),
                .keepalive_ttl = time_at(all, "keepalive_ttl_ms"),
                .copy_timeout = time_at(all, "copy_timeout_ms"),
                .least_copies = static_cast<uint32_t>(
                    number_at(all, "least_copies", 1, kMostCopies, kDefaultLeastCopies))};
  read_pod(path(file).parent_path() / text_at(all, "pod"), config);
  for (const json& address : value_of(all, "daemons", json::value_t::array))
    config.daemons.push_back(parse_address(address));
  if (config.daemons.empty()) throw std::runtime_error("`daemons` must list their addresses");
  for (const json& volume : value_of(all, "volumes", json::value_t::array)) {
    const uint32_t id = config.volumes.size();
    // Files from 0.5.0 name the homes, which the pod now keeps.
    refuse_other_keys(volume, "volume " + std::to_string(id), {"bytes", "born", "homes"});
    config.volumes.push_back({id, number_at(volume, "bytes", 0, kMostVolumeBytes),
                              number_at(volume, "born", 0, UINT64_MAX, 0)});
  }
  return config;
}

}  // namespace block
