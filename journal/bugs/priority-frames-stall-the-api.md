# PRIORITY frames held gRPC's thread for seconds

**Showed.** Half a megabyte of them from one reader had a healthy storage daemon declared dead.

**Found by** the separate reviews of 0.2.0.

**Cause.** nghttp2 walks a chain of dependent streams for each frame. A `SETTINGS` or `GOAWAY` frame visits every stream too.

**Fix.** Priorities are off, and streams simply take turns. The other two frames are charged by the streams that they visit, and a connection that sends them too fast is closed.

**Test.** `test_priorities_are_not_looked_at`, `test_settings_cannot_make_a_process_visit_thousands_of_streams_again_and_again`.
