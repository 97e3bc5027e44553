# Homes, sets and tenures: the design

This entry has the rules for a shard's copies, and how a model changed them. It describes a design, which was written and searched before any code.
[`spec/copies`](../spec/copies/README.md) has the model, its promises, and the bounds that were searched.
The product has [rules 4 and 5](excusing.md), [rules 1, 2, 3 and 6](homes.md), and [rule 7](moving-copies.md). [The replica library](replica.md) keeps rules 9 to 12.

## The problem

In 0.5.0 one field says both where a shard's copies belong and which of them are in sync. Operators, primaries and replacements all write it, and many of that release's bugs came from their races.

A dead server also leaves that field only when each primary asks. So after a failover each group wrote 8 to 15 more records, and every moved shard needed a second round. In a pod of 16 servers with a timeout of 56 ms, the views were applied after 69 ms,
and the last shard took writes after 254. A prototype in which the view itself took the dead out of the sets needed 95.

But a view knows much less than a primary. It cannot see whether a disk is blank, or whether the primary has taken the shard over, and its verdict may be wrong. Several designs that looked safe lose writes.

## What a group's log knows of a shard

| Field | Means | Written by |
|---|---|---|
| **Homes** | Where its copies belong, in order of preference | An operator, or the pod on an operator's command |
| **Set**, with a version | The copies that have every acknowledged write. Only these can be the next primary | Its primary. A view or an operator can only shrink it |
| **Tenure** | Its primary and token | Views, seals and hand-overs |

Every change of a set raises its version, and a request applies only to the version and the token that it names. A set has two marks, and only a primary's change or a reset ends either:

- It is **new** from when it is made or reset until a primary changes it.
- It is **in doubt** after a recovery or a restore. It then also has `lost_through`, an epoch that no earlier token exceeds.

A pod has `min_copies`, 2 by default. It limits views, acknowledgements and `ok-to-stop`, and never a primary's own changes. A shard that was made with one home needs one copy.

## The pod's rules

1. **Only a primary adds a server to a set.** It may add any server in service, so a store may place its own copies.
2. **A change of homes changes no set,** unless the set is empty or no storage daemon has begun. The primary is told. It fills and adds the new homes, and then drops the others. If it is no home itself, it hands the shard over first, or loses it by that drop.
   A store that never adds copies runs with `sets = false`, and its candidates follow the homes.
3. **An operator may shrink a set, or reset it to one server.** A shrink gives up no write and ends no doubt. A reset ends the tenure, makes the set new, and gives up whatever that server lacks.
   Unless the server is a sound member, it cannot fence the last primary, so the operator first stops that daemon.
4. **A view takes dead servers out of the sets.** It *excuses* them. Every reader derives that, as it derives a failover. A new set stays new. A view excuses a shard's dead members only if all of these hold, and otherwise takes out none:
   - The shard has a primary after this view, and the daemon of every member that stays has said in its `Hello` that it keeps its sets.
   - At least `min_copies` members stay, and one of them is surely alive. Those that are dead, leaving or removed do not count.
   - The set is not in doubt, no value that was decided at once names those servers, and no restart is announced.
5. **Every event gives the set, its version and its marks.** A daemon never derives them. The set that comes with a token is no older than the one just before that token's record.
   A primary is never sent a set that was made by or after the record that ended its tenure. A set that a daemon has read for itself is good only for a takeover with a record.
6. **A set is short** while it has fewer live members than the shard has homes.
7. **An id names one disk.** A blank machine gets a new id, which takes the old one's place in every shard's homes, also in those that a recovery brings back. The old id is removed, and the pod refuses every request that adds it.
   A removal takes the id out of every set that has another member. A last copy needs `--force`, which resets that set to the new id.
8. **A primary may resign a shard,** naming its token. A live member gets it that has not resigned since the set last changed, and a failback keeps to those too. A resignation ends with the run that made it.
   If there is none, the shard keeps its primary and is reported, and the resignations lapse. The primary may resign again after a pause, and [its process does that for it](resigning.md).

## The data path's rules

Each copy keeps a **stamp** on its disk: the token of the last primary that used it, the set's version then, and its **last write**. A write is named by the token under which it was made, and by its count. The newer of two stamps has the higher token, then version, then write.
A copy **has run all along** if it has not restarted since a primary last stamped it. A primary uses only the run of a copy that it has fenced, so a restart cuts it off.

