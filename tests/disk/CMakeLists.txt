tenure_tests(disk tenure_disk)
# For syncs_test.cc, which watches these calls and makes them fail.
target_link_options(disk_test PRIVATE LINKER:--wrap=fdatasync,--wrap=fsync)
