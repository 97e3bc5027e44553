# One server without the token ended a client

**Showed.** One server of eight had missed a reload. A Python client that heard it first failed for good, and a C++ client stayed with it.

**Found by** the separate reviews of 0.2.0.

**Cause.** Until some server had taken the token, a refusal was final in Python, and a sign of life in C++.

**Fix.** A server that refuses the token is of no use, like a dead one, and calls and watches move on. A call reports the refusal when all servers agree or the rest have been silent for 3 s, and the search goes on.

**Test.** `GoingOn.AClientStartsThoughTheOnlyServerToAnswerLacksItsToken`, `GoingOn.ACallOutlivesOneServersRefusal`, and their twins in `test_going_on.py`.

**Cost.** A wrong token takes 3 s to report if some server is down. A call that is `PERMISSION_DENIED` moves the client once.
