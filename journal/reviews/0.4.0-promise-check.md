# The promise check of 0.4.0

A separate review, which wrote none of the system, ran [the check](../../tests/promise-check/README.md) with new seeds.
