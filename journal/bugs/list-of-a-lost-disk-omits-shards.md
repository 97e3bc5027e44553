# The word that a disk is lost gave up shards that it had not listed

**Showed.** Just after three daemons had restarted, two of them blank, `replace --disk-is-lost` listed only a scratch shard, and `--confirm` took the only good copy of another.
And while the members of one shard resigned it in turn, no server could be replaced or removed, even with `--disk-is-lost --confirm`.

**Found by** a model's attempt to break the proof of copies at ba378c33.

**Cause.** For 5 s after a tenure begins, a shard without a confirmed copy is unsure, and not stranded. Only the stranded were listed.
A shard that goes round stays unsure, and the command passes the operator's word on only after a refusal that lists shards.

**Fix.** Every shard without a sure copy is listed. The pod still waits for the unsure first, and the refusal says when another try may pass.

**Test.** `CopiesOfAShard.AreListedAsAtStakeWhileNoneIsSure` and `ChangesTest.AShardWithNoSureCopyIsListedForTheWordAboutADisk`.