9. **A new primary fences the set, and answers nothing until the members have its stamp.** A write carries that stamp itself. The primary stamps them again after each change of the set, and does so in the background if the shard is idle.
   It needs no record of its own if the set is not empty, new or in doubt, and all members have run all along and show the same last write.
   Otherwise it changes the set first, to the members that have run all along and have the latest write among those. It need not wait for the rest.
10. **A copy joins only by being filled.** The primary fences it, reads the set and finds it unchanged, fills it from a member, stamps it, and asks to add it. From then until the set has a higher version, every write and every read includes that copy.
    That also holds for a copy that was excused a moment ago. A member that has restarted is dropped first, and is never filled while it is in the set.
11. **If no member has run all along, wait for all members.** Wait for every server in service too, unless the set is new, or a member's stamp has the set's version and a token above `lost_through`.
    If the set is in doubt, wait for every server in service, whichever have run all along. Then change the set to the newest copy of those, member or not, and fill the others from it.
    If every member is blank, wait for an operator, since their disks may only be unmounted. In doubt, do so only if every copy is blank. Wait too if `min_copies` of the members, or of the members and homes if the set is in doubt, are blank, and fewer copies have the newest token and version. A new set may begin blank: give the chosen copy a stamp before the change.
12. **A copy is deleted only on a primary's word,** when its set equals the homes and every member has its stamp. A copy that has seen a higher token refuses.

### Why that is safe

A primary answers only when every copy that could be in the set obeys it. Its successor fences a member before it answers, so the two never overlap, and a member that has run all along has every answered write.
Taking members out keeps both of those true. So **anybody may shrink a set at any time,** as long as the version rises, which voids the requests that were built on the larger set.

A shrink can leave only members with bad disks, and rule 11 covers that. A stamp with the set's version shows that its disk had all that was answered before that version, and all that came later went to every member.
Without such a stamp, a former member may have more, and the log does not say who those were.

So the model lets a view excuse any members whether or not they are dead, and lets an operator shrink a set without any condition. The conditions of rule 4 protect availability and old daemons. A view may excuse a server that has long been dead, and a seal's view may excuse too.
If they do, daemons should not add a server that the pod calls dead, or one whose process alone is down is filled and excused again and again. That last point is an argument: the model's views need no cause.

### The price

- If every member's disk is blank, the shard waits for an operator. A view leaves `min_copies` members, but a primary's own change may leave one, and rule 11 always does for a moment.
- If all members restart between a change of the set and their stamps, the shard waits for every server in service. A dead one then holds it up until it returns or is removed.

### While the pod knows no homes

Excusing can be built before homes. The daemons then know the homes, which never change, and rule 11 asks those instead of every server. A new set is no reason to ask fewer, so it needs no record under rule 9.
The configurations `fixed-homes` and `fixed-homes-new` search that.

A daemon that keeps all of step 7 of the guide of 0.5.0 is safe in such a pod, even if views ignore the bit (`mixed`). Two kinds are not:

| Daemon | Run | Remedy |
|---|---|---|
| It waits for all members, and never for the homes | A restarts blank and B old. A view excuses C because A has the bit. B has no bit, gains the shard, and serves its old data | Every member that stays needs the bit. Nothing in the pod helps if such a daemon replaces one with the bit after the view (`careless-downgrade`) |
| It vouches for a restarted copy whose stamp has the set's version, as the block device of 0.5.0 does | A restarts old, and is vouched for before B has answered. A view excuses B, and the vouch spares the wait for B | Vouch only for the newest member, once all have answered. Rule 11 needs no vouch, since it goes on from the newest copy anywhere |

The first kind can lose writes without excusing too, if a disk goes bad just after a primary's own drop. So can the second, if a deposed primary vouches for the one copy that its successor has just kept.

## The options that lost

Each is a guard that the model takes away, and `check-copies --trail GUARD` prints the shortest run. These seven were known before the model was written:

| If | Then | Guard |
|---|---|---|
| Rule 9 did not compare the members | A write reaches only A. The next primary reads it from A, and later reads from B | `equal_last_writes` |
| Excusing did not raise the version | A asks for {C}. A view leaves {A}, and then the late request wins. C and A both serve | `excuse_raises_version` |
| A copy could be put back unfilled while its primary has written nothing | The last primary's write reached only A, and has been read. B lacks it | `rejoins_by_filling` |
| Rule 11 did not look at stamps | C is wrongly excused. A restarts blank and B old, and B's data is served | `looks_at_stamps` |
| First homes did not become an empty set | A server gains the shard with nothing to fence, and can never serve | `first_homes_become_set` |
| A daemon derived sets from "C is dead" | Its own change to {B, C} is decided but unheard. It derives {A, B}, and acknowledges without C | `events_give_sets` |
| Every pod excused | One short stall shrinks, for good, the set of a store that never adds copies | `excuse_needs_bit` |

