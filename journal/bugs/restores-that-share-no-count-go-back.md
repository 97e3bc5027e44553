# A backup in a second folder was restored behind the restores of the first

**Showed.** One machine saved backups to the folders of two sites. One site restored twice. The other then restored without `--after-epoch`, a year behind.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Each folder's count took itself for the only one.

**Fix.** `tenure backup` notes the first folder in the user's home. A count in any other passes for a copy, and asks for `--after-epoch`, except with that same home, which counts for all folders.
[Sites that share nothing](sites-that-share-nothing-restore-out-of-order.md) cannot be helped so.

**Test.** `test_a_second_folder_is_a_copy_to_those_who_share_no_home_with_it`.

**Cost.** A small file in the home. Whoever saves to a new folder each day needs the flag on another machine.
