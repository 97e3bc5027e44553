# A group stopped for ever when its log reached 8 TiB

**Showed.** With every process and memory up, a group decided nothing more. At full load all groups get there after 357 days.

**Found by** the separate reviews of 0.2.0.

**Cause.** A log was one sparse file, and a position an offset in it. A write past 8 TiB was invalid.

**Fix.** A log goes on in another file after each 8 TiB, and in another folder of the archive, which also bounds the files in one folder. Each file has its own stamp in the journal. Positions go to 2^60.

**Test.** `LongLog.*`.

**Cost.** New names of files, which 0.2.0 does not know. They appear only where it would have stopped.
