# A malformed Serve request took effect

**Showed.** A request with one good change and one empty set failed, and the good change was made. A bad first request failed too, but had ended the healthy daemon's run.

**Found by** a model's test of the guards at 4e677a79.

**Cause.** Each set was checked only as its group sent it, and a Hello began its run before the rest of its request was looked at.

**Fix.** The stream checks the hello, the id and every set before it hands any part to the Node.

**Test.** `server-malformed_serve`.

**Cost.** A malformed set now ends the stream even if its tenure is over. It used to be passed over.
