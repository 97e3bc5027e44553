# A repeated change added a blank machine

**Found by** a model's attempt to break [the fix for late changes](late-change-of-a-set-adds-a-blank-machine.md).

**Showed.** A primary asked to add a server, and repeated that while the group had no leader. The server was replaced meanwhile, and the last repeat added its blank machine.

**Cause.** A request was dated by its arrival at a process, so each repeat passed for a new word.

**Fix.** One rule: a word about a server holds only for the machine that it had when the word was formed. A change names a version, and may be as old as that version.
So the table notes with each version which map its log had followed. If a change would add a server whose blank machine has started since, the leader raises the version and keeps the servers.
Every try of that change is then a `CONFLICT`, whoever sends it and however late. The date in requests is gone.

| Option | Why not |
|---|---|
| A process remembers its first try of a request | It misses a first try that the network holds, and an operator's tries through other processes |
| The libraries date each request | It misses generated code, and the caller's own repeats |
| A replacement raises every version at once | Every daemon would have to hear of every shard, and every note of a set on a disk would look old |

**Test.** `LastCopies.AChangeOfASetThatIsRepeatedAfterAReplacementAddsNoBlankMachine` and `test_a_change_that_is_repeated_after_a_replacement_adds_no_blank_machine`.

**Cost.** The first change that adds a replaced server to a shard is a `CONFLICT`, even if it is fresh, and `Serve` says `REFUSED`. `tenure shards --force` asks again by itself.
Once the map has changed, a row with chosen candidates takes 8 more bytes of RAM, and a checkpoint two packed columns. `Evictions` has one more field.
