tenure_tests(backup tenure_backup)
tenure_pytests(backup)
