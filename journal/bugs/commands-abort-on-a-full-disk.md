# Commands aborted on a full disk, or on a deeply nested file

**Showed.** With standard output on a full disk, `status --json` and `read` aborted, and `status` exited with 0. A plan with a key of 200,000 parts was a segmentation fault.

**Found by** the separate reviews of 0.2.0.

**Cause.** Nothing caught what the libraries throw, nothing checked the last flush, and the TOML library recurses over nested tables.

**Fix.** `main` reports both errors and exits with 1. One function parses every TOML file, and bounds its dots.

**Test.** `test_output_that_cannot_be_written_is_a_failure_and_no_crash` and `test_a_file_whose_keys_nest_without_end_is_bad_input`.
