# Healthy groups refused the coming epoch

**Showed.** One cell's logs were ten minutes ahead of time. Every other group refused `coming_epoch()`, and so `tenure propose`, for twenty minutes. A separate review of the clients found it.
With epochs of 1 ms, every group refused it.

**Cause.** It was one number for the pod, that of the furthest group, and 100 ms were added. A group refuses an epoch that is over 64 ticks away.

**Fix.** It takes a shard, and goes by what `Status` says of that shard's group. `tenure propose` gives each shard its own, and the block device names its volume. The margin is at most 50 epochs.
Without a shard it is still the latest of all. While two groups are over 64 ticks apart, any one epoch has either settled in the first or is refused by the second.

**Test.** `ComingEpoch.*`, `test_each_shard_has_a_coming_epoch_while_one_cell_is_ahead` and `test_the_coming_epoch_is_near_enough_however_short_epochs_are`.

**Cost.** An argument in both libraries. While logs are at different times, one `tenure propose` may decide its shards in different epochs.
