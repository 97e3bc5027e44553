set_property(DIRECTORY PROPERTY LABELS computes)

# Under the `fuzz` preset libFuzzer drives each target. In any other build it runs on its seeds and
# on blind changes to them.
if(TENURE_SANITIZE MATCHES "fuzzer")
  add_library(fuzz_driver OBJECT libfuzzer_driver.cc)
  target_link_options(fuzz_driver PUBLIC -fsanitize=fuzzer)
else()
  add_library(fuzz_driver OBJECT blind_driver.cc)
endif()
target_include_directories(fuzz_driver PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fuzz_driver PUBLIC tenure_base)
add_custom_target(fuzzers)

# fuzz_target(NAME RUNS DEPENDENCY...): NAME_fuzz.cc. As a test it gets so many inputs, from a fixed
# seed: a few seconds' worth under libFuzzer.
function(fuzz_target name runs)
  add_executable(${name}_fuzz ${name}_fuzz.cc)
  tenure_test_code(${name}_fuzz)
  target_link_libraries(${name}_fuzz PRIVATE fuzz_driver ${ARGN})
  add_dependencies(fuzzers ${name}_fuzz)
  if(TENURE_SANITIZE MATCHES "fuzzer")
    add_test(NAME fuzz-${name}
      COMMAND sh -c [[rm -rf "$1" && mkdir "$1" && exec "$0" "$1" -seed=1 -runs=$2 -verbosity=0]]
              $<TARGET_FILE:${name}_fuzz> ${name}-corpus ${runs})
  else()
    add_test(NAME fuzz-${name} COMMAND ${name}_fuzz -runs=${runs})
  endif()
endfunction()

fuzz_target(backup 3000 tenure_backup)
fuzz_target(beat 100000 tenure_pod)
fuzz_target(config 5000 tenure_config tenure_pod)
fuzz_target(files 1000 tenure_disk)
fuzz_target(frames 20000 tenure_fabric)
fuzz_target(handshake 20000 tenure_fabric)
fuzz_target(host 5000 tenure_memory)
fuzz_target(node 500 tenure_pod tenure_memory)
fuzz_target(records 50000 tenure_consensus)
fuzz_target(replica 5000 tenure_replica)
fuzz_target(rings 5000 tenure_fabric)
fuzz_target(scenario 5000 tenure_scenario)
fuzz_target(signals 20000 tenure_fabric)
fuzz_target(table 50000 tenure_ownership)

target_sources(node_fuzz PRIVATE small_pod.cc)
target_compile_definitions(scenario_fuzz PRIVATE SCENARIOS_DIR="${PROJECT_SOURCE_DIR}/scenarios")
