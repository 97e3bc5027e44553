# It asks only that the pod starts and recovers at all, since a busy machine may hold it up. It is
# skipped where it cannot tell, as without root.
if(NOT TENURE_SANITIZE)
  set(name narrow-network-given-root)
  add_test(NAME ${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/narrow-network ${PROJECT_BINARY_DIR}/bin
                                --servers 48 --slow 3 --cap 700 --wait 30 --untimed)
  set_tests_properties(${name} PROPERTIES LABELS pods PROCESSORS 4 SKIP_RETURN_CODE 2)
endif()
