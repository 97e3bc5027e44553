#!/usr/bin/env python3
"""Counts the bytes of `steady`'s seals under codings that were not built into the product.

Moves are uniform and tags random. It needs the `zstd` program. See journal/packed-columns.md.
"""
import math
import random
import subprocess

GROUPS, ROWS, MOVES, SERVERS, EPOCHS, COPIES = 48, 5208, 52, 48, 10, 5
HEAD_BYTES = 18


def zstd_of_planes(indexes: list[int]) -> int:
    gaps = [b - a for a, b in zip([0] + indexes, indexes)]
    planes = bytes(gap & 255 for gap in gaps) + bytes(gap >> 8 for gap in gaps)
    planes += bytes(random.randrange(SERVERS) for _ in gaps) + random.randbytes(4 * MOVES)
    command = ["zstd", "-19", "--no-check", "-c"]
    return len(subprocess.run(command, input=planes, capture_output=True, check=True).stdout)


def elias_fano_and_ranks(indexes: list[int]) -> int:
    low_bits = int(math.log2(ROWS / MOVES))
    return math.ceil((MOVES * (low_bits + 1 + 2 + 32) + (indexes[-1] >> low_bits)) / 8)


def entropy(_: list[int]) -> int:
    return math.ceil((math.log2(math.comb(ROWS, MOVES)) + MOVES * (math.log2(3) + 32)) / 8)


def main() -> None:
    random.seed(1)
    seals = [sorted(random.sample(range(ROWS), MOVES)) for _ in range(GROUPS * EPOCHS)]
    for coding in (zstd_of_planes, elias_fano_and_ranks, entropy):
        total = sum(HEAD_BYTES + coding(seal) for seal in seals)
        print(f"{coding.__name__}: {total * COPIES / EPOCHS / 1000:.1f} kB an epoch")


if __name__ == "__main__":
    main()
