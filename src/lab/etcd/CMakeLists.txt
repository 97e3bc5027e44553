tenure_grpc_library(etcd_proto etcd)
tenure_library(etcd tenure_etcd_proto tenure_bench tenure_launch)
tenure_program(tenure-etcd-controller controller_main.cc tenure_etcd)
