find_package(fmt REQUIRED GLOBAL)
find_package(absl REQUIRED GLOBAL)
tenure_library(base fmt::fmt absl::flat_hash_map absl::flat_hash_set absl::inlined_vector)
