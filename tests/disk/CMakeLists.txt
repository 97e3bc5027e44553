tenure_tests(disk tenure_disk)
