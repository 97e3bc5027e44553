// pod.json: how clients and outside tools find a pod. It holds tokens, so only its owner reads it.
#pragma once

#include <nlohmann/json.hpp>

#include "server/config/server_file.h"

namespace tenure::server {

// Beside pod.json, for operators alone.
inline constexpr char kAdminTokenFile[] = "admin.token";

// What clients need, and no admin token. Its `ca_file` counts from its own folder.
nlohmann::ordered_json pod_json(const PodFile& pod, const Secrets& secrets);

// For a folder that nobody else uses yet.
Result<> write_pod_json(const Path& dir, const nlohmann::ordered_json& json);
// Writes what `make` yields. Commands take turns at this, so if `make` reads all that it needs from
// the disk, no command undoes what another has written.
Result<> update_pod_json(const Path& dir,
                         const std::function<Result<nlohmann::ordered_json>()>& make);

// Gives these servers, and any that the file lacks, the map's addresses. The others keep theirs,
// which an operator may have chosen.
Result<> list_in_pod_json(const Path& dir, const PodFile& pod, const pod::PodMap& map,
                          std::span<const uint32_t> ids);

}  // namespace tenure::server
