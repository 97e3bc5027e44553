tenure_library(daemon tenure_config tenure_fabric spdlog::spdlog)
