find_package(fmt REQUIRED GLOBAL)
find_package(absl REQUIRED GLOBAL)
tenure_library(base fmt::fmt absl::btree absl::flat_hash_map absl::flat_hash_set absl::inlined_vector)

# For programs, and not for the client library. The sanitizers bring allocators of their own.
add_library(tenure_allocator INTERFACE)
if(NOT TENURE_SANITIZE)
  target_link_libraries(tenure_allocator INTERFACE jemalloc)
endif()
