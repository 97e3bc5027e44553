# Many reboots cost sound disks their votes

**Showed.** A separate review of the core found it. Three of five servers booted 33 times while the other two were off. With all five back, every group said that they had lost their data, and only a recovery helped.

**Cause.** A host keeps 32 forebears, and forgot the oldest: the very one that the groups named.

**Fix.** It forgets the oldest whose bytes are in none of its buffers. That is only a hint, since to keep or to forget any forebear is safe. No format changes.
To pass over incarnations that gave no grant would not do: one group of a memory may work while another waits.

**Cost.** From its 33rd boot on, a host searches its buffers in RAM as it starts.

**Test.** `Waits.ThatOfAPowerCutEndsHoweverOftenSomeServersBootMeanwhile`, `Verdict.ButNotOneThatABufferMentions`.
