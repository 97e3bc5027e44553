"""What the answers of CreateShard, DeleteShard, GetShard and ListShards mean."""

import secrets
from collections.abc import Iterable, Iterator
from itertools import islice

import grpc

from . import tenure_pb2 as pb
from .values import Candidates, Error, ListedShard, Shard

# Every server turns such a call away before it has done anything.
CHANGES_NOTHING = (
    grpc.StatusCode.INVALID_ARGUMENT,
    grpc.StatusCode.PERMISSION_DENIED,
    grpc.StatusCode.UNAUTHENTICATED,
    grpc.StatusCode.UNIMPLEMENTED,
)
# So many more are drawn if a group takes a new id for one that it has forgotten.
MOST_NEW_IDS = 4
_CODES = {
    pb.ShardResponse.CONFLICT: grpc.StatusCode.ALREADY_EXISTS,
    pb.ShardResponse.DELETED: grpc.StatusCode.NOT_FOUND,
}


def new_request_id() -> int:
    return secrets.randbelow(2**64 - 1) + 1


def candidates_of(told: pb.GetCandidatesResponse.Candidates) -> Candidates:
    return Candidates(list(told.servers), told.version, told.lost_through)


def _lists(sizes: Iterable[int], end_to_end: Iterable[int]) -> Iterator[list[int]]:
    servers = iter(end_to_end)
    return (list(islice(servers, size)) for size in sizes)


def shards_in(page: pb.ListShardsResponse) -> Iterator[ListedShard]:
    columns = (
        *(page.shards, page.borns, page.primaries, page.tags, page.tokens),
        *(_lists(page.set_sizes, page.sets), page.versions, _lists(page.home_sizes, page.homes)),
        *(page.is_short, page.in_doubt),
    )
    return map(ListedShard._make, zip(*columns, strict=True))


def shard_of(answer: pb.ShardResponse) -> Shard:
    """Raises Error unless the verdict is DECIDED."""
    if answer.verdict != answer.DECIDED:
        raise Error(_CODES.get(answer.verdict, grpc.StatusCode.FAILED_PRECONDITION), answer.reason)
    return Shard(
        answer.shard,
        answer.born,
        answer.primary,
        answer.tag,
        answer.token,
        candidates_of(answer.set),
        answer.set.is_new,
        list(answer.set.homes),
    )


def name_premise(
    choice: pb.ChangeRequest.Choice, shard: pb.GetCandidatesResponse.Candidates
) -> None:
    """The pod then makes the choice only while the shard is this one, and has these homes."""
    choice.born = shard.born
    if not choice.HasField("replaces"):
        choice.replaces.SetInParent()
        choice.replaces.servers.extend(shard.homes)
