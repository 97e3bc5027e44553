# `leaving` was lost if the connection ended behind it

**Showed.** A daemon sent `leaving` over TLS and exited. It stayed on time for its whole ttl.

**Found by** a model's test of storage daemons at 4e677a79.

**Cause.** A read that met the connection's end dropped the records that it had read already. Without TLS, a farewell behind other requests was lost too, since a stream reads one at a time.

**Fix.** The read yields what it has, in the C library too. A Serve stream that is cut short looks at its last unread request for `leaving`.

**Test.** `server-farewells`.

**Cost.** None.
