# A primary's first set undid a decided list

**Found by** a model's test of failovers at 4e677a79.

**Showed.** An operator's list dropped a bad copy. The primary then confirmed the list before it, and the dropped server became the primary.

**Cause.** A list left the version at 0, so the leader could not tell which list a first set was built on.

**Fix.** A list raises the version, as any change does, once a storage daemon has begun in the group. A field of the record says so, so old lists decide what they did. `Table::set_of` answers for drawn, listed and set candidates alike.

**Not taken.** The first try raised the version whenever the shard had a primary. Several of our own tests give lists before any daemon starts and then name version 0, as 0.4.0 allowed. Users' programs will do the same, and no request can exist then.

**Test.** `OneSet.AListVoidsWhatAPrimaryHasBuiltOnTheLast`, `Served.AFirstSetThatWasBuiltOnAnEarlierListIsRefused`, and the planted bug `kListKeepsVersion`.

**Cost.** A byte in each record of lists, four bytes of RAM for each row with a list or a set, and a column in checkpoints. A version above 0 no longer shows that a primary has made a set, so such a list has `is_new`.
