# Volumes stopped when only their homes' processes died

**Showed.** With all three daemons alive and their processes dead, a volume hung. A daemon that restarted without its process did not even serve its
copy.

**Found by** the separate reviews of 0.2.0.

**Cause.** The gateway sent nothing while the pod named nobody. The daemon waited for its table before it listened.

**Fix.** The gateway then tries the homes in turn, and the fences decide. The daemon listens first. A volume still waits if it needs a takeover or
must drop a copy while no copy in sync has a process, since the pod names only servers that have one.

**Test.** `test_a_volume_goes_on_when_only_the_processes_of_its_homes_die` and `test_a_daemon_serves_its_copy_while_its_process_is_down`.
