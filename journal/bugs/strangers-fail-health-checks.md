# Strangers failed every health check

**Showed.** With 30 connections opening calls, nearly all gRPC health checks were `RESOURCE_EXHAUSTED`.

**Found by** the separate reviews of 0.2.0.

**Cause.** Calls without a token shared 256 places, and each new one ended the oldest, however young.

**Fix.** Each connection has 8 places of its own, and no call ends another. All health checks that wait share one look at the Node.

**Test.** `test_the_calls_of_strangers_end_no_health_check`.
