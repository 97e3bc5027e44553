# Another user kept `tenure up` from starting

**Showed.** Whoever made `/dev/shm/tenure-UID` first after a boot kept that user from starting any local pod, new or old. It was found by a check of [the daemons' fix](local-user-takes-the-ram-folder.md).

**Cause.** The same: anybody may make a folder there, and the name can be foreseen.

**Fix.** Local pods then lie in a folder beside it, with a random name. There is no file that only this user could lock, so two commands may each make one. Both then take the one that was made first.
The folder may differ after each boot, so `tenure up` puts it into each `server.toml` that names one which is no longer the user's. Nothing is lost by that: a boot empties RAM.

**Test.** `test_another_user_who_takes_the_folder_in_ram_stops_no_pod_at_any_boot`.

**Cost.** Commands that start or remove a local pod list `/dev/shm`.
