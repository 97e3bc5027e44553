# The build, and a new user

Times are from a 32-core Intel Xeon 2.6 GHz VM, Debian 12, that was busy with other work throughout. Single compiles
varied by a quarter from one run to the next.

## One unit for each folder

**Problem.** From cold, `make test` took 30 minutes of CPU to compile. No file was to blame: `.ninja_log` showed some 400 of
them at several seconds each. Each read the same headers again, and instantiated the same variants, codecs and formats.

| Tried | Result |
|---|---|
| Each folder as one unit | `src/pod` in 38 s instead of 151. Kept |
| The same for the 23 commands | One long compile that every other core waited for. In three units they take 20 to 29 s each. Kept |
| `-O1` for the tests | 15% less, on four samples. `-O0` without debug information: 17 to 30%. Not worth testing other code than we ship |
| A larger heap before GCC collects garbage | 31 s against 45 at first sight, and nothing beyond the noise in eight more runs |
| Precompiled headers | Not tried. They save only parsing, which is a fifth of a unit's time, and clang-tidy cannot read GCC's |

We had guessed that the optimiser was the cost. It is the number of templates.

**The price.** Two files of a folder cannot define the same name, so each command has a namespace of its own. An edit of one
file in `src/pod` takes 35 s and not 9; `-DCMAKE_UNITY_BUILD=OFF` gives that back. A file could come to lean on its neighbour's
`#include`, so `tools/lint` reads each by itself, and found two that did on the first day. Linking a whole folder would have put the
protocol into the memory host, so the linker drops what is not used. The simulator is no faster or slower: 600 seeds took 13.0 s
of CPU against 12.6.
