# The live page

**Polling, not a stream.** The page must outlive its server. With a stream of events, each server
would have to keep a past for the page to resume from, and processes keep nothing. So the page asks
any server for the status, and finds takeovers by comparing ballots. A change of server then needs
no more than a new address. The price: it knows nothing from before it was opened, and it samples.
Asking every 200 ms, it once drew a flat line straight through the death of 25 processes. It now asks
every 100 ms, and the chart says "sampled".

**No framework and no build step.** The daemon embeds `web/` as it is, and building needs only
Debian's packages.

**Two layouts.** With words on each server, 48 fill a screen. At 1,000 each server gets about 19 by
16 pixels, which is enough for a process above a memory and nothing else, so the words move to a
caption. The first try listed a takeover for each cell, which buried a mass fault under dozens of
lines; more than eight at once now share one.

The page has been seen at 1,000 servers only on a made-up status (`tests/web/made_up_pod.py`).

**The server words the page.** The page first read the raw status and judged it in JavaScript. A trial
in Chromium found nine faults, and wherever the page and the command disagreed, the page had worked
something out by itself. It called a joining server dead, and it was green while the map had no quorum.

| Option | Why not, or why |
|---|---|
| Mend each rule in JavaScript | That keeps two copies of about forty checks, which had already drifted apart |
| Put the words into `StatusResponse` | Every caller of `Status` would pay for them, and they would become API |
| The server keeps a list of events | The event that matters most is the death of the page's own server, and the next server has no list from before it was asked |
| The page sends back what it last saw, and the server compares | It needs some kilobytes in each request at 1,000 servers, and no command shows such a comparison |
| **`/api/overview`, from the code of `status`, `doctor` and `history`** | Chosen. That code moved from the command to `src/server/diagnosis` |

The page still compares two overviews for its list of changes, but only the server's words for states.
A test puts each finding on the page beside the output of `doctor --json`.

Two faults were in the pod and not in the page. Moves in seals were not counted as failovers. And the
log of verdicts took a server that had yet to start, or had stopped after its removal, for a death. A
removed process can hear of its removal before its judges do, so a death while leaving is marked, and
left out once the server is removed.

A wrong guess: showing doctor's findings as they are would do. At 1,000 servers one list of the dead
filled the screen, so the page shortens lists of more than 24 runs.

An open page costs its server's thread what `/api/status` does. With 262,144 shards that have sets, and
a caller that asks without pause for 3 s, the leader's thread was busy for 2.3 to 3.3% of the time with
no caller, 4.4 to 5.3% with `/metrics`, 6.7 to 6.9% with `/api/status` and 6.0 to 6.7% with
`/api/overview`. Those are three runs on a crowded machine. The test's limit is 20%.
