tenure_tests(client tenure_client)

# Under this poller, which the bench uses, a handshake goes on only for a call that waits for it.
add_test(NAME client_under_poll COMMAND client_test --gtest_brief=1 --gtest_filter=*Standby*)
set_tests_properties(client_under_poll PROPERTIES
  ENVIRONMENT "GRPC_POLL_STRATEGY=poll;GRPC_CLIENT_CHANNEL_BACKUP_POLL_INTERVAL_MS=0")
