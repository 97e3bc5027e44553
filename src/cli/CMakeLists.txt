add_subdirectory(local)
add_subdirectory(remote)

# Commands register themselves, so their files are linked directly and not through a library.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
tenure_program(tenure "${sources}"
  absl::time
  tenure_backup
  tenure_allocator
  tenure_base
  tenure_bench_pod
  tenure_cli_local
  tenure_etcd
  tenure_scenario
  tenure_proto
  tenure_sim
  tenure_remote
)
# As one unit, these would keep every other core waiting.
set_target_properties(tenure PROPERTIES UNITY_BUILD_BATCH_SIZE 16)
