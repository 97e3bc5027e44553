# The sanitizers bring allocators of their own.
if(NOT TENURE_SANITIZE)
  tenure_tests(heap tenure_daemon tenure_allocator)
endif()
