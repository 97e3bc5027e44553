tenure_tests(disk tenure_consensus tenure_disk)
# For syncs_test.cc and reads_test.cc, which watch these calls and make them fail.
target_link_options(disk_test PRIVATE LINKER:--wrap=fdatasync,--wrap=fsync
  LINKER:--wrap=pread,--wrap=preadv2,--wrap=pwrite,--wrap=lseek)
