file(GLOB sources CONFIGURE_DEPENDS *.cc)
tenure_program(tenure-lab "${sources}" tenure_bench_pod tenure_command_line tenure_etcd tenure_sim)
