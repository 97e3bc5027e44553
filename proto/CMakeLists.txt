find_package(PkgConfig REQUIRED)
include(${PROJECT_SOURCE_DIR}/cmake/Grpc.cmake)
find_program(PROTOC protoc REQUIRED)
find_program(PROTOC_GRPC grpc_cpp_plugin REQUIRED)

# tenure_grpc_library(NAME STEM): the generated code of this folder's STEM.proto, as tenure_NAME.
function(tenure_grpc_library name stem)
  set(out ${CMAKE_CURRENT_BINARY_DIR})
  add_custom_command(
    OUTPUT ${stem}.pb.h ${stem}.pb.cc ${stem}.grpc.pb.h ${stem}.grpc.pb.cc
    COMMAND ${PROTOC} --cpp_out=${out} --grpc_out=${out} --plugin=protoc-gen-grpc=${PROTOC_GRPC}
            ${stem}.proto
    DEPENDS ${stem}.proto
    WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  add_library(tenure_${name} STATIC ${out}/${stem}.pb.cc ${out}/${stem}.grpc.pb.cc)
  target_include_directories(tenure_${name} SYSTEM PUBLIC $<BUILD_INTERFACE:${out}>)
  target_compile_options(tenure_${name} PRIVATE -w)
  target_link_libraries(tenure_${name} PUBLIC PkgConfig::GRPC)
endfunction()

# The client API: #include "tenure.grpc.pb.h", namespace tenure::v1.
tenure_grpc_library(proto tenure)

# The messages alone, for the daemon, which does without gRPC's library: see journal/nghttp2.md.
set(out ${CMAKE_CURRENT_BINARY_DIR})
pkg_check_modules(PROTOBUF REQUIRED IMPORTED_TARGET GLOBAL protobuf)
add_library(tenure_messages STATIC ${out}/tenure.pb.cc)
target_include_directories(tenure_messages SYSTEM PUBLIC ${out})
target_compile_options(tenure_messages PRIVATE -w)
target_link_libraries(tenure_messages PUBLIC PkgConfig::PROTOBUF)
