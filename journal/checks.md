# Fuzzers, sanitizers and lint

Times are from a 32-core Intel Xeon 2.6 GHz VM, Debian 12, that was very busy throughout.

## Getting past the checksums

Nearly every byte that Tenure reads is checksummed or signed, so a plain fuzzer would test only the
checksum. The usual way round is a build that skips the checks, but then the code under test is not
the code that ships. Instead an input is a *script*, in the project's own codec, whose steps say
"write this record with a right checksum" or "sign this header". The seeds come from the real
encoders when the target starts.

Five minutes each (`make fuzz`), and seventeen on 5 or 6 cores for `node`:

| Target | Inputs | Edges | | Target | Inputs | Edges |
|---|---|---|---|---|---|---|
| beat | 42,597,662 | 199 | | node | 129,568 | 9,231 |
| config | 666,871 | 1,433 | | records | 19,191,739 | 544 |
| files | 35,896 | 1,876 | | rings | 929,686 | 234 |
| frames | 1,447,396 | 265 | | scenario | 476,585 | 1,310 |
| handshake | 13,217,440 | 243 | | signals | 3,241,083 | 360 |
| host | 2,789,217 | 1,158 | | table | 4,053,615 | 750 |

They found nothing. We had expected `node` to fall within seconds, and so distrusted it, and took
four bounds checks out of the code, one at a time:

| Check removed | `node`, from its seeds alone |
|---|---|
| A query's group | Found after 886 inputs |
| An index in a response | Found after 2,833 |
| The length of a list in a beat | **Missed** in 6,209 |
| An index in a change of ownership | **Missed** in 6,549 |

The first miss needs a list to lose an element and its count together, which no mutation did. There
is now one that does, but the four trials have not been repeated with it.

`node` is slow, at 10 to 50 inputs a second, because each input starts two processes and lets them
take over nine groups. It is the target that would gain most from a long run.

## TSan and libraries that are not instrumented

Debian's gRPC, Abseil and spdlog are built without TSan, which then sees their `memcpy` and `free`
but not their locks. The client's tests alone gave 1,643 reports.

| Tried | Result |
|---|---|
| `race:grpc*` | Not tried: it matches any frame of either stack, so it would hide our code in every callback |
| `called_from_lib` for gRPC | 417 reports left in the client's tests. Useless for the daemon, which links gRPC statically |
| `called_from_lib` for spdlog | Worse: it hid spdlog's lock but not our matching unlock. Compiling spdlog from its headers works |
| Pass over a report only if libraries made both accesses (`tools/tsan-reports`) | Kept. On the real pods, 2,332 reports fell to 9 kinds |

Of those kinds, the commonest was the gRPC loop's bell: correct, but ordered only by a lock inside
gRPC. It is simpler now that it has no such hand-over. The next run showed one real bug, a logger
that was destroyed while another thread used it. The real pods run under TSan in `make test-all` and
not in CI, where one rare false report would stop a good change.

ASan and UBSan found nothing. The feared mismatch between instrumented and plain Abseil containers
does not exist in Debian 12's version.

## What clang-tidy checks

Whole families (`bugprone-*`, `modernize-*` and so on) with the static analyser took 30 s a file, or
about two hours of CPU for `src/`. On a sample of 44 files they gave 85 findings: 31 were
uses of an optional whose check it could not see, and most others were taste. So `.clang-tidy` lists
only checks whose every finding is worth an edit, and `tools/lint` skips files whose objects have not
been rebuilt since they passed.

## What a small machine skips

Each sanitizer is another whole [build](build.md), so below 16 cores `make test` does none of them.
