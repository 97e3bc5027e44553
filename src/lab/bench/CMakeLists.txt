find_package(nlohmann_json REQUIRED GLOBAL)
file(GLOB parts CONFIGURE_DEPENDS check/*.cc faults/*.cc load/*.cc measure/*.cc report/*.cc)
tenure_library(bench tenure_scenario tenure_fabric nlohmann_json::nlohmann_json)
target_sources(tenure_bench PRIVATE ${parts})
