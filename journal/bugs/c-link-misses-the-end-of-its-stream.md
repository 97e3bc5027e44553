# The C library missed the end of its stream

**Found** by a review of 0880c872.

**Problem.** If a proxy ended the stream without a gRPC status, the link never dialled again. A proxy's error page was read as responses, and a reason that arrived after its status was lost.

**Cause.** The library waited for a `grpc-status` header, or for nghttp2 to close the stream. nghttp2 does that only when both sides have ended it.

**Fix.** The stream is over at the last frame of the response, or at headers that are not gRPC's. HTTP's 401, 403 and 404 count as refusals, as gRPC's specification maps them.

**Test.** `tests/clients/test_c_endings.py`.
