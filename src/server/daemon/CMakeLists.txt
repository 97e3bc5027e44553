tenure_library(daemon tenure_allocator tenure_config tenure_disk tenure_fabric spdlog::spdlog)
# Apart from the rest, so that the memory host links nothing of the pod.
set_source_files_properties(making_way.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
