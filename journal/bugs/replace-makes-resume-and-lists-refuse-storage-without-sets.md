# A replacement made `resume` and lists refuse storage without sets

**Found by** a model's test of the operator's tools at e258ea16.

**Showed.** After one replacement, `tenure shards` and every later `tenure resume` demanded `--force`, and blamed primaries that had never changed a set.

**Cause.** An eviction turned drawn and listed candidates into a set like a primary's.

**Fix.** What it leaves has a source of its own. It counts as a set for alarms and for `--wait-in-sync`, but it stays `is_new`, and a later list replaces it. A created shard stays `is_new` too.
To keep it a plain list would have lost the record of which copy is missing.

**Test.** `RulingsTest.WhatAReplacementLeaves*` and `test_storage_that_keeps_no_sets_needs_no_force_after_a_replacement`.

**Cost.** A field in `Evictions`, and a fourth source in checkpoints. Evictions that are stored already keep their meaning.
