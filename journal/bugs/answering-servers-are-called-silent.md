# Servers that answered were called silent

**Showed.** `tenure read` of an unknown shard, whose group was down, said "no server answers (all are silent)".

**Cause.** Each server answered `UNAVAILABLE`, and the C++ library pauses before it tries the next. A call that expired in such a pause took it for silence.

**Fix.** If a try has failed and no ping has, the message gives only that try's reason. The test is `GoingOn.ServersThatAllFailACallAreNotCalledSilent`.
