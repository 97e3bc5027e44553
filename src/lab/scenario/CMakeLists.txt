find_package(PkgConfig REQUIRED)
pkg_check_modules(scenario_toml REQUIRED IMPORTED_TARGET GLOBAL tomlplusplus)
tenure_library(scenario tenure_pod PkgConfig::scenario_toml absl::strings)
