find_package(Threads REQUIRED)
tenure_library(sim tenure_colocation tenure_consensus tenure_ownership tenure_memory Threads::Threads)
