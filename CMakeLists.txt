cmake_minimum_required(VERSION 3.25)
project(Tenure VERSION 0.7.0 LANGUAGES C CXX)

include(cmake/Toolchain.cmake)
include(cmake/Sanitizers.cmake)
include(cmake/Targets.cmake)
enable_testing()

add_subdirectory(proto)

# Each folder depends only on those before it.
foreach(folder base memory consensus ownership pod replica fabric server client lab cli)
  add_subdirectory(src/${folder})
endforeach()

add_subdirectory(clients/c)
add_subdirectory(clients/replica)
add_subdirectory(benchmarks)
add_subdirectory(examples)

include(cmake/Tests.cmake)
file(GLOB test_lists CONFIGURE_DEPENDS tests/*/CMakeLists.txt)
if(TENURE_SANITIZE)
  list(FILTER test_lists EXCLUDE REGEX "/tests/(${TENURE_NOT_SANITIZED})/CMakeLists.txt$")
endif()
foreach(list ${test_lists})
  cmake_path(GET list PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
