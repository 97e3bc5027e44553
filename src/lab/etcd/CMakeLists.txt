set(out ${CMAKE_CURRENT_BINARY_DIR})
add_custom_command(
  OUTPUT etcd.pb.h etcd.pb.cc etcd.grpc.pb.h etcd.grpc.pb.cc
  COMMAND ${PROTOC} --cpp_out=${out} --grpc_out=${out} --plugin=protoc-gen-grpc=${PROTOC_GRPC}
          etcd.proto
  DEPENDS etcd.proto
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
add_library(tenure_etcd_proto STATIC ${out}/etcd.pb.cc ${out}/etcd.grpc.pb.cc)
target_include_directories(tenure_etcd_proto SYSTEM PUBLIC ${out})
target_compile_options(tenure_etcd_proto PRIVATE -w)
target_link_libraries(tenure_etcd_proto PUBLIC PkgConfig::GRPC)

tenure_library(etcd tenure_etcd_proto tenure_bench tenure_launch)
tenure_program(tenure-etcd-settler settler_main.cc tenure_etcd)
