# A refused table became its program's run

**Showed.** A program made a second table for its server, with a read token. Its other clients then got `DATA_LOSS` from `set_candidates`, though the first run went on.

**Cause.** Both libraries noted a table as the program's newest run before the pod had taken it.

**Fix.** They do so with the table's first news, before any of its tokens can be seen.
The tests are `RunsTest.ATableThatIsRefusedDoesNotBecomeTheProgramsRun` and `test_onlookers_get_no_token_and_end_no_run`.
