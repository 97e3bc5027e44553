find_package(Threads REQUIRED)
tenure_library(disk tenure_memory Threads::Threads zstd)
