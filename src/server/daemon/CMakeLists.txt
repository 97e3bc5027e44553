tenure_library(daemon tenure_allocator tenure_config tenure_disk tenure_fabric spdlog::spdlog)
