# An archive that had lost files counted as whole

**Showed.** Two of three memories' archive came back from a snapshot. `doctor` was content, and `server replace` erased the last copy.

**Found by** the separate reviews of 0.2.0.

**Cause.** Nobody compared the archive with the journal, and a host had no way to tell a leader. A memory whose archive was away counted as whole too.

**Fix.** The host [keeps an inventory](../archive.md#when-it-has-lost-files) of its files. Its info says when that has changed, and the memory is
then not whole until the leader has read its losses and filled them. While the archive is away the host cannot tell, so it is not whole.
After a start or an absence every file is measured, and the inventory's number is one that no earlier life of the host has had.

**Test.** `Archived.FilesThatItLacksAreToldOfWithoutARead`, `Archived.AFileThatIsCutShortIsFoundHoweverOld`,
`Archived.TheInventoryOfAHostThatHasRestartedIsANewOne`, `Copies.WhatAHostHasLostIsMendedBeforeItCountsAsWhole`,
`Copies.AMemoryThatCannotTellWhatItHasVotesButIsNotWhole`.

**Cost.** A new region, and a field at the end of a host's info; a host of 0.2.0 is never asked. While most of a group's archives are away, `server
replace` is refused. A memory is whole after a start only once its host has opened every archived file.
