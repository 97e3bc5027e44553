# It finds memory errors, undefined behaviour and races. Off, since the programs are then too slow
# to keep time. Turn it on by the `asan`, `tsan` or `fuzz` preset after a change to lifetimes or
# threads. journal/bugs.md lists what each found; the gain has no other figure.
set(TENURE_SANITIZE "" CACHE STRING "The value of -fsanitize=, or nothing")
if(NOT TENURE_SANITIZE)
  return()
endif()

# NDEBUG stays: Debian builds gRPC and Abseil with it, and their headers must agree with them.
set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1 -DNDEBUG")
set(TENURE_TEST_FLAGS "")
add_compile_options(-fsanitize=${TENURE_SANITIZE} -fno-sanitize-recover=all)
add_link_options(-fsanitize=${TENURE_SANITIZE})
# An index that is beyond a vector's size but within its capacity is invisible to ASan.
add_compile_definitions(_GLIBCXX_ASSERTIONS)
if(TENURE_SANITIZE STREQUAL "thread")
  # Compiled from its headers, spdlog is instrumented too.
  add_compile_options(-USPDLOG_COMPILED_LIB -USPDLOG_SHARED_LIB)
endif()

# Folders of tests that replace the allocator, repeat the simulator, or run no C++ of their own.
set(TENURE_NOT_SANITIZED "aged|floods|kv|planted|spec|lint|web|etcd|rdma")
