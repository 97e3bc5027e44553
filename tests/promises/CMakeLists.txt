# Tests that drive real pods from Python, through stubs that are generated from the .proto.
set(stubs ${CMAKE_CURRENT_BINARY_DIR})
find_program(PROTOC_GRPC_PYTHON grpc_python_plugin REQUIRED)
add_custom_command(
  OUTPUT tenure_pb2.py tenure_pb2_grpc.py
  COMMAND ${PROTOC} --python_out=${stubs} --grpc_out=${stubs}
          --plugin=protoc-gen-grpc=${PROTOC_GRPC_PYTHON} tenure.proto
  DEPENDS ${PROJECT_SOURCE_DIR}/proto/tenure.proto
  WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/proto)
add_custom_target(python_stubs ALL DEPENDS tenure_pb2.py)

set(PARTS_promises-recovery_words 3)
tenure_pytests(promises)
