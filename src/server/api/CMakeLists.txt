# The standard health and reflection services are served from their published definitions.
find_path(GRPC_PROTO_DIR grpc/health/v1/health.proto PATHS /usr/share/grpc-proto REQUIRED)
set(out ${CMAKE_CURRENT_BINARY_DIR})
set(generated ${out}/grpc/health/v1/health.pb.cc ${out}/grpc/reflection/v1/reflection.pb.cc)
add_custom_command(
  OUTPUT ${generated}
  COMMAND ${PROTOC} -I${GRPC_PROTO_DIR} --cpp_out=${out}
          grpc/health/v1/health.proto grpc/reflection/v1/reflection.proto)
add_library(tenure_standard_proto STATIC ${generated})
target_include_directories(tenure_standard_proto SYSTEM PUBLIC ${out})
target_compile_options(tenure_standard_proto PRIVATE -w)
set_target_properties(tenure_standard_proto PROPERTIES UNITY_BUILD OFF)
target_link_libraries(tenure_standard_proto PUBLIC tenure_messages)

pkg_check_modules(NGHTTP2 REQUIRED IMPORTED_TARGET GLOBAL libnghttp2)
tenure_library(api tenure_config tenure_daemon tenure_fabric tenure_pod tenure_standard_proto PkgConfig::NGHTTP2
               tenure_diagnosis tenure_tls OpenSSL::SSL)
