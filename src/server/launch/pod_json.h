// pod.json: how clients and outside tools find a pod. It holds tokens, so only its owner reads it.
#pragma once

#include <nlohmann/json.hpp>

#include "server/config/server_file.h"

namespace tenure::server {

// All but the programs, which only a local pod has.
nlohmann::ordered_json pod_json(const Path& dir, const PodFile& pod, const Secrets& secrets);

Result<> write_pod_json(const Path& dir, const nlohmann::ordered_json& json);

}  // namespace tenure::server
