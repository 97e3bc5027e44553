# A suspect daemon passed for sound

**Showed.** All storage daemons stopped together for a moment, and one or two servers ended with about half of all shards. It happened with about one seed in four.

**Found by** `Daemons.EvenIfNoTickFellInIt`, when [another fix](new-leader-is-heard-of-after-its-seal.md) changed the course of its seed.

**Cause.** A daemon's new state is stamped a jiffy ahead, so that it never ties with the old one. But a round stamped its sender's sign back to the present.
If a daemon became suspect in the jiffy of a beat, that beat undid it until the next one was read. Meanwhile its server seemed to be the only sound one.

**Fix.** A round keeps a stamp that is a little ahead. With that, none of 40 seeds fails.
