# A machine that was off was replaced or removed with a shard's only good copy

**Showed.** A set had shrunk to one member, whose disk was then lost. The server that was dropped last had every acknowledged write, and was switched off. `replace` and `remove` both took it without a flag. In 0.6.0 `replace` took it while it ran too.

**Found by** a model's test of the commands that change servers, at 9247dd15.

**Cause.** Only sets that had the server were checked. The two special cases for dropped servers both passed over one that was down.

**Fix.** [The one check](../proof-of-copies.md) covers every shard whose writes the server may hold, and never looks at whether that server is up.

**Tests.** `test_the_server_that_was_dropped_last_stays_while_the_only_member_is_blank`, `CopiesOfAShard.MayLieOnAServerThatItsSetHasDropped`.
