# One fast clock keeps a recovered group down for longer

**Showed.** One memory host, which was no member, was 30 s ahead. The group answered 44 s after its recovery, and not 14. Meanwhile `status` called it ok.

**Found by** the promise check, in seed 320103.

**Cause.** A recovery writes epochs off by the latest clock that answers, up to a minute ahead, so that it decides none again. Nothing shows a group that waits those epochs out.

**Fix.** **Open.** None has been tried. The late clock may be the right one, so the wait may have to stay, but `status` and `doctor` could name it.

**Test.** `tests/defects/one-fast-clock-prolongs-a-recovery`, which is expected to fail.
