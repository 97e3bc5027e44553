# The upgrade made a healthy set short

**Found by** a model's attempt to break the fixes at 5f94e853.

**Showed.** A set that had grown and shrunk under 0.4.0 counted as short afterwards.

**Cause.** [The first fix for sets that grow](wait-in-sync-passes-over-a-set-that-grew.md) hung on no new field, since a full size decides no value. So it applied to old records.

**Fix.** Only new kinds of record raise a full size.

**Test.** `OneSet.RecordsOfFormat3RaiseNoFullSize`.

**Cost.** A field in the record of forced sets.
