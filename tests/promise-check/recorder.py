"""Turns the calls of a record into requests, and writes what comes back into it.

Both loads use this. They differ in what they ask, and in how they wait for the answers.
"""

from record import Answer, GroupStatus, Record, Status


def record_of(status, genesis, load, **fields):
    """An empty one, for the pod that gave this StatusResponse."""
    return Record(
        groups=len(status.groups),
        shards=status.shards,
        genesis=genesis,
        epoch_s=status.epoch_ms / 1000,
        failback=status.failback_after_ms > 0,
        replicas=status.replicas,
        load=load,
        **fields,
    )


class Recorder:
    def __init__(self, pb, record, now):
        self.pb, self.record, self.now = pb, record, now
        self.doubts = {}  # By group, the `lost_through` of GetCandidates.
        self.newest = [0] * record.groups  # By group, as watches have it.

    def request_of(self, call, copies=1):
        """A Read or a Propose may have each of its entries so many times."""
        pb, shards = self.pb, call.shards * copies
        if call.method == "Read":
            return pb.ReadRequest(epoch=call.epoch, shards=shards, early=call.flag)
        if call.method == "Propose":
            return pb.ProposeRequest(
                epoch=call.epoch,
                shards=shards,
                at_once=call.flag,
                primaries=[primary for primary, _ in call.asked] * copies,
                tags=[tag for _, tag in call.asked] * copies,
                **({"lost_through": call.losses} if call.losses else {}),
            )
        if call.method == "GetCandidates":
            return pb.GetCandidatesRequest(shards=shards, partial=not call.flag)
        losses = call.losses or [0] * len(shards)
        entries = [
            dict(shard=shard, epoch=epoch, version=version, servers=servers)
            | ({"lost_through": lost_through} if lost_through else {})
            for shard, (_, epoch, version, servers), lost_through in zip(shards, call.asked, losses)
        ]
        return pb.SetCandidatesRequest(primary=call.asked[0][0], life=call.life, entries=entries)

    def note_reply(self, call, reply, copies=1):
        """Each different answer to an entry that was sent many times is noted once."""
        if call.method == "GetCandidates":
            call.rows = [
                None if one.unavailable else (one.version, tuple(one.servers))
                for one in reply.candidates
            ]
            for shard, one in zip(call.shards, reply.candidates):
                group = shard % self.record.groups
                self.doubts[group] = max(self.doubts.get(group, 0), one.lost_through)
                if one.is_new:
                    self.record.called_new[shard, one.version] = self.now()
        elif call.method == "SetCandidates":
            call.rows = list(zip(reply.verdicts, reply.versions))
        else:
            rows = zip(reply.outcomes, reply.epochs, zip(reply.primaries, reply.tags))
            if copies > 1 and len(reply.outcomes) == len(call.shards) * copies:
                entries, rows = zip(*set(zip([*range(len(call.shards))] * copies, rows)))
                call.shards = tuple(call.shards[entry] for entry in entries)
                call.asked = call.asked and tuple(call.asked[entry] for entry in entries)
            call.rows = list(map(Answer._make, rows))

    def note_status(self, server, status):
        groups = [
            GroupStatus(set(g.memories), set(g.voting), set(g.whole), g.settled_epoch)
            for g in status.groups
        ]
        accessors = [len(one.remote_accessors) for one in status.servers]
        self.record.statuses.append(Status(server, self.now(), accessors, groups))
        self.record.verdicts.update(
            (one.server, self.record.genesis + (one.unix_ns - status.genesis_unix_ns) / 1e9)
            for one in status.verdicts
        )

    def watch_request(self, stream, keepalive_ms=0, names_groups=True):
        after = stream.resume_after
        return self.pb.WatchRequest(
            from_epoch=stream.from_epoch,
            groups=stream.groups if names_groups else (),
            primary=stream.primary,
            early=stream.early,
            resume_after=[after.get(group, 0) for group in stream.groups] if after else [],
            life=stream.life,
            onlooker=stream.life is None,
            keepalive_ms=keepalive_ms,
        )

    def note_response(self, stream, response):
        """It has no order between the two kinds, so its Failovers cannot be judged by its Settleds."""
        for is_failover, each in (True, response.failovers), (False, response.settled):
            for news in each:
                values = dict(zip(news.shards, zip(news.primaries, news.tags)))
                self.hear(stream, is_failover, news.group, news.epoch, values)
        for news in response.settled:
            self.record.renewed.update((s, news.epoch) for s in getattr(news, "renewed", ()))

    def hear(self, stream, is_failover, group, epoch, values):
        stream.news.append((self.now(), is_failover, group, epoch, values))
        if not is_failover:
            stream.last[group] = epoch
            self.newest[group] = max(self.newest[group], epoch)