These parts of the rules were missing from the first design, or were different there:

| If | Then | Guard or configuration |
|---|---|---|
| Rule 11 asked the homes | B is excused, and an operator makes {A, C} the homes. A restarts old, and nobody asks B | `asks_every_server` |
| A newer copy outside the set needed an operator | A write reaches only B, which is excused. A restarts with a sound disk, and the shard stops | `takes_newest_anywhere` |
| A stamp from before a recovery counted as recent | Versions are used again, so an old snapshot has the set's version by chance | `stamp_is_since_loss` |
| Rule 9 compared whole stamps | A primary that has stamped only some members is replaced. The next one drops good copies, its own among them, and so is replaced in turn. That can go on for ever | `compares_only_last_writes` |
| Only writes went to a copy that is being added | The addition of B is decided unheard. The next primary keeps only B and writes. The last one still answers a read from A | `reads_ask_added` |
| A deposed primary adopted a later set | It stamps A with version 2. Its successor writes under version 1, and a snapshot of A then passes for recent | `late-read` |
| A token could come with an older set | The new primary needs no record, and serves from a copy that has left | `gain_has_recent_set` |
| A member could be filled in place | A deposed primary fills B, which has restarted, and writes to it. B then has a write under a lower stamp than A, which lacks it | `long-fills-members` |
| "New" meant version 0 | A view raises the version of a shard that has never been written. Its blank disks then wait for an operator | `excuse_keeps_new` |
| A primary could answer while the set is new | Rule 11 then asks only the members, and the one that stays may be old | `answered-while-new` |
| A blank copy got its first stamp after the change | A failover between the two leaves a used set of blank disks | `stamps_blank_first` |
| A reset left no mark | Rule 11 sends the operator who has just chosen a blank server back to choose again | `reset_is_marked` |
| A reset to any server were safe by itself | The last primary's set lacks that server, so it goes on acknowledging | `reset_stops_daemons` |
| Only a daemon's own bit counted | See the table above | `all_that_stay_have_bit` |
| Resignations lasted until the set changed | A resigns and heals, and B's disk fails. Nobody can change the set, and A is never tried | `resignations_lapse` |
| A server deleted its copy once it was neither a home nor a member | A recovery brings back the homes and the set from before a move, and the only good copy is deleted | `erases_on_primarys_word` |

The other guards hold parts that nobody proposed to drop. One of them is narrower than expected: the only run that was found to need a stamp before a read (`stamp_before_answer`) follows a reset. Elsewhere stamps spare the wait for every server.

Two more options lost by argument. The log could keep **former homes** until the set is full again, so that rule 11 asks fewer servers. That is a third list for each shard, for a wait that needs every member to restart within a short window.
Or each stamp could **name its set,** and a primary could follow those names. But a copy that was dropped long ago names no later set, so the trail ends too soon.

## Wrong guesses

**The count of writes alone.** After whole stamps had failed, rule 9 compared only counts, on the argument that members which have run all along share one history. That passed every search with two primaries at once.
With three, a deposed primary filled a restarted member in place and wrote to it, and two members had one count and different data. So a write now names its token.

A second run then came from the same cause, so rule 10 now forbids filling a member in place. The root of both is that a takeover without a record leaves the set unchanged, so reading the set no longer shows a primary that it has been deposed.
With that forbidden, two searches of two copies and three primaries found no fault in counts alone. The token stays, since it costs one number and does not rest on that rule.

**Four alarms were the checker's own.** In each, a write was acknowledged late, and the checker was wrong about which disks had to keep it. In three, the only copy that the set relied on had taken the write and then lost its disk.
The checker now follows that for each write in flight, and promises nothing about a reset to a disk that is bad, or goes bad before the next takeover. In the fourth, it called a deletion a loss although another server had the write.

**Free timeouts.** At first a takeover could lose patience with a member at no cost. Primaries then dropped themselves and moved the shard without end, and one write with one failover took 440,381 states.
With a budget for that, and with deposed primaries forgotten once they can do nothing, it took 876.

## Why not Spin

[The model of a group](model.md) uses Spin, which was not tried for this one. Three things here take only a few lines of C++: servers are interchangeable, which saves up to a factor of 24; tokens and versions are renumbered by rank,
so that daemons may change the set as often as they need to mend it; and progress is checked from every state. The search takes about 200,000 states a second and 50 bytes for each, on one core of a busy machine.
