find_package(nlohmann_json REQUIRED)
tenure_library(diagnosis tenure_base tenure_messages absl::strings nlohmann_json::nlohmann_json)
