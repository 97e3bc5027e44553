# The soak is run by hand. This is the only program that it needs beyond those that ship.
add_executable(print-tables soak/print_tables.cc)
target_link_libraries(print-tables PRIVATE tenure_client)
add_test(NAME promise-check-rules
  COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})

# The audit gets the programs and the .proto, and no more.
set(audit ${TENURE_ISOLATED} /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/audit/run
  --bin ${PROJECT_BINARY_DIR}/bin)
add_test(NAME outside-audit COMMAND ${audit})
add_test(NAME outside-audit-disk
  COMMAND ${audit} --durability disk --servers 7 --acts blackout witnesses_lost storm)
add_test(NAME outside-audit-failback COMMAND ${audit} --servers 7
  --acts shards_go_home -- --candidates=4 --epoch-ms=100 --failback-after-ms=1500)
add_test(NAME outside-audit-hops COMMAND ${audit} --hops --servers 6)
add_test(NAME outside-audit-lasting COMMAND ${audit} --lasting --servers 7)
add_test(NAME outside-audit-daemons COMMAND ${audit} --daemons)
# They begin first, since two places are not free together again until all other tests have begun.
set_tests_properties(outside-audit outside-audit-disk outside-audit-hops outside-audit-lasting
  outside-audit-failback outside-audit-daemons
  PROPERTIES PROCESSORS 2 LABELS pods COST 1000)

if(TARGET block-daemon)
  add_test(NAME outside-volumes
    COMMAND ${TENURE_ISOLATED} /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/volumes/run
    --build ${PROJECT_BINARY_DIR} --seconds 15)
  set_tests_properties(outside-volumes PROPERTIES PROCESSORS 2 COST 1000)
endif()

if(CMAKE_CXX_FLAGS MATCHES TENURE_PLANTED_BUGS)
  target_sources(tenure-server PRIVATE audit/plant.cc)
  target_sources(tenure-memory PRIVATE audit/plant.cc)
endif()
