find_package(PkgConfig REQUIRED)
pkg_check_modules(GRPC REQUIRED IMPORTED_TARGET GLOBAL grpc++ protobuf)
find_program(PROTOC protoc REQUIRED)
find_program(PROTOC_GRPC grpc_cpp_plugin REQUIRED)

set(out ${CMAKE_CURRENT_BINARY_DIR})
add_custom_command(
  OUTPUT tenure.pb.h tenure.pb.cc tenure.grpc.pb.h tenure.grpc.pb.cc
  COMMAND ${PROTOC} --cpp_out=${out} --grpc_out=${out} --plugin=protoc-gen-grpc=${PROTOC_GRPC}
          tenure.proto
  DEPENDS tenure.proto
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})

# The generated code of the client API: #include "tenure.grpc.pb.h", namespace tenure::v1.
add_library(tenure_proto STATIC ${out}/tenure.pb.cc ${out}/tenure.grpc.pb.cc)
target_include_directories(tenure_proto SYSTEM PUBLIC $<BUILD_INTERFACE:${out}>)
target_compile_options(tenure_proto PRIVATE -w)
target_link_libraries(tenure_proto PUBLIC PkgConfig::GRPC)
