# A hedged request missed a rescuer that was not ready

**Showed.** No server was ready, and five of six were cut off from a group, which the sixth led from outside its cell. Most reads were `UNAVAILABLE`.

**Found by** a separate review of [the fix for calls that never ended](calls-never-end-among-unready-servers.md). The promise check met it too, in seed 310112: a watch got nothing of a group whose rescuer was not ready, though most servers were.

**Cause.** A ping spoke only of a server's own cell. So a client chose its second server by chance, and would have preferred any that was ready.

**Fix.** A ping names the groups that its server leads for other cells. Both clients count that server as ready and near for those. To try one server after another would have cost a second each while a group is down for all.

**Test.** `GoingOn.AReadFindsARescuerThatIsNotReady`, `test_a_hedged_request_goes_to_a_rescuer_that_is_not_ready`, `Patrol.ARescuerSaysWhichGroupsItLeads`.

**Cost.** A field of `Ping`, with up to two bytes for each rescued group. A call still goes to two servers at most.
