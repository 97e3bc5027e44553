# What the commands that talk to a running pod have in common, apart from their flags.
find_package(nlohmann_json REQUIRED)
tenure_library(remote tenure_client tenure_config tenure_diagnosis nlohmann_json::nlohmann_json)
