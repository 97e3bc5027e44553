# A late `Change` that names no map undoes a later one

**Problem.** A call without `made_on_map` counted from when it reached a server. Its cancellation was all that stopped a try which its caller had given up. If the network delivered the request and not yet the
cancellation, a drain undid the undrain that had followed it.

| Option | Verdict |
|---|---|
| Refuse such calls | Safe, and breaks every program that was written from the `.proto` |
| Count them as made on the first map | Safe, but a program could drain a server and then never undrain it |
| **Ask whether the caller still waits** | Chosen. No caller changes |

**Fix.** The server notes its version of the map, and sends an HTTP/2 ping on the call's connection. A client that has given up has reset the stream, and the reset comes before the answer to that ping.
So if the call is still open then, its caller waited when it arrived, and it counts from that arrival as before.

**Cost.** One round trip to the caller. A proxy that ends HTTP/2 answers the ping itself, so through one the guarantee reaches only as far as the proxy, unless the call names its map as the libraries do.
A repeat that the caller itself sends after another's change is the later of the two, and no server can tell it from a new call.

**Test.** `tests/promises/test_late_changes.py`. Before the fix the late try drained the server again.

**Separate review.** The first fix put the ping in place of the reasoning from a call's arrival, and made an overtaken try again on the newer map. That brought an older bug back. A try lay in a paused process,
and its caller repeated it elsewhere without cancelling it, which the `.proto` allows. The process woke, its ping was answered, and the try undid the undrain that had followed. The simulator's `LateChanges.*` still passed,
since they drive the Node, whose check real servers no longer used. Now both checks hold, and an overtaken try is `UNAVAILABLE`. The test is `test_a_try_that_lay_in_a_paused_process_undoes_nothing_though_it_is_never_cancelled`.

**Behind a proxy, no fix keeps such calls working.** Take two runs. In one, a proxy holds a drain, whose caller gives up and undrains, and the proxy then delivers the drain. In the other, the caller undrains and then asks for a drain.
The server gets the same bytes at the same times in both, and the proxy answers its ping in both. It must obey the second and must not obey the first. So the only fix is to refuse every call that names no map and whose subject has ever been changed.
That would break each program that drains and undrains without a library, for a fault that one field in its request already prevents.

**So 0.5.0 refuses them wherever a proxy may be.** gRPC's core library announces an HTTP/2 setting of its own, 0xfe03, and settings do not pass a proxy. On such a connection the ping reaches the caller, and nothing changes.
On any other, a change that could undo another and names no map is `INVALID_ARGUMENT`. To look for headers such as `via` was rejected, since a proxy need add none.
This breaks bare callers on gRPC for Go or Java even without a proxy, until they set the field. A forwarder that is itself built on the core library still counts as the caller.
The test is `test_a_try_that_a_proxy_delivers_late_undoes_nothing`.

**0.6.0 refuses them from every caller.** A caller on the core library could still send a repeat after another's change, and so could a forwarder that is built on it. That was listed as having no fix, though the first option above is one.
Three mechanisms guessed when a bare call had been made: the ping, the look at the HTTP/2 settings, and the reconciler's notes of arrivals and stalls. All three are deleted, with the time of the last change in the map.
A change that can undo another and names no map is `INVALID_ARGUMENT`. The test is `test_a_change_that_names_no_map_is_refused_from_every_caller`, and the tests of late tries now name their maps.
That test followed the refusal's advice, and found that a `Ping` gave its `map_version` only to a caller who also asked for the servers. Every `Ping` gives it now.
