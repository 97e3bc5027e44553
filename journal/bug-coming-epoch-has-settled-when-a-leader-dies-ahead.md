# The coming epoch has settled, when a leader dies while its log is ahead

**Showed.** The logs were ahead of time, and their leader's process was killed. One call of `coming_epoch()` gave 19, though epoch 65 had settled in every group. The death of another process did no harm.

**Found by** the recorder, with seed 420104.

**Cause.** Only a leader says that a log is ahead. While there is none, a status gives the clocks' time as the pod's, and the library goes by that.

**Still open.** `coming-epoch-has-settled-when-a-leader-dies-ahead`. No fix has been tried. The library could ask again while a group has no leader, but must still answer beside a group that is down.
