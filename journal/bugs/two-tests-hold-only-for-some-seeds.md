# Two tests hold only for some seeds

Each failed once, when [an unrelated change](../watermarks.md) shifted the simulator's random choices. Copies of both were run with seeds 1 to 40. The tests themselves are unchanged.

## A stand-in gives way twice running

**Showed.** `CellWithoutConnections.IsReachedThoughTheNextCannotReachItsMemoriesAndItsLeaderFlaps` failed with 9 seeds, each time by one read of 40, which was `UNAVAILABLE` after its second of patience.

**Cause.** A stand-in is to [stay for sixteen timeouts](stand-in-gives-way-for-ever.md) between two absences. The time of the last absence is kept in its visit, and `Router::beat` erases a visit that no request renews during the absence.
The next visit gives way at once. All nine runs had absences closer than the 1,440 ms that this rule allows. With seed 10, two of 480 ms began 690 ms apart, around the read that failed.

**Not mended.** In a copy that kept that time apart from the visit, all 40 seeds passed. That fix was tried with no other test, and it changes when heirs get their places. So this is the known issue `stand-in-gives-way-twice-running`.

## An addition that was not held up

**Showed.** `OneAtATime.AnAdditionBarsOthersUntilItsNewcomersAreRemoved` failed with 6 seeds, in its set-up: the newcomer was serving, and not joining.

**Cause.** The product is right. The test means to crash the newcomer before it is seen, but looks only every 100 µs. In just those 6 runs the newcomer had sent two writes by then, so it was seen and welcomed, and no addition was left to bar anything.
A copy that looked every microsecond had no such write, and passed with all 40. If the test fails so again, that is its mend.
