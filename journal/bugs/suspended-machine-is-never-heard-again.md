# A suspended machine was never heard again

**Showed.** After a server's monotonic clock had lost 3 s, its peers dropped all that it sent for half an hour.

**Found by** the separate reviews of 0.2.0.

**Cause.** `Freshness` compared each frame's journey with the quickest ever seen, and let that fade by only 0.1%.

**Fix.** A backlog is read much faster than it was written. So late frames that keep coming at their own pace for 0.1 s set the measure anew. And it fades by a tenth of the sender's time, which is more than a time daemon slews.

**Test.** `FreshnessTest.*`.

**Cost.** After a suspension each link still loses its first 0.1 s of frames. A paused receiver serves a little more of its backlog: the last tenth, and a second.
