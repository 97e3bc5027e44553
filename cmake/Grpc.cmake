# Gives the target PkgConfig::GRPC. pkg_check_modules would ask pkg-config some twenty questions, and
# each about grpc++ takes over a second, since it walks every path among Abseil's libraries.
function(tenure_ask_about_grpc question variable)
  if(DEFINED CACHE{${variable}})
    return()
  endif()
  execute_process(COMMAND ${PKG_CONFIG_EXECUTABLE} ${question} grpc++ protobuf
    OUTPUT_VARIABLE answer OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
  separate_arguments(answer UNIX_COMMAND "${answer}")
  set(${variable} "${answer}" CACHE INTERNAL "")
endfunction()

if(NOT TARGET PkgConfig::GRPC)
  tenure_ask_about_grpc(--cflags TENURE_GRPC_FLAGS)
  tenure_ask_about_grpc(--libs TENURE_GRPC_LIBRARIES)
  add_library(PkgConfig::GRPC INTERFACE IMPORTED GLOBAL)
  target_compile_options(PkgConfig::GRPC INTERFACE ${TENURE_GRPC_FLAGS})
  target_link_libraries(PkgConfig::GRPC INTERFACE ${TENURE_GRPC_LIBRARIES})
endif()
